package p2p_test

import (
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

func TestReportSharedNodeKeyToBothNodes(t *testing.T) {
	t.Parallel()
	var sharedOptions p2p.Options
	hosts := p2ptest.NewHosts(t, 2, func(_ int, options *p2p.Options) { sharedOptions = *options })
	p2ptest.Start(t, hosts...)
	require.Empty(t, hosts[1].GetIdentityConflict())
	second := startHost(t, sharedOptions)
	waitUntil(t, func() bool { return hosts[1].GetIdentityConflict() != "" && second.GetIdentityConflict() != "" })
	require.Contains(t, second.GetIdentityConflict(), "same node key")
	waitUntil(t, func() bool { return !hosts[1].GetCloneTime().IsZero() && !second.GetCloneTime().IsZero() })
	require.Zero(t, hosts[0].GetCloneTime())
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
	waitUntil(t, func() bool { return stranger.GetPeerPower(sentry.ID()) == validator.Power })
	log.waitFor(t, "none of this node's sentries")
	require.Len(t, guarded.Peers(), 1)
	for _, peer := range sentry.Peers() {
		require.Equal(t, peer.ID == guarded.ID(), peer.Address == "")
	}
}
