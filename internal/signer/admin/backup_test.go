package admin

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

const serviceUserID = 61000

func (c *testCluster) requireBackupIsKept(archivePath, homePath string) {
	expected, err := os.ReadFile(archivePath)
	require.NoError(c.t, err)
	source, err := home.Open(homePath, c.admin.options.ReadSecret)
	require.NoError(c.t, err)
	require.Error(c.t, source.WriteBackup(archivePath))
	actual, err := os.ReadFile(archivePath)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

func TestDamagedHomeReplacesNoBackup(t *testing.T) {
	t.Parallel()
	for file, name := range map[string]string{
		"config/authority.age": DirectoryName, home.ReplicaKeyFile: "a", home.ConfigFile: "w",
	} {
		t.Run(file, func(t *testing.T) {
			c := initTestCluster(t)
			archivePath := c.writeBackup(name)
			content, err := os.ReadFile(c.join(name, file))
			require.NoError(t, err)
			content[2] ^= 1
			require.NoError(t, os.WriteFile(c.join(name, file), content, 0o600))
			c.requireBackupIsKept(archivePath, c.join(name))
		})
	}
}

func TestOnlyCurrentHomeReplacesItsBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	lockedOut, archivePath := c.copyHome(DirectoryName), c.writeBackup(DirectoryName)
	_, err := c.admin.RotateCredential(t.Context(), DirectoryName, false)
	require.NoError(t, err)
	require.NoError(t, c.admin.home.WriteBackup(archivePath))
	c.requireBackupIsKept(archivePath, lockedOut)
	c.requireBackupIsKept(archivePath, c.join("a"))
}

func TestRootKeepsOwnerOfHome(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write to the home of another user")
	}
	c := initTestCluster(t)
	require.NoError(t, filepath.WalkDir(c.join("a"), func(path string, _ fs.DirEntry, _ error) error {
		return os.Chown(path, serviceUserID, serviceUserID)
	}))
	c.generateKey("key")
	require.NoError(t, openReplicaHome(t, c.admin, "a").ChangeSecret(c.secret))
	for _, directory := range []string{"config", home.KeyDirectory} {
		requireServiceOwner(t, c.join("a", directory))
	}
}

func TestBackupIsWrittenThroughSymbolicLink(t *testing.T) {
	c := initTestCluster(t)
	archivePath := c.writeBackup(DirectoryName)
	require.NoError(t, os.Symlink(archivePath, c.join("link")))
	key := c.generateKey("key")
	require.NoError(t, c.admin.home.WriteBackup(c.join("link")))
	hasKey, err := c.admin.openBackup(archivePath)
	require.NoError(t, err)
	require.True(t, hasKey(key))
}

func TestRemovalRefusesBackupWithFormerPassphrase(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.issueCredential("node", "key")
	former := c.openHome(c.copyHome(DirectoryName)).home
	secret, err := keystore.GenerateSecretFile(c.join("former-secret"))
	require.NoError(t, err)
	require.NoError(t, former.ChangeSecret(secret))
	// An archive of version 1 is not encrypted as a whole.
	file, err := os.Create(c.join("backup.zip"))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	for _, name := range []string{"keys/identity.age", "keys/" + c.key.PublicKey.Address().String() + ".key.age"} {
		content, readErr := os.ReadFile(former.Join(name))
		entry, err := archive.Create(name)
		require.NoError(t, errors.Join(readErr, err))
		require.NoError(t, getError(entry.Write(content)))
	}
	require.NoError(t, errors.Join(archive.SetComment("haltsafe-signer-backup/1"), archive.Close(), file.Close()))
	_, err = c.admin.RemoveKeys(t.Context(), []string{"key"}, file.Name())
	require.ErrorIs(t, err, keystore.ErrWrongSecret)
}

func TestBackupCreatesTargetOfDanglingSymbolicLink(t *testing.T) {
	c := initTestCluster(t)
	require.NoError(t, errors.Join(os.Symlink("second", c.join("first")), os.Symlink(c.join("target"), c.join("second"))))
	require.NoError(t, c.admin.home.WriteBackup(c.join("first")))
	require.FileExists(t, c.join("target"))
}

func TestDamagedReplicaKeyReplacesNoBackupAfterRotation(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	archivePath := c.writeBackup("w")
	require.NoError(t, getError(c.admin.RotateCredential(t.Context(), "w", false)))
	require.NoError(t, os.WriteFile(c.join("w", home.ReplicaKeyFile), []byte(c.key.PublicKey.String()), 0o600))
	c.requireBackupIsKept(archivePath, c.join("w"))
	require.NoError(t, os.Remove(c.join("w", "config/replica.pub")), "a home of an earlier release lacks this file")
	c.requireBackupIsKept(archivePath, c.join("w"))

	require.NoError(t, c.admin.ReplaceReplica(t.Context(), ReplicaSpec{Name: "w"}, c.join("new-w")))
	require.NoError(t, openReplicaHome(t, c.admin, "new-w").WriteBackup(archivePath))
}

func TestRootCreatesDirectoriesForOwnerOfVolume(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write to the volume of another user")
	}
	c, volume := initTestCluster(t), t.TempDir()
	require.NoError(t, os.Chown(volume, serviceUserID, serviceUserID))
	require.NoError(t, home.RestoreBackup(c.writeBackup("a"), volume, c.admin.options.ReadSecret))
	c.generateKey("key")
	require.NoError(t, c.issueCredential("node", "key").Install(filepath.Join(volume, "node")))
	require.NoError(t, home.RestoreBackup(c.writeBackup("a"), filepath.Join(volume, "a"), c.admin.options.ReadSecret))
	_, err := c.admin.createReplicaHome(c.admin.newChange(), ReplicaSpec{Name: "b"}, filepath.Join(volume, "b"))
	require.NoError(t, err)
	requireServiceOwner(t, volume)
}

func requireServiceOwner(t *testing.T, directory string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.EqualValues(t, serviceUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		return err
	}))
}
