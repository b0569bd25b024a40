package execution_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executionpb"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// newClaim returns the first claim of validator index.
func newClaim(network *executiontest.Network, state *chain.State, index int) *chain.Claim {
	validator := state.NextValidators.At(index).PublicKey
	replicaKey, _ := chaintest.NewKey("replica")
	claim := &chain.Claim{
		Validator: validator, Sequence: 1, ClusterID: chain.Hash{1}, Members: []chain.ClaimMember{{ReplicaKey: replicaKey}},
	}
	signature := ed25519.Sign(network.Keys[validator], claim.SignBytes(state.ChainID, state.GenesisHash))
	claim.Signatures = []chain.ClaimSignature{{Signer: validator, Signature: chain.Signature(signature)}}
	return claim
}

func newEvidence(
	t testing.TB, network *executiontest.Network, set *chain.ValidatorSet, index int, height int64,
) *chain.Evidence {
	position := chain.Position{Height: height, Step: chain.StepPrevote}
	first := network.Sign(set, index, chain.Message{Position: position})
	second := network.Sign(set, index, chain.Message{Position: position, Block: chaintest.NewBlockID("other")})
	evidence, err := chain.NewEvidence(set, index, first, second, time.Unix(1, 0))
	require.NoError(t, err)
	return evidence
}

func TestCommitThousandClaimsInOneFullBlock(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, slices.Repeat([]int64{10}, 1000)...)
	node := network.StartNode(t, executiontest.Options{})
	for index := range 1000 {
		require.NoError(t, node.SubmitClaim(newClaim(network, node.State(), index)))
	}
	first := node.CommitBlock(t, slices.Repeat([][]byte{make([]byte, 50_000)}, 50)...)
	require.Len(t, first.Block.Claims, 1000)
	require.LessOrEqual(t, int64(len(first.Encoded)), node.State().Params.MaxBlockBytes)
	entry := node.State().Claims.Get(first.Block.Claims[0].Validator)
	require.Nil(t, entry.GetInForce(2))
	require.NotNil(t, entry.GetInForce(3))
	require.Empty(t, node.ProposeBlock(t).Claims)
	require.ErrorIs(t, node.SubmitClaim(first.Block.Claims[0]), chain.ErrStaleClaim)
}

func TestRejectInvalidClaimsAndEvidenceInBlock(t *testing.T) {
	network, node := startNode(t)
	node.CommitBlock(t)
	state := node.State()
	claim, forgedClaim := newClaim(network, state, 0), newClaim(network, state, 0)
	forgedClaim.ClusterID[0]++
	newStamped := func(height int64) *chain.Evidence {
		return state.StampEvidence(newEvidence(t, network, state.Validators, 1, height))
	}
	forgedEvidence, overstated := newStamped(1), newStamped(1)
	forgedEvidence.VoteB.Signature[0] ^= 1
	overstated.ValidatorPower++
	require.Error(t, node.SubmitClaim(forgedClaim))
	require.Error(t, node.SubmitEvidence(forgedEvidence))
	for expectedError, content := range map[string]chain.Block{
		"two claims":            {Claims: []*chain.Claim{claim, claim}},
		"signature":             {Claims: []*chain.Claim{forgedClaim}},
		"limits are":            {Claims: slices.Repeat([]*chain.Claim{claim}, execution.MaxBlockClaims+1)},
		"two items of evidence": {Evidence: []*chain.Evidence{newStamped(1), newStamped(1)}},
		"invalid signature":     {Evidence: []*chain.Evidence{forgedEvidence}},
		"states powers":         {Evidence: []*chain.Evidence{overstated}},
		"expected at most 1":    {Evidence: []*chain.Evidence{newStamped(2)}},
	} {
		block := node.ProposeBlock(t)
		block.Claims, block.Evidence = content.Claims, content.Evidence
		rehashBlock(state, block)
		err := validateBlock(t, node, block)
		require.ErrorIs(t, err, execution.ErrInvalidBlock)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestPunishOffenceOnceAndWithinItsAge(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20, 10)
	network.Genesis.Params.MaxEvidenceAgeBlocks = 8
	node := network.StartNode(t, executiontest.Options{})
	original := node.State().Validators
	offender := original.At(3).Address

	evidence := newEvidence(t, network, original, 3, 1)
	require.NoError(t, node.SubmitEvidence(evidence))
	require.Empty(t, node.CommitBlock(t).Block.Evidence, "the height of the offence was undecided")
	require.Len(t, node.CommitBlock(t).Block.Evidence, 1)
	require.ErrorIs(t, node.SubmitEvidence(evidence), chain.ErrStaleEvidence)
	node.CommitTransferBlocks(t, 2, 0)
	_, isValidator := node.State().Validators.IndexOf(offender)
	require.False(t, isValidator)

	require.NoError(t, node.SubmitEvidence(newEvidence(t, network, original, 3, 3)), "a former validator stays punishable")
	require.EqualValues(t, 10, node.CommitBlock(t).Block.Evidence[0].ValidatorPower)

	node.CommitTransferBlocks(t, 3, 0)
	require.NoError(t, node.State().VerifyEvidence(newEvidence(t, network, original, 2, 1)))
	for range 8 {
		node.CommitBlock(t)
		require.ErrorIs(t, node.SubmitEvidence(newEvidence(t, network, original, 2, 1)), chain.ErrStaleEvidence)
		require.ErrorIs(t, node.SubmitEvidence(newEvidence(t, network, original, 3, 3)), chain.ErrStaleEvidence)
	}
	require.Empty(t, node.State().EvidenceSubjects)
}

func TestForwardItemsToProposersUntilCommitted(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, slices.Repeat([]int64{10}, 20)...)
	origin, proposer := network.StartNode(t, executiontest.Options{}), network.StartNode(t, executiontest.Options{})
	receiver := execution.NewPoolGossip(proposer.Executor, func(chain.Address, []byte) {
		t.Error("a receiver forwarded an item")
	})
	var isLossy atomic.Bool
	isLossy.Store(true)
	recipients := make(chan chain.Address, 100)
	sender := execution.NewPoolGossip(origin.Executor, func(to chain.Address, payload []byte) {
		if !isLossy.Load() {
			assert.NoError(t, receiver.HandleMessage(payload))
		}
		select {
		case recipients <- to:
		default:
		}
	})
	state := origin.State()
	require.NoError(t, origin.SubmitClaim(newClaim(network, state, 0)))
	require.NoError(t, origin.SubmitEvidence(newEvidence(t, network, state.Validators, 1, 1)))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for _, gossip := range []*execution.PoolGossip{sender, receiver} {
		group.Go(func() { assert.NoError(t, gossip.Run(ctx)) })
	}
	for round := range int32(4) {
		require.Equal(t, state.Validators.At(state.Validators.ProposerAt(round)).Address, <-recipients)
	}

	isLossy.Store(false)
	require.NoError(t, origin.ApplyBlock(t.Context(), proposer.CommitBlock(t)))
	require.Eventually(t, func() bool {
		block := proposer.ProposeBlock(t)
		return len(block.Claims) == 1 && len(block.Evidence) == 1
	}, time.Minute, time.Millisecond)
	require.NoError(t, origin.ApplyBlock(t.Context(), proposer.CommitBlock(t)))
	block := origin.ProposeBlock(t)
	require.Empty(t, block.Claims)
	require.Empty(t, block.Evidence)
}

func TestForgedClaimEndsItsMessageAndStaleOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := executiontest.NewNetwork(t, 0, 10, 10, 10, 10)
		node := network.StartNode(t, executiontest.Options{})
		var claims []*chainpb.Claim
		for index := range 4 {
			claims = append(claims, newClaim(network, node.State(), index).ToProto())
		}
		claims[0].Sequence++
		claims[2].Signatures[0].Signature[0]++
		gossip := execution.NewPoolGossip(node.Executor, nil)
		go func() { assert.NoError(t, gossip.Run(t.Context())) }()
		require.NoError(t, gossip.HandleMessage(chain.MustMarshal(&executionpb.PoolMessage{Version: 1, Claims: claims})))
		synctest.Wait()
		require.Len(t, node.ProposeBlock(t).Claims, 1)
	})
}

// claimCounter counts the copies of each claim that each proposer is sent.
type claimCounter struct {
	mutex  sync.Mutex
	counts map[chain.Address]map[string]int
}

func (c *claimCounter) countMessage(to chain.Address, payload []byte) {
	var message executionpb.PoolMessage
	if message.UnmarshalVT(payload) != nil || len(message.Claims) > 64 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[to] == nil {
		c.counts[to] = map[string]int{}
	}
	for _, claim := range message.Claims {
		c.counts[to][string(chain.MustMarshal(claim))]++
	}
}

// listCounts returns the number of copies of each claim that proposer has been sent.
func (c *claimCounter) listCounts(proposer chain.Address) []int {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.counts[proposer]))
}

func TestForwardEveryClaimOnceAndRepeatItWithinHeight(t *testing.T) {
	const claimCount = 150
	synctest.Test(t, func(t *testing.T) {
		network := executiontest.NewNetwork(t, 0, slices.Repeat([]int64{10}, claimCount)...)
		origin := network.StartNode(t, executiontest.Options{})
		counter, state := &claimCounter{counts: map[chain.Address]map[string]int{}}, origin.State()
		gossip := execution.NewPoolGossip(origin.Executor, counter.countMessage)
		go func() { assert.NoError(t, gossip.Run(t.Context())) }()
		requireCopies := func(round int32, copyCount int) {
			t.Helper()
			proposer := state.Validators.At(state.Validators.ProposerAt(round)).Address
			require.Equal(t, slices.Repeat([]int{copyCount}, claimCount), counter.listCounts(proposer))
		}
		for index := range claimCount {
			require.NoError(t, origin.SubmitClaim(newClaim(network, state, index)))
			synctest.Wait()
		}
		requireCopies(3, 1)
		time.Sleep(500 * time.Millisecond)
		requireCopies(3, 2)
		gossip.SetRound(5)
		requireCopies(7, 1)
		time.Sleep(time.Minute)
		require.Less(t, counter.listCounts(state.Validators.At(state.Validators.ProposerAt(7)).Address)[0], 15)
	})
}

func TestBroadcastItemsThatDoNotReachProposers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := executiontest.NewNetwork(t, 0, slices.Repeat([]int64{10}, 20)...)
		origin, proposer := network.StartNode(t, executiontest.Options{}), network.StartNode(t, executiontest.Options{})
		var broadcastCount atomic.Int64
		var isDelivered atomic.Bool
		receiver := execution.NewPoolGossip(proposer.Executor, nil)
		// A peer attracts every message to a validator, and drops it.
		sender := execution.NewPoolGossip(origin.Executor, func(to chain.Address, payload []byte) {
			if to == (chain.Address{}) {
				if broadcastCount.Add(1); isDelivered.Load() {
					assert.NoError(t, receiver.HandleMessage(payload))
				}
			}
		})
		for _, gossip := range []*execution.PoolGossip{sender, receiver} {
			go func() { assert.NoError(t, gossip.Run(t.Context())) }()
		}
		requireBroadcasts := func(blockCount int, expectedCount int64) {
			t.Helper()
			for range blockCount {
				require.NoError(t, origin.ApplyBlock(t.Context(), proposer.CommitBlock(t)))
				synctest.Wait()
			}
			require.Equal(t, expectedCount, broadcastCount.Load())
		}
		requireBroadcasts(10, 0)
		state := origin.State()
		require.NoError(t, origin.SubmitClaim(newClaim(network, state, 0)))
		require.NoError(t, origin.SubmitEvidence(newEvidence(t, network, state.Validators, 1, state.Height)))
		requireBroadcasts(7, 0)
		requireBroadcasts(8, 1)
		isDelivered.Store(true)
		requireBroadcasts(1, 2)
		block := proposer.ProposeBlock(t)
		require.Len(t, block.Claims, 1)
		require.Len(t, block.Evidence, 1)
		requireBroadcasts(20, 2)
	})
}

func FuzzHandlePoolMessage(f *testing.F) {
	network, node := startNode(f)
	f.Add(chain.MustMarshal(&executionpb.PoolMessage{
		Version: 1, Claims: []*chainpb.Claim{newClaim(network, node.State(), 0).ToProto()},
		Evidence: [][]byte{newEvidence(f, network, node.State().Validators, 1, 1).Bytes()},
	}))
	gossip := execution.NewPoolGossip(node.Executor, nil)
	ctx := f.Context()
	go func() { _ = gossip.Run(ctx) }()
	f.Fuzz(func(t *testing.T, payload []byte) {
		if gossip.HandleMessage(payload) == nil {
			require.NoError(t, validateBlock(t, node, node.ProposeBlock(t)))
		}
	})
}
