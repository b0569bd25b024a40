package gossip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	chainparts "github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

// isolatedNode has no connections or goroutines. Tests hand it messages and then read the recorder.
type isolatedNode struct {
	testNode
	*chaintest.Chain
}

func newIsolatedNode(t testing.TB, testChain *chaintest.Chain, edits ...func(int, *p2p.Options)) isolatedNode {
	host, recorder := p2ptest.NewHosts(t, 1, edits...)[0], newRecorder()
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

func (n isolatedNode) receiveChunks(messages ...*gossippb.Chunk) (err error) {
	defer n.dispatchEvents()
	for _, message := range messages {
		err = errors.Join(err, n.handleChunk(&peerState{}, chain.MustMarshal(message)))
	}
	return err
}

// newChunkMessages returns every chunk of parts, from a node of the proposer of the block after state.
func newChunkMessages(
	t testing.TB, testChain *chaintest.Chain, state *chain.State, id chain.BlockID, parts *Parts,
) (messages []*gossippb.Chunk) {
	proposal, proposer := signProposal(testChain, state, id), state.Validators.At(state.Validators.ProposerAt(0))
	sender := newIsolatedNode(t, testChain, func(_ int, options *p2p.Options) {
		p2ptest.Endorse(options, testChain.Keys[proposer.PublicKey])
	})
	for _, chunk := range parts.chunks {
		message := newChunkMessage(parts.header, chunk, gossippb.Hop_HOP_FROM_ROOT)
		message.Proposal = proposal.ToProto()
		message.Origin = sender.signHeader(proposal.Message, parts.header)
		message.Data = slices.Clone(message.Data)
		messages = append(messages, message)
	}
	return messages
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
		require.NoError(t,
			node.receiveVotes(node.signVotes(newVote(1, 0, chain.StepPrecommit, chaintest.NewBlockID(fmt.Sprint(variant))), 3)))
		require.NoError(t,
			node.receiveVotes(node.signVotes(newVote(1, int32(1000+variant), chain.StepPrevote, testBlockID), 3)))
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
	require.NoError(t, node.receiveChunks(newChunkMessages(t, node.Chain, next, id, parts)[1]))
	require.NoError(t, node.receiveVotes(node.signVotes(vote)))
	require.Zero(t, len(node.proposals)+len(node.blocks)+len(node.signers))
	node.SetState(next, node.signVotes(newVote(1, 0, chain.StepPrecommit, testBlockID)))
	node.dispatchEvents()
	require.Equal(t, []chain.SignedMessage{proposal}, node.proposals)
	require.Equal(t, encoded, node.blocks[id])
	require.Equal(t, 2, node.signers[vote].Count())
}

func TestRestoreBlockFromAnyHalfOfChunks(t *testing.T) {
	testChain := chaintest.NewChain(1)
	for _, size := range []int{1, 12_000, 12_001, 100_003, 600_000, 2_000_000} {
		encoded, parts, id := newTestBlock(size)
		messages, dataCount := newChunkMessages(t, testChain, testChain.State, id, parts), parts.header.CountDataChunks()
		for first := 0; first < len(messages); first += 1 + len(messages)/8 {
			node, selected := newIsolatedNode(t, testChain), selectConsecutive(messages, uint64(first), dataCount)
			require.NoError(t, node.receiveChunks(selected[1:]...))
			require.Empty(t, node.blocks)
			require.NoError(t, node.receiveChunks(selected[0]))
			require.True(t, slices.Equal(encoded, node.blocks[id]), "size %d from chunk %d", size, first)
		}
	}
}

func TestReportBlockWhoseChunksDoNotMatchItsID(t *testing.T) {
	node := newIsolatedNode(t, chaintest.NewChain(1))
	_, parts, id := newTestBlock(1000)
	id.PartsHash = chainparts.HashShards(parts.encoded, func(shards [][]byte) { shards[1][0] ^= 1 })
	require.NoError(t, node.receiveChunks(newChunkMessages(t, node.Chain, node.State, id, parts)...))
	require.Empty(t, node.blocks)
	require.Equal(t, []chain.BlockID{id}, node.badBlocks)
}

func TestRefuseInvalidMessages(t *testing.T) {
	testChain := chaintest.NewChain(1, 1, 1, 1)
	_, parts, id := newTestBlock(100_000)
	foreignOrigin := newChunkMessages(t, testChain, advanceState(t, testChain.State), id, parts)[0].Origin
	for expected, edit := range map[string]func(*gossippb.Chunk){
		"chunk 0 with 11112 bytes does not match": func(message *gossippb.Chunk) { message.Data[5] ^= 1 },
		"chunk 9 with":           func(message *gossippb.Chunk) { message.Index = 9 },
		"not signed by a node":   func(message *gossippb.Chunk) { message.BlockBytes++ },
		"a node of its proposer": func(message *gossippb.Chunk) { message.Origin = foreignOrigin },
		"is out of range":        func(message *gossippb.Chunk) { message.Index = 999 },
		"signature of validator": func(message *gossippb.Chunk) { message.Proposal.Message.Round = 1 },
	} {
		message := newChunkMessages(t, testChain, testChain.State, id, parts)[0]
		edit(message)
		require.ErrorContains(t, newIsolatedNode(t, testChain).receiveChunks(message), expected)
	}

	node, vote := newIsolatedNode(t, testChain), newVote(1, 0, chain.StepPrevote, id)
	require.ErrorContains(t, node.receiveVotes(chain.NewVoteGroup(4, chain.SignedMessage{Message: vote})),
		"outside the set of 4")
	require.ErrorContains(t, node.receiveVotes(slices.Repeat([]*chain.VoteGroup{node.signVotes(vote, 0)}, 257)...),
		"limit is 256")
	_, largeParts, largeID := newTestBlock(int(testChain.State.Params.MaxBlockBytes) + 1)
	require.NoError(t, node.receiveChunks(newChunkMessages(t, testChain, testChain.State, largeID, largeParts)...))
	require.Empty(t, node.blocks)
	otherChain := chaintest.NewChain(1, 1, 1, 1)
	otherChain.Genesis.ChainID = "other"
	require.ErrorContains(t, node.receiveVotes(otherChain.SignGroup(otherChain.State.Validators, vote)), "is invalid")
	require.ErrorContains(t, node.messenger.handleMessage(&peerState{},
		chain.MustMarshal(&gossippb.Routed{Destination: []byte{1}})), "destination has 1 bytes")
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
	f.Add(encodeVotes(commit), requests, chain.MustMarshal(newChunkMessages(f, testChain, testChain.State, id, parts)[1]),
		chain.MustMarshal(&gossippb.Routed{Payload: []byte{1}}))
	host := newIsolatedNode(f, testChain).host
	f.Fuzz(func(t *testing.T, firstEnvelope, secondEnvelope, shard, routed []byte) {
		recorder := newRecorder()
		gossip := newGossip(host, recorder.newOptions())
		gossip.SetState(testChain.State, nil)
		peer := newPeerState(p2p.Peer{ID: p2p.ID{1}})
		_ = gossip.handleEnvelope(peer, firstEnvelope)
		_ = gossip.handleChunk(peer, shard)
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
	require.NoError(t, node.receiveVotes(node.signVotes(polka),
		node.signVotes(newVote(1, 1, chain.StepPrecommit, chain.BlockID{})),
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

func TestAgreeOnAggregatorsWhenOneRelayDiffers(t *testing.T) {
	var relays []p2p.ID
	for _, key := range p2ptest.DeriveKeys(t, p2p.MinRelayCount) {
		relays = append(relays, key.ID())
	}
	for height := range int64(100) {
		position := chain.Position{Height: height, Step: chain.StepPrevote}
		union := mergeRecipients(rankAggregators(relays, position)[:minAggregatorCount],
			rankAggregators(relays[1:], position)[:minAggregatorCount])
		require.LessOrEqual(t, len(union), minAggregatorCount+1)
	}
}

func newBodyMessages(
	t *testing.T, testChain *chaintest.Chain, body []byte,
) (messages []*gossippb.Chunk, sender *Gossip) {
	proposer := testChain.State.Validators.At(testChain.State.Validators.ProposerAt(0))
	sender = newIsolatedNode(t, testChain, func(_ int, options *p2p.Options) {
		p2ptest.Endorse(options, testChain.Keys[proposer.PublicKey])
	}).Gossip
	sender.PublishBody(1, body)
	block := sender.current.FindBlock(sender.current.ownBodyID)
	target := chunkTarget{sender.current, block, block.GetServableAssembly()}
	for _, chunk := range target.assembly.ListChunks(nil, 0, blockfetch.MaxChunkCount) {
		messages = append(messages, target.newMessage(chunk, gossippb.Hop_HOP_FROM_ROOT))
	}
	return messages, sender
}

func TestJoinHeadAndBodyInEitherOrder(t *testing.T) {
	testChain := chaintest.NewChain(1, 1)
	encoded, _, id := newTestBlock(200_000)
	body, sender := newBodyMessages(t, testChain, encoded[1000:])
	parts := sender.SplitBlock(1, encoded)
	require.Less(t, parts.header.BlockBytes, 1100)
	head := newChunkMessages(t, testChain, testChain.State, id, parts)
	for _, order := range [][2][]*gossippb.Chunk{{head, body}, {body, head}} {
		node := newIsolatedNode(t, testChain)
		require.NoError(t, node.receiveChunks(order[0]...))
		require.Empty(t, node.blocks)
		require.NoError(t, node.receiveChunks(order[1]...))
		require.Equal(t, map[chain.BlockID][]byte{id: encoded}, node.blocks)
	}

	node := newIsolatedNode(t, testChain)
	id.PartsHash[0]++
	require.NoError(t, node.receiveChunks(append(body, newChunkMessages(t, testChain, testChain.State, id, parts)...)...))
	require.Equal(t, []chain.BlockID{id}, node.badBlocks)
}

func TestAdmitOnlyTwoBodiesAndOnlyOfTheProposer(t *testing.T) {
	testChain := chaintest.NewChain(1, 1)
	node := newIsolatedNode(t, testChain)
	for size := range 4 {
		body, _ := newBodyMessages(t, testChain, make([]byte, 100+size))
		require.NoError(t, node.receiveChunks(body...))
		body[0].Height++
		require.ErrorContains(t, node.receiveChunks(body[0]), "not signed by a node of its proposer")
		body[1].BlockBytes--
		require.ErrorContains(t, node.receiveChunks(body[1]), "no part of the body")
	}
	require.Len(t, node.current.ListBlocks(), maxBodiesPerHeight)
	require.Empty(t, node.next.ListBlocks())
}
