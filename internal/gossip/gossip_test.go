package gossip

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

var testBlockID = chaintest.NewBlockID("block")

func (n *testNetwork) waitForBlock(id chain.BlockID, encoded []byte, indexes []int) {
	n.t.Helper()
	n.waitUntil(indexes, "block", func(_ int, node testNode) bool { return bytes.Equal(node.blocks[id], encoded) })
}

func TestSpreadBlockAndVotesWhileRelaysAreSilent(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 24)
		// The first 7 relays in the order of the precommits other than the proposer are 29% of the nodes.
		position, relays := chain.Position{Height: 1, Step: chain.StepPrecommit}, network.nodes[0].host.Relays()
		silent := excludeID(rankAggregators(relays, position), network.nodes[0].host.ID())[:7]
		isSilent := func(index int) bool { return slices.Contains(silent, network.nodes[index].host.ID()) }
		network.partition.Cut(func(first, _ int) bool { return isSilent(first) })
		live := slices.DeleteFunc(listRange(0, 24), isSilent)

		encoded, parts, id := newTestBlock(600_000)
		proposal := signProposal(network.Chain, network.State, id)
		network.nodes[0].PublishProposal(proposal, parts)
		network.waitForBlock(id, encoded, live[1:])
		network.waitUntil(live[1:], "proposal", func(_ int, node testNode) bool {
			return slices.Equal(node.proposals, []chain.SignedMessage{proposal})
		})
		for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
			network.publishVotes(newVote(1, 0, step, id), live...)
			network.waitForQuorum(newVote(1, 0, step, id), live, live)
		}
	})
}

func TestDeliverExactQuorumOverLineOfLinks(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 7)
		network.partition.Cut(func(first, second int) bool { return first > second+1 })
		vote, voters := newVote(1, 0, chain.StepPrevote, testBlockID), []int{0, 1, 3, 5, 6}
		network.publishVotes(vote, voters...)
		network.waitForQuorum(vote, listRange(0, 7), voters)

		encoded, parts, id := newTestBlock(100_000)
		network.nodes[0].PublishProposal(signProposal(network.Chain, network.State, id), parts)
		network.waitForBlock(id, encoded, listRange(1, 7))
	})
}

func TestSpreadSkipOfProposerWithoutRepair(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 20)
		network.disableRepair()
		skip, proposer := newVote(1, 0, chain.StepSkip, chain.BlockID{}), network.State.Validators.ProposerAt(0)
		network.publishVotes(skip, proposer)
		network.waitUntil(listRange(0, 16), "skip of the proposer", func(index int, node testNode) bool {
			return index == proposer || node.signers[skip].Has(proposer)
		})
	})
}

func TestRecordLatePrecommitsAtNextProposer(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 24)
		next, vote := advanceState(t, network.State), newVote(1, 0, chain.StepPrecommit, testBlockID)
		proposer := next.Validators.ProposerAt(0)
		early := slices.DeleteFunc(listRange(0, 24), func(index int) bool { return index >= 19 && index != proposer })
		network.publishVotes(vote, early...)
		network.waitForQuorum(vote, listRange(0, 24), early)
		for _, node := range network.nodes {
			node.SetState(next, node.GetCommit(1))
		}

		// The proposer is cut off while the late precommits travel, so it has to ask for them.
		network.partition.Cut(func(first, _ int) bool { return first == proposer })
		network.publishVotes(vote, listRange(19, 24)...)
		network.waitUntil([]int{next.Validators.ProposerAt(1)}, "complete commit", func(_ int, node testNode) bool {
			return node.GetCommit(1).Len() == 24
		})
		network.partition.Cut(nil)
		network.waitUntil([]int{proposer}, "late precommits", func(_ int, node testNode) bool {
			return node.signers[vote].Count() == 24
		})
		require.NoError(t, network.State.Validators.VerifyCommit(chaintest.ChainID, 1, network.nodes[proposer].GetCommit(1)))
	})
}

func TestSendLastPrecommitToProposerOfLaterRound(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount, round = 28, 4
		hooks := map[int]Hooks{}
		for index := range nodeCount {
			hooks[index] = Hooks{DropMessage: func(kind MessageKind) bool { return kind == KindForwardedVote }}
		}
		network, hosts := newNetwork(t, nodeCount, func(int, *p2p.Options) {}, hooks)
		p2ptest.Start(t, hosts...)
		network.waitForSubscriptions(2)
		network.disableRepair() // A vote that is resent to further aggregators could reach the proposer too.
		next, vote := advanceState(t, network.State), newVote(1, 0, chain.StepPrecommit, testBlockID)
		network.publishVotes(vote, listRange(0, nodeCount)...)
		for _, node := range network.nodes {
			node.SetState(next, network.SignGroup(network.State.Validators, vote, listRange(0, 19)...))
		}
		for _, node := range network.nodes {
			node.SetRound(round)
		}
		network.waitUntil([]int{next.Validators.ProposerAt(round)}, "complete commit", func(_ int, node testNode) bool {
			return node.GetCommit(1).Len() == nodeCount
		})
	})
}

func TestRepairNodeInDistantRound(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 4)
		polka, skip := newVote(1, 40, chain.StepPrevote, testBlockID), newVote(1, 999, chain.StepSkip, chain.BlockID{})
		network.nodes[0].SetRound(40)
		network.nodes[0].PublishVotes(network.SignGroup(network.State.Validators, polka, 0, 1, 2))
		network.nodes[0].PublishVotes(network.SignGroup(network.State.Validators, skip, 0, 1, 2))
		network.nodes[0].SetRound(1000)
		network.waitForQuorum(skip, listRange(1, 4), nil)
		network.waitForQuorum(polka, listRange(1, 4), nil)
	})
}

func TestRepairNodeOneHeightBehindFromStore(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 20)
		encoded, _, id := newTestBlock(300_000)
		commit := network.SignGroup(network.State.Validators, newVote(1, 7, chain.StepPrecommit, id))
		// Neither node is a relay, so they have no link, and only one node holds the block.
		holder, laggard := network.nodes[18], network.nodes[19]
		holder.recorder.runLocked(func() { holder.stored[id] = encoded })
		holder.SetState(advanceState(t, network.State), commit)
		network.waitForQuorum(commit.Message, []int{19}, nil)
		laggard.FetchBlock(1, id)
		network.waitForBlock(id, encoded, []int{19})
	})
}

func TestReportPeerThatIsFarAhead(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 2)
		network.nodes[0].SetState(advanceState(t, advanceState(t, advanceState(t, network.State))), nil)
		network.waitUntil([]int{1}, "peer height", func(_ int, node testNode) bool { return node.peerHeight == 3 })
	})
}

func TestDetectEquivocationTowardDifferentPeers(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 20)
		vote, rival := newVote(1, 0, chain.StepPrevote, testBlockID), newVote(1, 0, chain.StepPrevote, chain.BlockID{})
		network.publishVotes(vote, listRange(6, 20)...)
		network.nodes[5].PublishVotes(network.SignGroup(network.State.Validators, rival, 19))
		network.waitUntil([]int{0}, "conflict", func(_ int, node testNode) bool {
			return slices.Equal(node.conflicts, []int{19})
		})
		// The quorum needs the equivocator's first vote, also at the node that saw the second one first.
		network.waitForQuorum(vote, listRange(0, 20), listRange(6, 20))
	})
}

func (g *Gossip) disableRepair() {
	g.stalledAt = time.Hour
	g.overdueAt = time.Hour
	g.stepTime = time.Hour
}

func (n *testNetwork) disableRepair() {
	for _, node := range n.nodes {
		node.Gossip.runLocked(node.disableRepair)
	}
}

// Repair is off, so every message must take its regular route.
func TestReachValidatorThroughItsSentry(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		const nodeCount, sentry, guarded = 20, 18, 19
		network, hosts := newNetwork(t, nodeCount, func(index int, options *p2p.Options) {
			if index == guarded {
				options.Private = true
				options.PersistentPeers = options.Seeds[sentry:]
				options.Seeds = nil
			}
		}, nil)
		network.disableRepair()
		p2ptest.Start(t, hosts[:guarded]...)
		p2ptest.RunInBackground(t, hosts[guarded].Run)
		validator, everyone := hosts[guarded].GetValidator(), listRange(0, nodeCount)
		network.waitUntil(listRange(0, p2p.MinRelayCount), "appointment", func(_ int, node testNode) bool {
			return slices.Equal(node.host.GetValidatorPeers(validator), []p2p.ID{hosts[sentry].ID()})
		})
		network.waitUntil([]int{guarded}, "directed payload", func(_ int, node testNode) bool {
			network.nodes[17].SendRecovery(validator, []byte("inward"))
			return slices.Contains(node.recoveries, "inward")
		})
		network.waitUntil(everyone, "broadcast", func(_ int, node testNode) bool {
			network.nodes[guarded].SendRecovery(chain.Address{}, []byte("outward"))
			return slices.Contains(node.recoveries, "outward")
		})
		network.waitForStatements([]int{17, guarded}, everyone)

		// Advance until the guarded validator proposes the next height, and another one the current.
		state := network.State
		for state.NextValidators.ProposerAt(0) != guarded {
			state = advanceState(t, state)
		}
		spreadBlock := func(lastCommit *chain.VoteGroup) {
			for _, node := range network.nodes {
				node.SetState(state, lastCommit)
				node.Gossip.runLocked(node.disableRepair)
			}
			encoded, parts, id := newTestBlock(100_000 + int(state.Height))
			proposer := state.Validators.ProposerAt(0)
			network.nodes[proposer].PublishProposal(signProposal(network.Chain, state, id), parts)
			network.waitForBlock(id, encoded, slices.Delete(slices.Clone(everyone), proposer, proposer+1))
		}
		spreadBlock(nil)
		vote, quorum := newVote(state.Height+1, 0, chain.StepPrecommit, testBlockID), listRange(6, nodeCount)
		network.publishVotes(vote, quorum...)
		network.waitForQuorum(vote, []int{0, guarded}, quorum)
		commit := network.nodes[0].GetCommit(vote.Height)
		state = advanceState(t, state)
		spreadBlock(commit)
		network.publishVotes(vote, listRange(0, 6)...)
		network.waitUntil([]int{guarded}, "late precommits", func(_ int, node testNode) bool {
			return node.GetCommit(vote.Height).Len() == nodeCount
		})
		require.Len(t, hosts[guarded].Peers(), 1)
	})
}

func TestFloodProposalAndVotesOfOverdueHeight(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 7)
		network.partition.Cut(func(first, second int) bool { return first > second+1 })
		for _, node := range network.nodes {
			node.Gossip.runLocked(func() {
				node.disableRepair()
				node.overdueAt = 0
			})
		}
		encoded, parts, id := newTestBlock(10)
		network.nodes[0].PublishProposal(signProposal(network.Chain, network.State, id), parts)
		network.waitForBlock(id, encoded, listRange(1, 7))
		vote, voters := newVote(1, 0, chain.StepPrevote, id), []int{0, 1, 3, 5, 6}
		network.publishVotes(vote, voters...)
		network.waitForQuorum(vote, listRange(0, 7), voters)
	})
}

func TestRouteRecoveryPayloads(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 20)
		network.waitUntil(listRange(0, 20), "broadcast", func(_ int, node testNode) bool {
			network.nodes[18].SendRecovery(chain.Address{}, []byte("everyone"))
			return slices.Contains(node.recoveries, "everyone")
		})
		network.waitUntil([]int{19}, "directed payload", func(_ int, node testNode) bool {
			network.nodes[18].SendRecovery(node.host.GetValidator(), []byte("one"))
			return slices.Contains(node.recoveries, "one")
		})
		network.waitUntil(listRange(0, 19), "no directed payload", func(_ int, node testNode) bool {
			return !slices.Contains(node.recoveries, "one")
		})
	})
}
