package server

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

func newUUIDReader(content string, readErr error, explicitUUID string) func() (string, error) {
	return func() (string, error) {
		return readPlatformUUID(func(string) ([]byte, error) { return []byte(content), readErr }, explicitUUID)
	}
}

var (
	readOriginalUUID  = newUUIDReader("original\n", nil, "")
	readCloneUUID     = newUUIDReader("clone\n", nil, "original")
	readForbiddenUUID = newUUIDReader("", fs.ErrPermission, "")
)

// newIdentityHome returns a home, and its identities without and with the original's UUID.
func newIdentityHome(t *testing.T) (path string, withoutUUID, withUUID chain.Hash) {
	path = t.TempDir()
	for _, name := range []string{home.DataDirectory, filepath.Dir(home.ConfigFile)} {
		require.NoError(t, os.Mkdir(filepath.Join(path, name), 0o700))
	}
	return path, requireIdentity(t, path, nil, newUUIDReader("", fs.ErrNotExist, "")),
		requireIdentity(t, path, nil, readOriginalUUID)
}

// requireIdentity returns the identity under which the replica can use an earlier claim.
func requireIdentity(t *testing.T, path string, records [][]byte, readUUID func() (string, error)) chain.Hash {
	identity, err := resolveIdentity(path, ":26680", records, readUUID)
	require.NoError(t, err)
	platformUUID, _ := readUUID()
	expected, err := computeIdentity(filepath.Join(path, home.DataDirectory), ":26680", platformUUID)
	require.NoError(t, err)
	require.Equal(t, expected, identity.Fingerprint, "the announced identity must cover the UUID")
	return cmp.Or(identity.Identity, identity.Fingerprint)
}

func newLog(version uint32, identity chain.Hash) [][]byte {
	key := &signerpb.LogKey{Machines: [][]byte{identity[:]}}
	return [][]byte{chain.MustMarshal(&signerpb.LogBatch{Version: version, StartCount: 1, Keys: []*signerpb.LogKey{key}})}
}

func TestUnreadablePlatformUUIDIsRefused(t *testing.T) {
	path, _, withUUID := newIdentityHome(t)
	_, err := resolveIdentity(path, ":26680", nil, readForbiddenUUID)
	require.ErrorContains(t, err, "chmod a+r")
	require.Equal(t, withUUID, requireIdentity(t, path, nil, newUUIDReader("", fs.ErrPermission, "original")))
	require.NotEqual(t, withUUID, requireIdentity(t, path, nil, readCloneUUID))
}

func TestUpgradeKeepsIdentityOnlyOnOriginalMachine(t *testing.T) {
	for _, isRefusedFirst := range []bool{false, true} {
		path, withoutUUID, _ := newIdentityHome(t)
		oldLog, currentLog := newLog(2, withoutUUID), newLog(protocol.LogVersion, withoutUUID)
		require.NotEqual(t, withoutUUID, requireIdentity(t, path, currentLog, readCloneUUID))
		if isRefusedFirst {
			// The log has only the identity from before an earlier move.
			oldLog = newLog(2, chain.Hash{1})
			_, err := resolveIdentity(path, ":26680", oldLog, readForbiddenUUID)
			require.Error(t, err)
		}
		for _, records := range [][][]byte{oldLog, currentLog, nil} {
			require.Equal(t, withoutUUID, requireIdentity(t, path, records, readOriginalUUID))
			require.NotEqual(t, withoutUUID, requireIdentity(t, path, records, readCloneUUID))
		}
		require.FileExists(t, filepath.Join(path, filepath.Dir(home.ConfigFile), "identity.json"), "backups hold config/")
	}
}

func TestUpgradeKeepsIdentityThatHadUUID(t *testing.T) {
	path, _, withUUID := newIdentityHome(t)
	_, err := resolveIdentity(path, ":26680", newLog(2, withUUID), readForbiddenUUID)
	require.Error(t, err)
	require.Equal(t, withUUID, requireIdentity(t, path, newLog(2, withUUID), readOriginalUUID))
}
