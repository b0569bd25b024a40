package admin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

// changeSecret returns the options that open the home called name afterwards.
func (c *testCluster) changeSecret(name string, options Options) Options {
	secret, err := keystore.GenerateSecretFile(filepath.Join(c.t.TempDir(), "secret"))
	require.NoError(c.t, err)
	opened, err := home.Open(c.join(name), options.ReadSecret)
	require.NoError(c.t, err)
	require.NoError(c.t, opened.ChangeSecret(secret))
	options.ReadSecret = func() (keystore.Secret, error) { return secret, nil }
	return options
}

func TestFormerPassphraseOpensNoLaterKeyOfRunningReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	identityPath := c.join("a", home.KeyDirectory, "identity.age")
	formerIdentity, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	holder, err := Open(c.join("a"), c.changeSecret("a", c.changeSecret("a", c.getOptions(adminHost))))
	require.NoError(t, err)

	// The replica writes the first key's file, and the command the second's.
	later := c.generateKey("later")
	require.NoError(t, getError(holder.GenerateKeys(t.Context(), []KeySpec{{Name: "local", ChainID: "demo-2"}})))
	c.waitUntil("the replica holds every key", func() bool {
		keys := c.probeReplicas()[holderIndex].status.Keys
		return len(keys) == 3 && keys[0].HoldsKey && keys[1].HoldsKey && keys[2].HoldsKey
	})
	require.NoError(t, holder.home.WriteBackup(c.join("backup")), "the new passphrase opens every key")

	require.NoError(t, os.WriteFile(identityPath, formerIdentity, 0o600))
	require.ErrorIs(t, getError(openReplicaHome(t, c.admin, "a").GetPrivateKey(later.PublicKey)), keystore.ErrWrongSecret)
}

func TestOverlappingPassphraseChangeLosesNoKey(t *testing.T) {
	c := initTestCluster(t)
	c.changeSecret(DirectoryName, c.admin.options)
	require.ErrorContains(t, c.admin.home.ChangeSecret(c.secret), "the passphrase has changed")
}
