package signerbench

import (
	"slices"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// validatorCount gives the size of the commits and polkas that replicas verify.
	validatorCount = 200
	// saturationRound is more than saturating keys can reach.
	saturationRound = 1 << 30
)

// benchChain produces the proofs that a Haltsafe signer needs for each vote.
type benchChain struct {
	chain       *prooftest.Chain
	uploaders   []*nativeNode
	sharedNodes []*sharedNode
	// justification is that of the latest burst. Nodes read it concurrently.
	justification atomic.Pointer[justification]
}

type justification struct {
	view         protocol.View
	certificates []protocol.Certificate
	polka        *chain.VoteGroup
}

func newBenchChain() *benchChain {
	genesis := chaintest.NewChain(slices.Repeat([]int64{1}, validatorCount)...)
	genesis.Genesis.ChainID = chainID
	return &benchChain{chain: prooftest.NewChain(genesis)}
}

// prepareVote returns the next vote of a healthy chain. Before a prevote it starts a height, whose proof the uploaders
// send ahead.
func (c *benchChain) prepareVote(step chain.Step) chain.Message {
	if step == chain.StepPrevote {
		c.chain.CommitBlock(nil)
		encoded := proofenc.EncodeHeight(c.chain.GetView(), false)
		for _, node := range c.uploaders {
			node.uploadHeight(encoded, node.holders[:]...)
		}
		for _, node := range c.sharedNodes {
			node.SetView(c.chain.GetView())
		}
	}
	_, block := c.chain.ProposeBlock()
	next := &justification{view: c.chain.GetView()}
	if step == chain.StepPrecommit {
		next.polka = c.chain.State.Validators.TrimToQuorum(c.chain.SignVotes(0, chain.StepPrevote, block))
		next.certificates = []protocol.Certificate{proofenc.EncodeQuorum(next.polka)}
	}
	c.justification.Store(next)
	return chain.Message{Position: chain.Position{Height: c.chain.GetHeight(), Step: step}, Block: block}
}

// prepareSaturation returns a sequence of votes through which each key can run at its own pace. They are rounds of
// one height, which one certificate opens, because a replica signs only at the two latest heights.
func (c *benchChain) prepareSaturation() func(number int) chain.Message {
	vote := c.prepareVote(chain.StepPrevote)
	c.justification.Store(&justification{
		view: c.chain.GetView(), certificates: []protocol.Certificate{c.chain.OpenRound(saturationRound)},
	})
	return func(number int) chain.Message {
		position := chain.Position{Height: vote.Height, Round: int32(number), Step: chain.StepPrevote}
		return chain.Message{Position: position, Block: vote.Block}
	}
}
