package recipe

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

var allIDForms = []chain.RulesVersion{chain.RulesV3, chain.RulesV4}

func TestAssembleEditedBlockWithoutFetching(t *testing.T) {
	for name, edit := range map[string]func(c *cluster, transactions [][]byte) [][]byte{
		"unchanged": func(_ *cluster, transactions [][]byte) [][]byte { return transactions },
		"empty":     func(*cluster, [][]byte) [][]byte { return nil },
		"added": func(c *cluster, transactions [][]byte) [][]byte {
			return slices.Concat([][]byte{{}}, transactions[:70], c.newTransactions(9), transactions[60:], [][]byte{{1}})
		},
		"reordered": func(c *cluster, transactions [][]byte) [][]byte {
			c.Random.Shuffle(len(transactions), reflect.Swapper(transactions))
			return transactions
		},
	} {
		for _, rules := range allIDForms {
			t.Run(fmt.Sprint(name, rules), func(t *testing.T) {
				c := newCluster(t, 1, 12, 3)
				transactions := c.newTransactions(1000)
				deliverBatches(transactions, c.nodes...)
				proposal := c.newProposal(rules, edit(c, slices.Clone(transactions)))
				c.publishProposal(proposal)
				c.waitForBlock(2*roundTrip, proposal, c.nodes[1:]...)
				require.Zero(t, c.partCount)
				require.Equal(t, []chain.SignedMessage{proposal.SignedMessage}, c.nodes[1].proposals)
				require.Empty(t, c.nodes[0].proposals)
			})
		}
	}
}

func TestBoundRecipeSize(t *testing.T) {
	c := newCluster(t, 1, 2, 1)
	transactions := c.newTransactions(10_000)
	deliverBatches(transactions, c.nodes...)
	require.Less(t, len(c.nodes[0].blocks.holdContent(c.newProposal(chain.RulesV4, transactions))), 4<<10)

	var tiny [][]byte
	for index := range 60_000 {
		tiny = append(tiny, binary.BigEndian.AppendUint32(nil, uint32(index)))
	}
	deliverBatches(tiny, c.nodes...)
	reversed := slices.Clone(tiny)
	slices.Reverse(reversed)
	proposal := c.newProposal(chain.RulesV4, reversed)
	c.publishProposal(proposal)
	c.waitForBlock(time.Second, proposal, c.nodes[1])
	require.Less(t, c.partCount, countParts(proposal))
}

func TestWaitForLateBatchAndPrecommit(t *testing.T) {
	c := newCluster(t, 1, 2, 1)
	transactions, late := c.newTransactions(500), c.nodes[1]
	deliverBatches(transactions, c.nodes[0])
	late.commit = nil
	proposal := c.newProposal(chain.RulesV4, transactions)
	c.publishProposal(proposal)
	c.Run(roundTrip/2 + fetchDelay*3/4)
	deliverBatches(transactions, late)
	c.Run(fetchDelay / 2)
	late.commit = c.commit
	c.waitForBlock(2*commitPollInterval, proposal, late)
	require.Zero(t, c.partCount)
}

func TestFetchOnlyPartsThatDiffer(t *testing.T) {
	for _, rules := range allIDForms {
		c := newCluster(t, 2, 12, 3)
		transactions := c.newTransactions(2000)
		deliverBatches(transactions[:1950], c.nodes...)
		deliverBatches(transactions[1950:], c.nodes[:10]...)
		c.nodes[1].commit = c.commit.Select(chain.Bitmap{0xFF})
		c.nodes[2].commit = c.commit.Clone()
		c.nodes[2].commit.Signatures[7][0] ^= 1
		proposal := c.newProposal(rules, transactions)
		c.publishProposal(proposal)
		c.waitForBlock(fetchDelay+5*roundTrip, proposal, c.nodes[1:]...)
		require.LessOrEqual(t, c.partCount, 6)
		require.Empty(t, c.Closures)
	}
}

func TestSpreadBlockOfLiteralsOnceToEachNode(t *testing.T) {
	c := newCluster(t, 3, 24, 4)
	proposal := c.newProposal(chain.RulesV4, append(c.newTransactions(2000), c.newBytes(300<<10)))
	c.publishProposal(proposal)
	c.waitForBlock(1200*time.Millisecond, proposal, c.nodes[1:]...)
	require.Less(t, c.partCount, countParts(proposal)*len(c.nodes)*11/10)
	require.Greater(t, c.nodes[1].progressCount, 2)
	require.Empty(t, c.Closures)
}

func TestFetchFromThinLinkWithoutDuplicates(t *testing.T) {
	c := newCluster(t, 3, 0, 0)
	for range 4 {
		c.addNode(meshtest.NodeOptions{Power: 1, UplinkRate: 250e3})
	}
	c.ConnectRandomly(3, getRoundTrip)
	c.Run(time.Second)
	proposal := c.newProposal(chain.RulesV4, c.newTransactions(1500))
	c.publishProposal(proposal)
	c.waitForBlock(5*time.Second, proposal, c.nodes[1:]...)
	require.Less(t, c.partCount, countParts(proposal)*4)
}

func TestFetchStoredBlockAfterPowerLossEverywhere(t *testing.T) {
	for _, rules := range allIDForms {
		c := newCluster(t, 4, 6, 2)
		transactions := c.newTransactions(500)
		deliverBatches(transactions, c.nodes...)
		proposal := c.newProposal(rules, transactions)
		c.publishProposal(proposal)
		c.waitForBlock(time.Second, proposal, c.nodes[1:]...)
		c.nodes[5].storedBlocks[proposal.Block] = proposal.Content.Encoded
		for _, node := range c.nodes {
			node.Restart()
		}
		for _, node := range c.nodes[:5] {
			node.Call(func() { node.blocks.FetchBlock(testHeight, proposal.Block) })
		}
		c.Run(10 * time.Second)
		for index := range 5 {
			c.Connect(c.nodes[index].Node, c.nodes[index+1].Node, roundTrip)
		}
		c.waitForBlock(3*time.Second, proposal, c.nodes[:5]...)
		require.Empty(t, c.nodes[5].delivered)
	}
}

func TestProposeHeldBlockAgainInLaterRound(t *testing.T) {
	c := newCluster(t, 5, 6, 2)
	proposal, absent := c.newProposal(chain.RulesV4, c.newTransactions(500)), c.nodes[5]
	absent.Kill()
	c.publishProposal(proposal)
	c.waitForBlock(2*time.Second, proposal, c.nodes[1:5]...)
	absent.Restart()
	c.partCount = 0
	c.callNodes(func(blocks *Blocks) { blocks.SetRound(2 * roundWindow) })
	absent.DialRandomly(3, getRoundTrip)
	again := c.moveProposal(proposal, testHeight, 2*roundWindow)
	c.publishProposal(again)
	c.waitForBlock(2*time.Second, again, absent)
	require.Equal(t, again.SignedMessage, c.nodes[1].proposals[1])
	require.LessOrEqual(t, c.partCount, countParts(proposal))
}

func TestFetchOtherBlockOfEquivocatingProposer(t *testing.T) {
	c := newCluster(t, 6, 7, 6)
	transactions, proposer := c.newTransactions(500), c.nodes[0]
	deliverBatches(transactions, c.nodes...)
	sides := []Proposal{c.newProposal(chain.RulesV4, transactions), c.newProposal(chain.RulesV4, transactions[1:])}
	proposer.Call(func() {
		for index, peer := range proposer.Mesh.GetPeers() {
			proposer.blocks.SendProposalTo(peer, sides[index%2])
		}
	})
	c.Run(time.Second)
	proposer.Kill()
	for _, node := range c.nodes[1:] {
		require.Len(t, node.proposals, 1)
		require.Len(t, node.delivered, 1)
	}
	c.callNodes(func(blocks *Blocks) { blocks.FetchBlock(testHeight, sides[0].Block) })
	c.waitForBlock(time.Second, sides[0], c.nodes[1:]...)
	require.Empty(t, c.Closures)
}

func TestRepairOrReportFalseRecipe(t *testing.T) {
	c := newCluster(t, 7, 4, 3)
	transactions := c.newTransactions(300)
	deliverBatches(transactions, c.nodes...)
	original, malformedCount := c.newProposal(chain.RulesV4, transactions), 0
	recipeBytes := len(encodeRecipe(original.Content, c.nodes[0].blocks.batches.queue, c.Now()))
	for round := int32(0); int(round) < recipeBytes; round += 5 {
		c.callNodes(func(blocks *Blocks) { blocks.SetRound(round) })
		c.nodes[0].blocks.Hooks.EditRecipe = func(recipe []byte) []byte {
			recipe = bytes.Clone(recipe)
			recipe[round] ^= 1 << c.Random.IntN(8)
			return recipe
		}
		proposal := c.moveProposal(c.newProposal(chain.RulesV4, transactions), testHeight, round)
		c.publishProposal(proposal)
		c.waitForBlock(time.Second, proposal, c.nodes[1:]...)
		if slices.Contains(c.nodes[1].malformed, proposal.Block) {
			malformedCount++
		}
		require.LessOrEqual(t, len(c.nodes[1].blocks.blocks), maxSmallBlockCount)
		require.LessOrEqual(t, len(c.nodes[1].blocks.proposals), roundWindow+1)
	}
	require.NotZero(t, malformedCount)
	require.Empty(t, c.Closures)
}

func TestDisconnectSenderOfForgedProposal(t *testing.T) {
	for name, forge := range map[string]func(c *cluster, proposal Proposal) []byte{
		"changed recipe": func(c *cluster, proposal Proposal) []byte {
			message := c.nodes[0].blocks.encodeProposal(proposal, nil)
			message[len(message)-len(chain.Signature{})-1] ^= 1
			return message
		},
		"recipe of another node": func(c *cluster, proposal Proposal) []byte {
			return c.nodes[1].blocks.encodeProposal(proposal, nil)
		},
		"endorsement by another key": func(c *cluster, proposal Proposal) []byte {
			c.publicKey, c.privateKey = chaintest.NewKey("other")
			proposal.Endorsement = c.endorseNode(c.nodes[1])
			return c.nodes[1].blocks.encodeProposal(proposal, nil)
		},
		"changed block": func(c *cluster, proposal Proposal) []byte {
			proposal.Block.Time++
			return c.nodes[0].blocks.encodeProposal(proposal, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 8, 3, 2)
			forger, victim := c.nodes[1], c.nodes[2]
			message := forge(c, c.newProposal(chain.RulesV4, nil))
			forger.Call(func() { forger.blocks.sendProposal(message, forger.Mesh.FindPeer(victim.ID)) })
			c.Run(time.Second)
			require.Empty(t, victim.proposals)
			require.Len(t, c.Closures, 1)
			require.Equal(t, forger.Node, c.Closures[0].Peer)
		})
	}
}

func TestFetchPastNearerPeersThatLieOrWithhold(t *testing.T) {
	for name, misbehave := range map[string]func(liar *testNode, proposal, other Proposal){
		"withholds": func(liar *testNode, _, _ Proposal) {
			liar.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
				return protocol == mesh.ProtocolRecipes && IsData(header)
			}
		},
		"never answers": func(liar *testNode, _, _ Proposal) {
			liar.Mesh.IsWithheld = func(protocol mesh.ProtocolID, _ []byte) bool { return protocol == mesh.ProtocolRecipes }
		},
		"corrupts parts": func(liar *testNode, _, _ Proposal) {
			liar.blocks.Hooks.EditPart = func(part []byte) []byte { return make([]byte, len(part)) }
		},
		"serves another block": func(liar *testNode, proposal, other Proposal) {
			liar.storedBlocks[proposal.Block] = other.Content.Encoded
		},
	} {
		for _, rules := range allIDForms {
			t.Run(fmt.Sprint(name, rules), func(t *testing.T) {
				c := newCluster(t, 9, 6, 0)
				proposal, other := c.newProposal(rules, c.newTransactions(1000)), c.newProposal(rules, c.newTransactions(1000))
				fetcher, holder := c.nodes[0], c.nodes[1]
				c.Connect(fetcher.Node, holder.Node, roundTrip)
				holder.storedBlocks[proposal.Block] = proposal.Content.Encoded
				for _, liar := range c.nodes[2:] {
					c.Connect(fetcher.Node, liar.Node, time.Millisecond)
					liar.storedBlocks[proposal.Block] = proposal.Content.Encoded
					misbehave(liar, proposal, other)
				}
				c.Run(time.Second)
				fetcher.Call(func() { fetcher.blocks.FetchBlock(testHeight, proposal.Block) })
				c.waitForBlock(1500*time.Millisecond, proposal, fetcher)
				require.NotNil(t, fetcher.Mesh.FindPeer(holder.ID))
			})
		}
	}
}

func TestForwardProposalOfNextHeightAndDeliverItLater(t *testing.T) {
	c := newCluster(t, 10, 3, 0)
	c.Connect(c.nodes[0].Node, c.nodes[1].Node, roundTrip)
	c.Connect(c.nodes[1].Node, c.nodes[2].Node, roundTrip)
	c.Run(time.Second)
	next, slow := *c.state, c.nodes[1]
	next.Height++
	for _, node := range []*testNode{c.nodes[0], c.nodes[2]} {
		node.Call(func() { node.blocks.SetState(&next) })
	}
	proposal := c.moveProposal(c.newProposal(chain.RulesV4, nil), testHeight+1, 0)
	c.publishProposal(proposal)
	c.waitForBlock(2*roundTrip, proposal, c.nodes[2])
	require.Empty(t, slow.proposals)
	require.Empty(t, slow.delivered)
	slow.Call(func() { slow.blocks.SetState(&next) })
	require.Len(t, slow.proposals, 1)
	c.waitForBlock(0, proposal, slow)
}

func TestBoundServiceToGreedyPeers(t *testing.T) {
	c := newCluster(t, 11, 0, 0)
	const uplinkRate = 2e6
	server := c.addNode(meshtest.NodeOptions{Power: 1, UplinkRate: uplinkRate})
	proposal := c.newProposal(chain.RulesV4, c.newTransactions(1000))
	server.storedBlocks[proposal.Block] = proposal.Content.Encoded
	for range 5 {
		c.Connect(server.Node, c.addNode(meshtest.NodeOptions{Power: 1}).Node, roundTrip)
	}
	honest, everyPart := c.nodes[1], bytes.Repeat([]byte{0xFF}, maxBitmapBytes)
	honest.Call(func() { honest.blocks.FetchBlock(testHeight, proposal.Block) })
	const duration, interval = 2 * time.Second, 10 * time.Millisecond
	for tick := range duration / interval {
		for _, greedy := range c.nodes[2:] {
			greedy.Call(func() {
				unknown := blockKey{testHeight, chaintest.NewBlockID(fmt.Sprint(tick, greedy))}
				for _, key := range []blockKey{unknown, {testHeight, proposal.Block}} {
					greedy.blocks.sendMessage(greedy.Mesh.GetPeers()[0], kindRequest, key, []byte{0}, everyPart)
				}
			})
		}
		c.Run(interval)
	}
	c.waitForBlock(0, proposal, honest)
	require.Less(t, float64(c.partCount*parts.PartBytes), 1.1*servedUplinkShare*uplinkRate*duration.Seconds())
	require.True(t, server.Mesh.HasUplinkDemand)
	require.LessOrEqual(t, server.loadCount, int(duration/minLoadInterval))
	require.Len(t, server.blocks.peers[2].requests, maxRequestCount)
}

func TestStopFetchingBlockThatIsNoLongerNeeded(t *testing.T) {
	for name, moveOn := range map[string]func(*Blocks){
		"round":    func(blocks *Blocks) { blocks.SetRound(1) },
		"catch-up": func(blocks *Blocks) { blocks.SetAppliedHeight(testHeight) },
	} {
		c := newCluster(t, 12, 2, 1)
		c.publishProposal(c.newProposal(chain.RulesV4, c.newTransactions(2000)))
		c.Run(roundTrip)
		c.callNodes(moveOn)
		c.Run(10 * time.Second)
		require.Empty(t, c.nodes[1].delivered, name)
	}
}

func TestBoundRetainedBatches(t *testing.T) {
	store := batchStore{batchesByTag: map[batchTag]*retainedBatch{}}
	large := slices.Repeat([][]byte{make([]byte, 1<<20/backlogDivisor)}, backlogDivisor)
	for tag := range batchTag(100) {
		store.addBatch(&retainedBatch{tag: tag, transactions: large, committedCount: backlogDivisor - 1})
	}
	require.Len(t, store.batchesByTag, maxRetainedBytes>>20-1)
	store.expireBatches(retainedHeights, time.Hour)
	store.expireBatches(1000, retentionPeriod)
	require.Len(t, store.listNameableBatches(0, time.Hour), maxRetainedBytes>>20-1)
	require.Empty(t, store.listNameableBatches(retainedHeights, retentionPeriod))
	store.expireBatches(retainedHeights+1, retentionPeriod+1)
	require.Empty(t, store.batchesByTag)
	require.Zero(t, store.byteCount)
}

func TestNameBatchesOfBacklogAfterCommittedOnesHaveExpired(t *testing.T) {
	c := newCluster(t, 15, 3, 2)
	transactions := c.newTransactions(2000)
	deliverBatches(transactions, c.nodes...)
	first := c.newProposal(chain.RulesV4, transactions[:1000])
	c.publishProposal(first)
	c.waitForBlock(time.Second, first, c.nodes[1:]...)
	c.state.LastBlockID = first.Block
	c.setHeight(testHeight, c.nodes...)

	c.Run(2 * retentionPeriod)
	c.setHeight(testHeight+2*retainedHeights, c.nodes...)
	require.Len(t, c.nodes[1].blocks.batches.queue, 20)
	late := c.moveProposal(c.newProposal(chain.RulesV4, transactions[1000:]), testHeight+2*retainedHeights+1, 0)
	c.publishProposal(late)
	c.waitForBlock(time.Second, late, c.nodes[1:]...)
	require.Zero(t, c.partCount)

	c.Run(backlogFactor * retentionPeriod)
	c.setHeight(testHeight+backlogFactor*retainedHeights, c.nodes...)
	require.Empty(t, c.nodes[1].blocks.batches.queue)
}

func TestRequestEachPartOnceBehindLongQueue(t *testing.T) {
	const queueDelay = time.Second
	c := newCluster(t, 13, 13, 12)
	proposal, fetcher := c.newProposal(chain.RulesV4, c.newTransactions(2500)), c.nodes[0]
	for _, holder := range c.nodes[1:] {
		holder.Call(func() { holder.blocks.holdContent(proposal) })
	}
	fetcher.Call(func() { fetcher.blocks.FetchBlock(testHeight, proposal.Block) })
	for range 10 {
		fetcher.SetSilent(true)
		c.Run(queueDelay)
		fetcher.SetSilent(false)
	}
	c.waitForBlock(0, proposal, fetcher)
	require.LessOrEqual(t, c.partCount, countParts(proposal)+firstRequestSize)
}

func TestFetchBesideLateBatchesOnlyIfTheyTrickle(t *testing.T) {
	for name, test := range map[string]struct {
		lateCount      int
		load           float64
		pause, spacing time.Duration
		expectsFetch   bool
	}{
		"lagging lanes":  {lateCount: 3000, spacing: 20 * time.Millisecond},
		"saturated node": {lateCount: 3000, load: 1, pause: 400 * time.Millisecond, spacing: 10 * time.Millisecond},
		"restarted node": {lateCount: 3000, pause: 400 * time.Millisecond, expectsFetch: true},
		"trickling lane": {lateCount: 500, spacing: 120 * time.Millisecond, expectsFetch: true},
	} {
		c := newCluster(t, 14, 2, 1)
		transactions, late := c.newTransactions(4000), c.nodes[1]
		late.Mesh.Self.Load = test.load
		deliverBatches(transactions, c.nodes[0])
		deliverBatches(transactions[test.lateCount:], late)
		proposal := c.newProposal(chain.RulesV4, transactions)
		c.publishProposal(proposal)
		c.Run(test.pause)
		for chunk := range slices.Chunk(transactions[:test.lateCount], 50) {
			c.Run(test.spacing)
			deliverBatches(chunk, late)
		}
		c.waitForBlock(roundTrip, proposal, late)
		require.Equal(t, test.expectsFetch, c.partCount > 0, name)
	}
}

// A block that puts a transaction before its predecessor leaves it in the pool.
func TestNameTransactionsThatACommittedBlockHasSkipped(t *testing.T) {
	c := newCluster(t, 15, 3, 2)
	transactions := c.newTransactions(1000)
	deliverBatches(transactions, c.nodes...)
	first := c.newProposal(chain.RulesV4, transactions)
	c.publishProposal(first)
	c.waitForBlock(time.Second, first, c.nodes[1:]...)
	c.state.LastBlockID = first.Block
	c.setHeight(testHeight, c.nodes...)

	second := c.moveProposal(c.newProposal(chain.RulesV4, transactions[1:]), testHeight+1, 0)
	c.publishProposal(second)
	c.waitForBlock(time.Second, second, c.nodes[1:]...)
	require.Zero(t, c.partCount)
}
