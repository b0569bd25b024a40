package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

var pruningOptions = executiontest.Options{CheckpointInterval: 6, RetainBlocks: 4}

func loadProofResponse(t testing.TB, source *executiontest.Node, height int64) *catchuppb.Response {
	response, err := newServer(newConfig(nil, source)).loadStateProof(height)
	require.NoError(t, err)
	return response
}

func TestRestoreSnapshotOnOldDiskAndRestart(t *testing.T) {
	network := executiontest.NewNetwork(t, 100_000, 40, 30, 20, 10)
	source, options := network.StartNode(t, pruningOptions), executiontest.Options{FS: vfs.NewMem(), RetainBlocks: 100}
	node := network.StartNode(t, options)
	require.NoError(t,
		node.ApplyBlock(t.Context(), source.CommitBlock(t, network.NewValidatorCreation("newcomer", 25))))
	source.CommitTransferBlocks(t, 22, 3)

	hosts := p2ptest.NewHosts(t, 2)
	syncer := startSyncer(t, newConfig(hosts[0], node))
	startSyncer(t, newConfig(hosts[1], source))
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.EqualValues(t, 1, node.Store.Base())
	require.Contains(t, syncer.GetProblem(), "blocks 2 to")

	require.NoError(t, node.Close())
	restarted := network.StartNode(t, options)
	require.NoError(t, source.ApplyBlock(t.Context(), restarted.CommitBlock(t, network.NewTransfers(1)...)))
	executiontest.RequireSameState(t, source.State(), restarted.State())
}

func TestKeepArchivedBlocksAcrossSnapshot(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source, archive := network.StartNode(t, pruningOptions), network.StartNode(t, executiontest.Options{})
	require.NoError(t, archive.ApplyBlock(t.Context(), source.CommitBlock(t)))
	source.CommitTransferBlocks(t, 22, 0)
	syncer, peers := startFollower(t, archive, nil, source)
	waitForState(t, syncer, source, peers...)
	_, _, err := archive.Store.LoadBlock(1)
	require.NoError(t, err)
	require.Contains(t, syncer.GetProblem(), "blocks 2 to")
}

func TestArchiveFindsPeerWithBlocksBeforeItRestoresSnapshot(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	pruned, complete := network.StartNode(t, pruningOptions), network.StartNode(t, executiontest.Options{})
	for _, decision := range pruned.CommitTransferBlocks(t, 23, 0) {
		require.NoError(t, complete.ApplyBlock(t.Context(), decision))
	}
	archive := network.StartNode(t, executiontest.Options{})
	delaySnapshot := func(config *Config) { config.SnapshotDelay = p2ptest.Timeout }
	syncer, peers := startFollower(t, archive, delaySnapshot, pruned, complete)
	// Gossip reports only the peer that has pruned.
	waitForState(t, syncer, pruned, peers[0])
	require.EqualValues(t, 1, archive.Store.Base())
}

// requireCompleteStore waits until syncer has fetched every block that it lacks.
func requireCompleteStore(t *testing.T, syncer *Syncer) {
	syncer.backfillTime.Store(0)
	require.Eventually(t, func() bool { return syncer.GetProblem() == "" }, p2ptest.Timeout, 10*time.Millisecond)
	for height := range syncer.getHeight() {
		_, _, err := syncer.config.Store.LoadBlock(height + 1)
		require.NoError(t, err)
	}
}

func TestSkipOnlyLargeBacklogAndFetchItLater(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{CheckpointInterval: 6})
	for maxBacklogBytes, expectedGapCount := range map[int64]int{0: 0, 1 << 20: 0, 8 << 10: 1} {
		hosts, node := p2ptest.NewHosts(t, 2), network.StartNode(t, executiontest.Options{RetainBlocks: 100})
		config := newConfig(hosts[0], node)
		config.MaxBacklogBytes = maxBacklogBytes
		syncer := startSyncer(t, config)
		startSyncer(t, newConfig(hosts[1], source))
		p2ptest.Start(t, hosts...)
		waitForState(t, syncer, source, hosts[1])
		require.Len(t, node.Store.ListDamage(), expectedGapCount, "MaxBacklogBytes=%d", maxBacklogBytes)
		requireCompleteStore(t, syncer)
	}
}

func TestLowerBacklogLimitOnlyForValidatorOfHaltedChain(t *testing.T) {
	node := executiontest.NewNetwork(t, 0, 10).StartNode(t, executiontest.Options{})
	_, validatorKey := chaintest.NewKey("validator")
	for index, host := range p2ptest.NewHosts(t, 2, func(index int, options *p2p.Options) {
		if index == 0 {
			p2ptest.Endorse(options, validatorKey)
		}
	}) {
		config := newConfig(host, node)
		config.MaxBacklogBytes = DefaultMaxBacklogBytes
		skipper := backlogSkipper{Syncer: New(config)}
		skipper.SetPeerHeight(p2p.ID{1}, 100)
		for headAge, isHalted := range map[time.Duration]bool{0: false, time.Minute: true} {
			skipper.peers.updatePeer(p2p.ID{1}, func(status *peerStatus) {
				status.recordResponse(&catchuppb.Response{HeadTime: config.Now().Add(-headAge).UnixNano()}, 0)
			})
			require.Equal(t, isHalted && index == 0, skipper.getMaxBacklogBytes() == maxHaltedBacklogBytes)
		}
	}
}

func TestRestoreSnapshotDespiteFaultyPeer(t *testing.T) {
	network, source := newSource(t, pruningOptions)
	for faultyKind, edit := range map[catchuppb.Request_Kind]func(*catchuppb.Response){
		catchuppb.Request_SNAPSHOT_LIST:  func(response *catchuppb.Response) { response.Snapshots = [][]byte{{0xff}} },
		catchuppb.Request_STATE_PROOF:    func(response *catchuppb.Response) { response.State.AppHash[0] ^= 1 },
		catchuppb.Request_SNAPSHOT_CHUNK: func(response *catchuppb.Response) { response.Chunk[len(response.Chunk)-1] ^= 1 },
	} {
		t.Run(faultyKind.String(), func(t *testing.T) {
			t.Parallel()
			hosts := p2ptest.NewHosts(t, 3)
			syncer := startSyncer(t, newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
			var wasAsked atomic.Bool
			startEditingServer(t, hosts[1], source,
				func(request *catchuppb.Request, response *catchuppb.Response) bool {
					if request.Kind == faultyKind {
						edit(response)
						wasAsked.Store(true)
					}
					return true
				})
			startSyncer(t, newConfig(hosts[2], source))
			p2ptest.Start(t, hosts[:2]...)
			syncer.SetPeerHeight(hosts[1].ID(), source.State().Height)
			require.Eventually(t, wasAsked.Load, p2ptest.Timeout, time.Millisecond)
			p2ptest.RunInBackground(t, hosts[2].Run)
			waitForState(t, syncer, source, hosts[2])
		})
	}
}

func TestRejectAlteredStateProof(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	own := network.StartNode(t, executiontest.Options{}).State()
	for name, edit := range map[string]func(*catchuppb.Response){
		"priority":        func(response *catchuppb.Response) { response.State.NextValidators.Validators[0].Priority++ },
		"proposer":        func(response *catchuppb.Response) { response.State.Validators.ProposerIndex ^= 1 },
		"last validators": func(response *catchuppb.Response) { response.State.LastValidators.Validators[0].Power++ },
		"parameters":      func(response *catchuppb.Response) { response.State.Params.BlockIntervalMs++ },
		"last block time": func(response *catchuppb.Response) { response.State.LastBlockId.Time-- },
		"chain":           func(response *catchuppb.Response) { response.State.ChainId = "other" },
		"signature":       func(response *catchuppb.Response) { response.Commit.Signatures[0] ^= 1 },
	} {
		response := loadProofResponse(t, source, 10)
		_, err := decodeStateProof(response, own, 10)
		require.NoError(t, err)
		edit(response)
		_, err = decodeStateProof(response, own, 10)
		require.Error(t, err, name)
	}
}

func TestCheckTrustThresholds(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	source := network.StartNode(t, executiontest.Options{})
	trusted := source.State()
	source.CommitBlock(t, network.NewValidatorCreation("majority", 1000))
	source.CommitTransferBlocks(t, 3, 0)
	for _, test := range []struct {
		signers             chain.Bitmap
		isExpired, expected bool
	}{{chain.Bitmap{0b0011}, false, false}, {chain.Bitmap{0b0111}, false, true}, {chain.Bitmap{0b0111}, true,
		false}, {chain.Bitmap{0b1111}, true, true}} {
		proof, err := decodeStateProof(loadProofResponse(t, source, 3), trusted, 3)
		require.NoError(t, err)
		proof.nextCommit = proof.nextCommit.Select(test.signers)
		now := trusted.LastBlockID.Timestamp().Add(trusted.Params.GetEvidencePeriod() - 1)
		if test.isExpired {
			now = now.Add(1)
		}
		require.Equal(t, test.expected, newTrustAnchor(trusted).checkTrust(proof.toLink(), now) == nil, "%+v", test)
	}
}

func TestRequireTrustedBlockIfPeersHaveNoLinks(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitBlock(t, network.NewValidatorCreation("majority", 1000))
	commitWithBareQuorum(t, source, 22)
	hosts := p2ptest.NewHosts(t, 2)
	syncer := New(newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	startEditingServer(t, hosts[1], source, func(request *catchuppb.Request, response *catchuppb.Response) bool {
		if request.Kind == catchuppb.Request_LINK {
			response.Refusal = "no such data"
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	_, err := syncer.fetchCheckpoint(t.Context(), hosts[1].ID(), 18)
	require.ErrorIs(t, err, errUntrusted)

	syncer.config.Trusted.Height, syncer.config.Trusted.Hash = source.State().Height, chain.Hash{1}
	_, err = syncer.fetchCheckpoint(t.Context(), hosts[1].ID(), 18)
	require.ErrorContains(t, err, "but trusted_hash is")

	syncer.config.Trusted.Hash = source.State().LastBlockID.Hash
	p2ptest.RunInBackground(t, syncer.Run)
	waitForState(t, syncer, source, hosts[1])
}

func FuzzDecodeStateProof(f *testing.F) {
	_, source := newSource(f, executiontest.Options{})
	expected, err := source.Store.LoadState(10)
	require.NoError(f, err)
	f.Add(chain.MustMarshal(loadProofResponse(f, source, 10)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		response := &catchuppb.Response{}
		if response.UnmarshalVTUnsafe(payload) != nil {
			return
		}
		proof, err := decodeStateProof(response, expected, 10)
		if err == nil && newTrustAnchor(expected).checkTrust(proof.toLink(), time.Time{}) == nil {
			executiontest.RequireSameState(t, expected, proof.state)
		}
	})
}
