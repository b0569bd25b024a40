package gossip

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/gossip/votestore"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// isolatedNode has no connections or goroutines. Tests hand it messages and then read the recorder.
type isolatedNode struct {
	testNode
	*chaintest.Chain
}

func newIsolatedNode(t testing.TB, testChain *chaintest.Chain) isolatedNode {
	host, recorder := p2ptest.NewHosts(t, 1)[0], newRecorder()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	require.NoError(t, host.Run(ctx))
	gossip := New(host, recorder.newOptions())
	gossip.SetState(testChain.State, nil)
	gossip.disableRepair()
	return isolatedNode{testNode{gossip, recorder}, testChain}
}

func (n isolatedNode) dispatchEvents() {
	for _, callback := range n.events.callbacks {
		callback()
	}
	n.events.callbacks = nil
}

func (n isolatedNode) receiveVotes(groups ...*chain.VoteGroup) error {
	defer n.dispatchEvents()
	return n.handleEnvelope(&peerState{}, encodeVotes(groups...))
}

func (n isolatedNode) receiveShard(shard *gossippb.Shard) error {
	defer n.dispatchEvents()
	return n.handleShard(&peerState{}, chain.MustMarshal(shard))
}

func (n isolatedNode) signVotes(message chain.Message, indexes ...int) *chain.VoteGroup {
	return n.SignGroup(n.State.Validators, message, indexes...)
}

func (n isolatedNode) listStoredVotes() []*chain.VoteGroup {
	_, groups := n.current.ListMessages()
	return groups
}

func encodeVotes(groups ...*chain.VoteGroup) []byte {
	envelope := &gossippb.Envelope{Height: 1}
	for _, group := range groups {
		envelope.Votes = append(envelope.Votes, group.ToProto())
	}
	return chain.MustMarshal(envelope)
}

func TestVerifyOnlyHeaviestVotesOfQuorum(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(40, 20, 10, 6, 6, 6, 6, 6))
	vote := newVote(1, 0, chain.StepPrecommit, testBlockID)
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 0, 1)))
	require.Equal(t, []int{0}, slices.Collect(node.signers[vote].All()))
	require.Nil(t, node.GetCommit(1))
	require.NoError(t, node.receiveVotes(node.signVotes(vote)))
	require.Equal(t, []int{0, 1, 2}, slices.Collect(node.signers[vote].All()))
	require.Equal(t, node.signVotes(vote), node.GetCommit(1))
}

func TestRequireMoreThanTwoThirds(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1, 1, 1))
	vote := newVote(1, 0, chain.StepPrecommit, testBlockID)
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 0, 1, 2, 3)))
	require.Nil(t, node.GetCommit(1))
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 5)))
	require.Equal(t, 5, node.GetCommit(1).Len())
}

func TestForgedVoteNeitherCountsNorHidesRealOne(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1, 1, 1, 1))
	vote := newVote(1, 0, chain.StepPrecommit, testBlockID)
	forge := func(index int) *chain.VoteGroup {
		return chain.NewVoteGroup(index, chain.SignedMessage{Message: vote, Signature: chain.Signature{1}})
	}
	require.ErrorContains(t, node.receiveVotes(forge(0)), "is invalid")
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 0, 1, 2)))
	require.NoError(t, node.receiveVotes(forge(3)))
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 3), forge(4)))
	require.Nil(t, node.GetCommit(1))
	require.False(t, node.signers[vote].Has(4))
	require.NoError(t, node.receiveVotes(node.signVotes(vote, 4)))
	require.Equal(t, node.signVotes(vote, 0, 1, 2, 3, 4), node.GetCommit(1))
}

func TestBoundVotesOfEquivocatorButAcceptCommitThatNeedsOne(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
	for variant := range 50 {
		require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, 0, chain.StepPrecommit, chaintest.NewBlockID(fmt.Sprint(variant))), 3)))
		require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, int32(1000+variant), chain.StepPrevote, testBlockID), 3)))
	}
	require.Equal(t, []int{3}, node.conflicts)
	require.Len(t, node.listStoredVotes(), 2)
	commit := node.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID), 1, 2, 3)
	require.NoError(t, node.receiveVotes(commit))
	require.Equal(t, commit, node.GetCommit(1))
}

func TestRetainBoundedRoundsDuringHalt(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	for round := range int32(300) {
		node.SetRound(round)
		require.NoError(t, node.receiveVotes(node.signVotes(newVote(1, round, chain.StepPrevote, testBlockID))))
	}
	require.Len(t, node.listStoredVotes(), 8+3+1, "8 old polkas, 3 rounds and the current one")
}

func TestHoldNextHeightUntilSetState(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1))
	next := advanceState(t, node.State)
	encoded, parts, id := newTestBlock(10)
	proposal, vote := signProposal(node.Chain, next, id), newVote(2, 0, chain.StepPrevote, id)
	require.NoError(t, node.receiveShard(newShard(proposal, parts, 1)))
	require.NoError(t, node.receiveVotes(node.signVotes(vote)))
	require.Zero(t, len(node.proposals)+len(node.blocks)+len(node.signers))
	node.SetState(next, node.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID)))
	node.dispatchEvents()
	require.Equal(t, []chain.SignedMessage{proposal}, node.proposals)
	require.Equal(t, encoded, node.blocks[id])
	require.Equal(t, 2, node.signers[vote].Count())
}

func TestRestoreBlockFromAnyHalfOfShards(t *testing.T) {
	testChain := chaintest.NewChain(1)
	for _, size := range []int{1, targetShardBytes, targetShardBytes + 1, 100_003, 600_000} {
		encoded, parts, id := newTestBlock(size)
		for first := range int(parts.Count) {
			node := newIsolatedNode(t, testChain)
			for offset := range parts.getDataCount() {
				require.Empty(t, node.blocks)
				require.NoError(t, node.receiveShard(newShard(signProposal(testChain, testChain.State, id), parts, uint32(first+offset)%parts.Count)))
			}
			require.True(t, slices.Equal(encoded, node.blocks[id]), "size %d from shard %d", size, first)
		}
	}
}

func TestDiscardBlockWithInconsistentParity(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	_, parts, id := newTestBlock(1000)
	parts.manifest[len(parts.manifest)-1] ^= 1
	id.PartsHash = sha256.Sum256(parts.manifest)
	require.NoError(t, node.receiveShard(newShard(signProposal(node.Chain, node.State, id), parts, 0)))
	require.Empty(t, node.blocks)
	require.Equal(t, []chain.BlockID{id}, node.badBlocks)
}

func TestRefuseInvalidMessages(t *testing.T) {
	testChain := chaintest.NewChain(1, 1, 1, 1)
	_, parts, id := newTestBlock(100_000)
	proposal := signProposal(testChain, testChain.State, id)
	for expected, edit := range map[string]func(*gossippb.Shard){
		"shard 0 with 25000 bytes does not match": func(shard *gossippb.Shard) { shard.Data[5] ^= 1 },
		"shard 9 with":                  func(shard *gossippb.Shard) { shard.Index = 9 },
		"does not match the parts hash": func(shard *gossippb.Shard) { shard.Manifest = shard.Manifest[1:] },
		"is out of range":               func(shard *gossippb.Shard) { shard.LaneCount = 99 },
		"signature of validator":        func(shard *gossippb.Shard) { shard.Proposal.Message.Round = 1 },
	} {
		shard := newShard(proposal, parts, 0)
		shard.Data = slices.Clone(shard.Data)
		edit(shard)
		require.ErrorContains(t, newIsolatedNode(t, testChain).receiveShard(shard), expected)
	}

	node, vote := newIsolatedNode(t, testChain), newVote(1, 0, chain.StepPrevote, id)
	require.ErrorContains(t, node.receiveVotes(chain.NewVoteGroup(4, chain.SignedMessage{Message: vote})), "outside the set of 4")
	require.ErrorContains(t, node.receiveVotes(slices.Repeat([]*chain.VoteGroup{node.signVotes(vote, 0)}, 257)...), "limit is 256")
	_, largeParts, largeID := newTestBlock(int(testChain.State.Params.MaxBlockBytes) + 1)
	require.ErrorContains(t, node.receiveShard(newShard(signProposal(testChain, testChain.State, largeID), largeParts, 0)), "has 2097153 bytes")
	otherChain := chaintest.NewChain(1, 1, 1, 1)
	otherChain.Genesis.ChainID = "other"
	require.ErrorContains(t, node.receiveVotes(otherChain.SignGroup(otherChain.State.Validators, vote)), "is invalid")
	require.ErrorContains(t, node.messenger.handleMessage(&peerState{}, chain.MustMarshal(&gossippb.Routed{Destination: []byte{1}})), "destination has 1 bytes")
	require.Empty(t, node.signers)
}

func FuzzPeerMessages(f *testing.F) {
	testChain := chaintest.NewChain(3, 2, 1, 1)
	encoded, parts, id := newTestBlock(100)
	proposal := signProposal(testChain, testChain.State, id)
	commit := testChain.SignGroup(testChain.State.Validators, newVote(1, 0, chain.StepPrecommit, id))
	summary := &gossippb.VoteSummary{Message: commit.Message.ToProto(), Signers: []byte{1}}
	requests := chain.MustMarshal(&gossippb.Envelope{
		Height: 1, Proposals: []*chainpb.SignedMessage{proposal.ToProto()}, Heartbeat: &gossippb.Heartbeat{Subscribe: true},
		Inventory:     &gossippb.Inventory{Votes: []*gossippb.VoteSummary{summary}},
		CommitRequest: summary, BlockRequest: &gossippb.BlockRequest{Height: 1, Id: id.ToProto()},
	})
	f.Add(encodeVotes(commit), requests, chain.MustMarshal(newShard(proposal, parts, 1)), chain.MustMarshal(&gossippb.Routed{Payload: []byte{1}}))
	host := newIsolatedNode(f, testChain).host
	f.Fuzz(func(t *testing.T, firstEnvelope, secondEnvelope, shard, routed []byte) {
		recorder := newRecorder()
		gossip := newGossip(host, recorder.newOptions())
		gossip.SetState(testChain.State, nil)
		peer := newPeerState(p2p.Peer{ID: p2p.ID{1}})
		_ = gossip.handleEnvelope(peer, firstEnvelope)
		_ = gossip.handleShard(peer, shard)
		_ = gossip.handleEnvelope(peer, secondEnvelope)
		_ = gossip.messenger.handleMessage(peer, routed)
		_ = gossip.statements.handleMessage(peer, routed)
		gossip.forwardCollectedVotes()
		gossip.sendHeartbeats()
		isolatedNode{testNode: testNode{gossip, recorder}}.dispatchEvents()
		for message := range recorder.signers {
			require.Equal(t, commit.Message, message, "an unsigned vote was delivered")
		}
		for _, delivered := range recorder.blocks {
			require.Equal(t, encoded, delivered)
		}
	})
}

func (n isolatedNode) getAnswer(inventory votestore.Inventory) (messages []chain.Message) {
	for _, group := range n.current.ListMissingVotes(inventory) {
		messages = append(messages, group.Message)
	}
	return messages
}

func TestAnswerInventoryWithOnlyUsefulVotes(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
	polka, ending := newVote(1, 0, chain.StepPrevote, testBlockID), newVote(1, 2, chain.StepPrecommit, chain.BlockID{})
	open := newVote(1, 3, chain.StepPrevote, chain.BlockID{})
	require.NoError(t, node.receiveVotes(node.signVotes(polka), node.signVotes(newVote(1, 1, chain.StepPrecommit, chain.BlockID{})),
		node.signVotes(newVote(1, 2, chain.StepPrevote, chain.BlockID{})), node.signVotes(ending), node.signVotes(open, 0)))
	require.Equal(t, []chain.Message{polka, ending, open}, node.getAnswer(votestore.Inventory{}))
	require.Equal(t, []chain.Message{polka, open}, node.getAnswer(votestore.Inventory{Round: 3}))
	require.Empty(t, node.getAnswer(node.current.BuildInventory(maxEnvelopeGroups)))

	answerCount := 0
	node.hooks.DropMessage = func(MessageKind) bool {
		answerCount++
		return true
	}
	node.answerLimiter = rate.NewLimiter(0, 0)
	require.NoError(t, node.answerInventory(p2p.ID{1}, 1, &gossippb.Inventory{IsReply: true}))
	require.Zero(t, answerCount)
}

func TestIgnoreRepublishedVote(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1, 1, 1, 1))
	vote := node.signVotes(newVote(1, 0, chain.StepPrevote, testBlockID), 0)
	node.PublishVotes(vote)
	node.PublishVotes(vote)
	require.Len(t, node.unconfirmed, 1)
	node.SetRound(100)
	node.PublishVotes(vote)
	require.Empty(t, node.listStoredVotes())
}

func TestSendEachNodeThreeQuartersOfShardsAcrossLanes(t *testing.T) {
	var peers []p2p.Peer
	for _, key := range p2ptest.DeriveKeys(t, 300) {
		peers = append(peers, p2p.Peer{ID: key.ID()})
	}
	for laneCount, expectedCount := range map[uint32]int{1: 16, 4: 12} {
		counts := map[p2p.ID]int{}
		for assignment := range laneCount * maxShardCount {
			shard := &gossippb.Shard{Index: assignment / laneCount, Lane: assignment % laneCount, LaneCount: laneCount}
			for _, id := range orderRecipients(peers, 64, shard, maxShardCount) {
				counts[id]++
			}
		}
		for rank, peer := range peers {
			if rank < 64 {
				require.Equal(t, maxShardCount, counts[peer.ID])
			} else {
				require.Equal(t, expectedCount, counts[peer.ID])
			}
		}
	}
}

func TestAgreeOnAggregatorsWhenOneRelayDiffers(t *testing.T) {
	var relays []p2p.ID
	for _, key := range p2ptest.DeriveKeys(t, p2p.MinRelayCount) {
		relays = append(relays, key.ID())
	}
	for height := range int64(100) {
		position := chain.Position{Height: height, Step: chain.StepPrevote}
		union := mergeRecipients(selectAggregators(relays, position, 0), selectAggregators(relays[1:], position, 0))
		require.LessOrEqual(t, len(union), aggregatorCount+1)
	}
}
