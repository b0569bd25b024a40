package recipe

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestRefuseMalformedRecipe(t *testing.T) {
	encodeHeader := func(kind segmentKind, byteCount int, fields ...int) []byte {
		var e encoder
		e.appendHeader(kind, byteCount, fields...)
		return e.recipe
	}
	for expected, encoded := range map[string][]byte{
		"no segment":              nil,
		"segment 0 is empty":      encodeHeader(segmentOmitted, 0),
		"literal has 1 bytes":     encodeHeader(segmentLiteral, 2, 0),
		"batch number is 1":       encodeHeader(segmentRun, 2, 1, 0, 1),
		"transaction count is 2":  encodeHeader(segmentRun, 2, 0, 0, 2),
		"batch tag has 0 bytes":   encodeHeader(segmentRun, 2, 0, 0, 1),
		"two segments":            slices.Repeat(encodeHeader(segmentSignatures, 64, 1, 1), 2),
		"segment header is 5, li": append(encodeHeader(segmentOmitted, chain.MaxBlockBytesLimit), 5),
	} {
		_, _, err := decodeRecipe(encoded)
		require.ErrorContains(t, err, expected)
	}
}

// The input serves as a signed recipe, and as the body of each message during the fetch that follows.
func FuzzDeliverOnlyTheProposedBlock(f *testing.F) {
	newProposal := func(t testing.TB) (*cluster, Proposal) {
		c := newCluster(t, 1, 3, 2)
		transactions := c.newTransactions(100)
		deliverBatches(transactions, c.nodes...)
		return c, c.newProposal(chain.RulesV4, transactions)
	}
	c, proposal := newProposal(f)
	f.Add(encodeRecipe(proposal.Content, c.nodes[0].blocks.batches.queue, c.Now()))
	f.Add([]byte(proposal.Content.Manifest))
	f.Add([]byte{0xFF, 0xFF, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		c, proposal := newProposal(t)
		liar, victim := c.nodes[1], c.nodes[2]
		c.nodes[0].blocks.Hooks.EditRecipe = func([]byte) []byte { return input[:min(len(input), MaxRecipeBytes)] }
		c.publishProposal(proposal)
		for range 10 {
			c.Run(roundTrip / 2)
			liar.Call(func() {
				if peer := liar.Mesh.FindPeer(victim.ID); peer != nil {
					kind := byte(c.Random.IntN(int(kindPart) + 1))
					liar.blocks.sendMessage(peer, kind, blockKey{testHeight, proposal.Block}, input)
				}
			})
		}
		c.waitForBlock(2*time.Second, proposal, victim)
	})
}

func BenchmarkBlockOfTenThousandTransfers(b *testing.B) {
	c := newCluster(b, 1, 1, 0)
	transactions := c.newTransactions(60_000)
	deliverBatches(transactions, c.nodes...)
	content, batches := c.newProposal(chain.RulesV4, transactions[50_000:]).Content, &c.nodes[0].blocks.batches
	encoded := encodeRecipe(content, batches.queue, c.Now())
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeRecipe(content, batches.queue, c.Now())
		}
	})
	var built assembly
	b.Run("assemble", func(b *testing.B) {
		for b.Loop() {
			segments, blockBytes, _ := decodeRecipe(encoded)
			built.setRecipe(segments, blockBytes)
			built.resolveSegments(batches, func() *chain.VoteGroup { return c.commit })
		}
	})
	b.Run("transaction hashes", func(b *testing.B) {
		for b.Loop() {
			(&Block{Encoded: built.buffer, runs: built.runs}).HashTransactions(content.Block.Transactions)
		}
	})
}
