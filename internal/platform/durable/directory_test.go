package durable_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

func TestEveryCreatedLevelSurvivesAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, durable.CreateDirectory(fileSystem, "/home/config/signers"))
	require.NoError(t, fileSystem.MkdirAll("/unsynced", 0o700))
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	_, err := crashed.Stat("/home/config/signers")
	require.NoError(t, err)
	_, err = crashed.Stat("/unsynced")
	require.Error(t, err)
}
