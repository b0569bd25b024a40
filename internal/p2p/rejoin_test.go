package p2p_test

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, p2ptest.Timeout, 10*time.Millisecond)
}

func isConnected(first, second *p2p.Host) bool {
	return slices.ContainsFunc(first.Peers(), func(peer p2p.Peer) bool { return peer.ID == second.ID() })
}

func startHost(t *testing.T, options p2p.Options) *p2p.Host {
	host, err := p2p.New(options)
	require.NoError(t, err)
	p2ptest.RunInBackground(t, host.Run)
	return host
}

func TestRejoinThroughEarlierPeersWhenSeedIsGone(t *testing.T) {
	t.Parallel()
	var restartedOptions p2p.Options
	hosts := p2ptest.NewHosts(t, 3, func(index int, options *p2p.Options) {
		if index == 2 {
			options.Private = true
			options.Seeds = options.Seeds[:1]
			options.AddressBookPath = filepath.Join(t.TempDir(), "peers")
			restartedOptions = *options
		}
	})
	stops := p2ptest.Start(t, hosts[:2]...)
	stopRestarted := p2ptest.RunInBackground(t, hosts[2].Run)
	waitUntil(t, func() bool { return isConnected(hosts[2], hosts[1]) })
	stops[0]()
	stopRestarted()
	restarted := startHost(t, restartedOptions)
	waitUntil(t, func() bool { return isConnected(restarted, hosts[1]) })
}

func TestKeepAddressBookOfUnknownVersion(t *testing.T) {
	t.Parallel()
	var log logRecorder
	path, content := filepath.Join(t.TempDir(), "peers"), []byte{8, 99}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	hosts := p2ptest.NewHosts(t, 2, log.installAt(0), func(_ int, options *p2p.Options) { options.AddressBookPath = path })
	for _, stop := range p2ptest.Start(t, hosts...) {
		stop()
	}
	log.waitFor(t, "format version is 99")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, stored)
}

func TestRedialSeedThatKnowsNobody(t *testing.T) {
	t.Parallel()
	const seedIndex = p2p.MinRelayCount + 1
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var partition p2ptest.Partition
	seed := p2p.FormatAddress(p2ptest.DeriveKeys(t, seedIndex+1)[seedIndex].ID(), listener.Addr().String())
	hosts := p2ptest.NewHosts(t, seedIndex+1, func(index int, options *p2p.Options) {
		options.Seeds = append(options.Seeds, seed)
		if index == seedIndex {
			options.Seeds = nil
			options.Environment.Network = boundNetwork{options.Environment.Network, listener}
		}
	}, partition.Install)
	partition.Cut(func(first, _ int) bool { return first == seedIndex })
	p2ptest.Start(t, hosts[:seedIndex]...)
	p2ptest.RunInBackground(t, hosts[seedIndex].Run)
	partition.Cut(nil)
	p2ptest.WaitForRelays(t, hosts...)
}

func TestReportSharedNodeKeyToBothNodes(t *testing.T) {
	t.Parallel()
	var sharedOptions p2p.Options
	hosts := p2ptest.NewHosts(t, 2, func(_ int, options *p2p.Options) { sharedOptions = *options })
	p2ptest.Start(t, hosts...)
	require.Empty(t, hosts[1].GetIdentityConflict())
	second := startHost(t, sharedOptions)
	waitUntil(t, func() bool { return hosts[1].GetIdentityConflict() != "" && second.GetIdentityConflict() != "" })
	require.Contains(t, second.GetIdentityConflict(), "same node key")
}

func TestTalkOnlyToSentriesInSentryMode(t *testing.T) {
	t.Parallel()
	testChain := chaintest.NewChain(1)
	validator := testChain.State.Validators.At(0)
	var log logRecorder
	hosts := p2ptest.NewHosts(t, 3, log.installAt(1), func(index int, options *p2p.Options) {
		options.Validators = testChain.State.Validators
		if index == 1 {
			p2ptest.Endorse(options, testChain.Keys[validator.PublicKey])
			options.Private = true
			options.PersistentPeers = options.Seeds
			options.Seeds = nil
		}
	})
	sentry, guarded, stranger := hosts[0], hosts[1], hosts[2]
	for _, host := range hosts {
		p2ptest.RunInBackground(t, host.Run)
	}
	waitUntil(t, func() bool { return slices.Equal(stranger.GetValidatorPeers(validator.Address), []p2p.ID{sentry.ID()}) })
	log.waitFor(t, "none of this node's sentries")
	require.Equal(t, []p2p.ID{guarded.ID()}, sentry.GetForwardingPeers(validator.Address, stranger.ID()))
	require.Len(t, guarded.Peers(), 1)
	for _, peer := range sentry.Peers() {
		require.Equal(t, peer.ID == guarded.ID(), peer.Address == "")
	}
}
