package admin

import (
	"context"
	"crypto/ed25519"
	"net"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const holderIndex, witnessIndex = 0, 2

type refusingNetwork struct{ platform.Network }

func (refusingNetwork) Dial(context.Context, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

// newAdminWithKey returns the admin home of a cluster that never runs.
func newAdminWithKey(t *testing.T) (*Admin, registry.Key) {
	secret, err := keystore.GenerateSecretFile(filepath.Join(t.TempDir(), "secret"))
	require.NoError(t, err)
	environment := platform.NewProduction()
	environment.Network = refusingNetwork{}
	admin, err := InitCluster(t.TempDir(), ClusterSpec{Replicas: []ReplicaSpec{
		{
			Name:    "a",
			Address: "127.0.0.1:1",
		},
		{Name: "b", Address: "127.0.0.1:2"},
		{Name: "w", Address: "127.0.0.1:3", Witness: true},
	}}, Options{Environment: environment, ReadSecret: func() (keystore.Secret, error) { return secret, nil }})
	require.NoError(t, err)
	admin.options.IsOffline = true
	key, err := addKey(admin, "demo-1", 1)
	require.NoError(t, err)
	return admin, key
}

func addKey(admin *Admin, chainID string, seedByte byte) (registry.Key, error) {
	seed := slices.Repeat([]byte{seedByte}, 32)
	key := KeySpec{Name: "key", ChainID: chainID}.newKey(chain.PublicKey(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:]))
	next := &change{Registry: admin.GetRegistry().NewChange(), seeds: [][]byte{seed}}
	next.setKey(admin.GetRegistry(), key)
	return key, admin.mergeChange(next)
}

// countSentSeeds answers each exchange with answer, as the replica at index.
func countSentSeeds(admin *Admin, index int, answer home.Update) (seedCount int, err error) {
	err = admin.exchangeUpdates(index, func(sent home.Update) (home.Update, error) {
		seedCount += len(sent.Seeds)
		return answer, nil
	})
	return seedCount, err
}

func TestOnlyKeyHoldersReceivePrivateKeys(t *testing.T) {
	admin, key := newAdminWithKey(t)
	request := home.Update{Registry: admin.GetRegistry().NewChange(), MissingKeys: []chain.PublicKey{key.PublicKey}}
	for index, expected := range map[int]int{holderIndex: 1, witnessIndex: 0} {
		seedCount, err := countSentSeeds(admin, index, request)
		require.NoError(t, err)
		require.Equal(t, expected, seedCount, "replica index %d", index)
	}

	cluster := &request.Registry.Cluster
	cluster.Revision, cluster.Members = cluster.Revision+1, slices.Clone(cluster.Members)
	cluster.Members[witnessIndex].Witness = false
	seedCount, err := countSentSeeds(admin, witnessIndex, request)
	require.NoError(t, err)
	require.Zero(t, seedCount)
	_, err = countSentSeeds(admin, holderIndex, request)
	require.ErrorContains(t, err, "same replicas and witnesses")
	require.True(t, admin.GetRegistry().Cluster.Members[witnessIndex].Witness)
}

func TestOnlyKeyHoldersPassOnRemovals(t *testing.T) {
	admin, key := newAdminWithKey(t)
	removal := &change{Registry: admin.GetRegistry().NewChange()}
	key.Removed = true
	removal.setKey(admin.GetRegistry(), key)
	for _, index := range []int{witnessIndex, holderIndex} {
		_, err := countSentSeeds(admin, index, home.Update{Registry: removal.Registry})
		require.NoError(t, err)
		_, err = admin.home.GetPrivateKey(key.PublicKey)
		require.Equal(t, index == witnessIndex, err == nil, "replica index %d: %v", index, err)
	}
}

// No replica can start with such a key in its registry.
func TestInvalidChainIDNeverEntersTheRegistry(t *testing.T) {
	admin, _ := newAdminWithKey(t)
	key, err := addKey(admin, "my chain", 2)
	require.ErrorContains(t, err, `chain ID "my chain"`)
	require.NoError(t, admin.home.ReloadRegistry())
	require.NotContains(t, admin.GetRegistry().Keys, key.ID())
}

func TestReplicaThatMissesRemovalTakesNewKindOfKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	require.NoError(t, c.admin.editKeys(t.Context(), []registry.Key{c.key}, func(key *registry.Key) { key.Stock = false }))
	for _, reply := range c.probeReplicas() {
		require.False(t, reply.status.Keys[0].Key.Stock)
	}
}
