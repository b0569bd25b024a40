package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/store"
)

func TestAssumeALaunchOnlyIfTheSignerHasOtherFirstValidators(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	initial := network.StartNode(t, executiontest.Options{}).State()
	replaced := proof.NewTrustRoot(initial)
	replaced.Validators[0].Power++
	advanced, foreign := replaced, replaced
	advanced.Height, foreign.GenesisHash = 9, chain.Hash{1}
	for name, test := range map[string]struct {
		root                          *proof.TrustRoot
		isConnected, expectsInitChain bool
	}{
		"replaced validators": {&replaced, true, true},
		"earlier release":     {nil, true, true},
		"genesis validators":  {new(proof.NewTrustRoot(initial)), true, false},
		"later height":        {&advanced, true, false},
		"other genesis":       {&foreign, true, false},
		"no pin":              {&proof.TrustRoot{}, true, false},
		"unreachable":         {nil, false, false},
	} {
		node := network.StartNode(t, newEmptyOnlyOptions())
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hosts, attemptCount := newValidatorHosts(t, network, 0, 0), 0
			config := newConfig(hosts[0], node)
			config.ExpectsPeers, config.GenesisValidatorsHash = true, initial.Validators.Hash()
			config.PollTrustRoot = func() (*proof.TrustRoot, bool) { return test.root, test.isConnected }
			config.Now = func() time.Time { return time.Time{}.Add(time.Duration(attemptCount) * time.Hour) }
			config.MayCommit = func(int64) bool {
				if attemptCount++; attemptCount == 3 {
					cancel()
				}
				return false
			}
			syncer := New(config)
			syncer.SetPeerHeight(hosts[1].ID(), 0)
			syncer.peers.updatePeer(hosts[1].ID(), func(status *peerStatus) { status.base = 1 })
			require.Equal(t, test.expectsInitChain, syncer.resolveMismatch(ctx) == nil)
			require.Equal(t, test.expectsInitChain, node.GetMismatch() == nil)
		})
	}
}

func TestVerifyStateFromSignersRootWithoutTheValidatorsOfInitChain(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	node, hosts := startWithApplicationAhead(t, network, source), p2ptest.NewHosts(t, 2)
	set, err := chain.NewValidatorSet([]chain.Validator{{PublicKey: chain.PublicKey{7}, Power: 1}})
	require.NoError(t, err)
	initial := node.State()
	placeholder := *initial
	placeholder.Validators, placeholder.NextValidators = set, set
	require.NoError(t, node.Store.Reset(store.Checkpoint{State: &placeholder}))
	var root proof.TrustRoot
	config := newConfig(hosts[0], node)
	config.PollTrustRoot = func() (*proof.TrustRoot, bool) { return &root, true }
	syncer := New(config)
	startSyncer(t, newConfig(hosts[1], source))
	p2ptest.Start(t, hosts...)

	foreign := proof.NewTrustRoot(initial)
	foreign.GenesisHash = chain.Hash{1}
	for _, root = range []proof.TrustRoot{{}, foreign, proof.NewTrustRoot(&placeholder)} {
		_, err = syncer.fetchCheckpoint(t.Context(), hosts[1].ID(), 29)
		require.ErrorIs(t, err, errUntrusted)
	}
	for _, root = range []proof.TrustRoot{proof.NewTrustRoot(initial), proof.NewTrustRoot(source.State())} {
		_, err = syncer.fetchCheckpoint(t.Context(), hosts[1].ID(), 29)
		require.NoError(t, err)
	}
}
