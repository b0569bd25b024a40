package cli

import (
	"io"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportHasItsNameOnlyOnceComplete(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "audit-1.jsonl")
	write := func(output io.Writer) error {
		paths, err := filepath.Glob(filepath.Join(directory, "audit-*"))
		require.Empty(t, paths)
		return err
	}
	require.NoError(t, writeNewFile(path, write))
	require.ErrorIs(t, writeNewFile(path, write), fs.ErrExist)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{path}, paths)
}
