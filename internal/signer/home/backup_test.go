package home

import (
	"archive/zip"
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newArchive(t testing.TB, comment, name string) []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	_, err := archive.Create(name)
	require.NoError(t, err)
	require.NoError(t, archive.SetComment(comment))
	require.NoError(t, archive.Close())
	return content.Bytes()
}

func TestBackupHoldsOnlyConfigurationAndKeys(t *testing.T) {
	files, err := decodeBackup(newArchive(t, backupComment, RegistryFile))
	require.NoError(t, err)
	require.Contains(t, files, RegistryFile)
	for _, name := range []string{"data/log.0", "../config/registry.json", "keys/../../outside", "/keys/absolute"} {
		_, err := decodeBackup(newArchive(t, backupComment, name))
		require.ErrorContains(t, err, "expected only files in", name)
	}
	_, err = decodeBackup(newArchive(t, "haltsafe-signer-backup/4", RegistryFile))
	require.ErrorContains(t, err, "archive has comment")
}

func FuzzDecodeBackup(f *testing.F) {
	f.Add(newArchive(f, backupComment, RegistryFile))
	f.Fuzz(func(t *testing.T, content []byte) {
		files, _ := decodeBackup(content)
		for name := range files {
			require.True(t, filepath.IsLocal(name), name)
		}
	})
}
