// Package p2ptest starts connected hosts on loopback for tests.
package p2ptest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// Timeout is generous enough for any wait on a loaded two-core machine.
const Timeout = 60 * time.Second

// DeriveKeys returns the keys of NewHosts.
func DeriveKeys(t testing.TB, count int) []p2p.Key {
	keys := make([]p2p.Key, count)
	for index := range keys {
		keys[index] = p2p.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, t.Name(), index)))
	}
	slices.SortFunc(keys, func(first, second p2p.Key) int { return first.ID().Compare(second.ID()) })
	return keys
}

// Endorse makes the host of options a node of the validator with the consensus key validatorKey.
func Endorse(options *p2p.Options, validatorKey ed25519.PrivateKey) {
	credential, credentialKey := chaintest.NewKey("credential")
	nodeSignBytes := chain.GetNodeSignBytes(options.ChainID, chain.PublicKey(options.Key.ID()))
	credentialSignBytes := chain.GetCredentialSignBytes(options.ChainID, credential)
	options.Endorsement = &chain.Endorsement{
		Validator: chain.PublicKey(validatorKey[ed25519.SeedSize:]), Credential: credential,
		CredentialSignature: chain.Signature(ed25519.Sign(validatorKey, credentialSignBytes)),
		NodeSignature:       chain.Signature(ed25519.Sign(credentialKey, nodeSignBytes)),
	}
}

// NewHosts returns count hosts in ascending ID that are not yet running. Each has the earlier ones
// as seeds. Each function of edits may change the options of the host at index.
func NewHosts(t testing.TB, count int, edits ...func(index int, options *p2p.Options)) []*p2p.Host {
	t.Helper()
	var hosts []*p2p.Host
	var seeds []string
	for index, key := range DeriveKeys(t, count) {
		options := p2p.Options{
			Config: p2p.DefaultConfig(), Key: key, ChainID: chaintest.ChainID, Environment: platform.NewProduction(),
		}
		options.Listen, options.Seeds = "127.0.0.1:0", slices.Clone(seeds)
		options.Environment.Logger = slog.New(slog.DiscardHandler)
		for _, edit := range edits {
			edit(index, &options)
		}
		host, err := p2p.New(options)
		require.NoError(t, err)
		hosts = append(hosts, host)
		seeds = append(seeds, p2p.FormatAddress(host.ID(), host.ListenAddress()))
	}
	return hosts
}

// ConnectAll is an edit function for NewHosts. It makes each host a persistent peer of the later ones.
func ConnectAll(_ int, options *p2p.Options) { options.PersistentPeers = options.Seeds }

// RunInBackground calls run on a goroutine until the test ends or the returned function is called.
func RunInBackground(t testing.TB, run func(context.Context) error) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(t, run(ctx))
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

// Start runs hosts until the test ends, and waits until they are connected. It returns a stop
// function for each host.
func Start(t testing.TB, hosts ...*p2p.Host) []func() {
	t.Helper()
	stops := make([]func(), len(hosts))
	for index, host := range hosts {
		stops[index] = RunInBackground(t, host.Run)
	}
	WaitUntilConnected(t, hosts...)
	return stops
}

// WaitUntilConnected waits until each of hosts has all others as peers. More than a few hosts need ConnectAll.
func WaitUntilConnected(t testing.TB, hosts ...*p2p.Host) {
	t.Helper()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(hosts, func(host *p2p.Host) bool { return len(host.Peers()) < len(hosts)-1 })
	}, Timeout, 10*time.Millisecond)
}
