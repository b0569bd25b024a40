package client

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootInstallsCredentialForOwnerOfNodeHome(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write to the home of another user")
	}
	const serviceUserID = 61000
	nodeHome := t.TempDir()
	configDirectory := filepath.Join(nodeHome, "config")
	require.NoError(t, os.Mkdir(configDirectory, 0o700))
	require.NoError(t, os.Chown(configDirectory, serviceUserID, serviceUserID))
	require.NoError(t, Credential{Cluster: "next"}.Install(nodeHome))
	credentialPath := CredentialPath(nodeHome, "next")
	for _, path := range []string{credentialPath, filepath.Dir(credentialPath)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, serviceUserID, info.Sys().(*syscall.Stat_t).Uid, path)
	}
}
