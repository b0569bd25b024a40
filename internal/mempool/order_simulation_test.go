package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// orderSimulation has one origin, nodes[0], which accepts "0", "1" and so on. Any node may hold, adopt or propose them.
type orderSimulation struct {
	random                        *rand.Rand
	nodes                         []*Mempool
	blocks                        testBlocks
	messages                      []simulatedMessage
	acceptedCount, committedCount int
}

type simulatedMessage struct {
	excerpts   []stream.Excerpt
	nextHeight int64
}

func listLocalExcerpts(node *Mempool) []stream.Excerpt {
	return node.listExcerpts(slices.DeleteFunc(slices.Clone(node.entries), func(pending *entry) bool {
		return !pending.isLocal || pending.isRemoved
	}))
}

func (s *orderSimulation) acceptTransaction(t *testing.T, _ *Mempool) {
	if origin := s.nodes[0]; origin.backups.getOrigin(orphanOrigin).bytes == 0 {
		results := origin.admitTransactions(t.Context(), toBytes(fmt.Sprint(s.acceptedCount)), sourceClient, origin.height)
		require.True(t, results[0].IsPending())
		if s.acceptedCount++; s.random.IntN(2) == 0 {
			origin.origin.Seal(origin.height)
		}
	}
}

func (s *orderSimulation) sendMessages(_ *testing.T, node *Mempool) {
	excerpts := listLocalExcerpts(node)
	if s.random.IntN(3) == 0 {
		proposers := []chain.Address{{byte(s.random.Uint32())}}
		excerpts = node.assignTransit(proposers, proposers)[proposers[0]]
	}
	for part := range slices.Chunk(excerpts, 1+s.random.IntN(4)) {
		if len(s.messages) < 40 {
			s.messages = append(s.messages, simulatedMessage{part, node.height + 1})
		}
	}
}

// deliverMessage takes any message, and may leave a duplicate.
func (s *orderSimulation) deliverMessage(_ *testing.T, node *Mempool) {
	if len(s.messages) == 0 {
		return
	}
	index := s.random.IntN(len(s.messages))
	if message := s.messages[index]; s.random.IntN(6) == 0 {
		node.addTransitBatch(message.excerpts, 1, message.nextHeight)
	} else {
		node.addReceived(node.filterExcerptReplays(message.excerpts, message.nextHeight), message.nextHeight)
	}
	if s.random.IntN(3) > 0 {
		s.messages = slices.Delete(s.messages, index, index+1)
	}
}

func (s *orderSimulation) checkPartOfInbox(t *testing.T, node *Mempool) {
	taken, height, _ := node.takeReceived(s.random.IntN(200))
	node.admitReceived(t.Context(), taken, height)
}

// proposeBlock requires that node offers the oldest uncommitted transactions, in order. The round may fail.
func (s *orderSimulation) proposeBlock(t *testing.T, node *Mempool) {
	if node.height < s.blocks.GetHeight() {
		return
	}
	require.NoError(t, node.lockAfterRecheck(t.Context()))
	node.checkMutex.Unlock()
	var texts []string
	for index, transaction := range node.Reap(1 << 20) {
		require.Equal(t, fmt.Sprint(s.committedCount+index), string(transaction))
		texts = append(texts, string(transaction))
	}
	texts = texts[:min(len(texts), s.random.IntN(2)*s.random.IntN(9))]
	for _, observer := range s.nodes {
		observer.ObserveProposal(chain.Address{}, toBytes(texts...))
	}
	if s.random.IntN(4) > 0 {
		s.committedCount += len(s.blocks.AddBlock(int(node.height)+1, texts...))
	}
}

func (s *orderSimulation) applyBlocks(t *testing.T, node *Mempool) {
	if s.random.IntN(36) == 0 {
		node.SkipTo(newState(s.blocks.GetHeight()))
	}
	for node.height < s.blocks.GetHeight() {
		block, _, err := s.blocks.LoadBlock(node.height + 1)
		require.NoError(t, err)
		node.Update(newState(node.height+1), block.Transactions)
		node.maxBlockBytes = 12 + s.random.IntN(2000) // The inbox must overflow at times.
	}
}

func (s *orderSimulation) adoptBackups(t *testing.T, node *Mempool) {
	if origin := s.nodes[0]; node != origin && s.random.IntN(24) == 0 {
		pending := joinTransactions(listLocalExcerpts(origin))
		node.storeBackups(p2p.ID{1}, pending[:s.random.IntN(len(pending)+1)], origin.height+1)
		node.markOrphaned(p2p.ID{1})
	} else {
		node.adoptOrphans(t.Context())
	}
}

func TestRandomSchedulesKeepTheOrderOfTheOrigin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &orderSimulation{random: rand.New(rand.NewPCG(seed, 0))}
			for index := range 3 {
				s.nodes = append(s.nodes, newIdleMempool(t, &plainApplication{}))
				s.nodes[index].options.Blocks = &s.blocks
			}
			steps := []func(*testing.T, *Mempool){
				s.acceptTransaction, s.sendMessages, s.deliverMessage, s.deliverMessage, s.deliverMessage,
				s.checkPartOfInbox, s.proposeBlock, s.applyBlocks, s.adoptBackups,
			}
			for range 3000 {
				steps[s.random.IntN(len(steps))](t, s.nodes[s.random.IntN(len(s.nodes))])
			}
			require.Positive(t, s.committedCount)
		})
	}
}
