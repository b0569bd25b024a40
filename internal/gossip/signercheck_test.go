package gossip

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

type fakeSigner struct {
	isSilent   atomic.Bool
	answerTime atomic.Int64
}

func (s *fakeSigner) GetAnswerAge() time.Duration {
	return readFakeBootClock() - time.Duration(s.answerTime.Load())
}

func (s *fakeSigner) RequestAnswers() {
	if now := readFakeBootClock(); !s.isSilent.Load() {
		s.answerTime.Store(int64(now))
	}
}

func TestCanVoteNeedsSignerAnswerAfterChallenge(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := &testNetwork{Chain: chaintest.NewChain(1, 1), t: t}
		hosts := p2ptest.NewHosts(t, 2, new(p2ptest.MemoryNetwork).Install, func(index int, options *p2p.Options) {
			p2ptest.Endorse(options, network.Keys[network.State.Validators.At(index).PublicKey])
		})
		var signers [2]fakeSigner
		for index, host := range hosts {
			recorder := newRecorder()
			options := recorder.newOptions()
			options.Signer = &signers[index]
			node := testNode{newOnFakeClock(host, options), recorder}
			node.SetState(network.State, nil)
			node.SetOwnStatement(Statement{CanVote: true})
			node.SetStatementDemand(true)
			p2ptest.RunInBackground(t, node.Run)
			network.nodes = append(network.nodes, node)
		}
		p2ptest.Start(t, hosts...)
		for _, isSilent := range []bool{false, true, false} {
			signers[1].isSilent.Store(isSilent)
			changeTime := readFakeBootClock()
			var hasFalseStatement atomic.Bool
			network.waitUntil([]int{0, 1}, "a statement after the change", func(_ int, node testNode) bool {
				statement := node.latestStatements[hosts[1].GetValidator()]
				if isSilent && statement.SignedAfter > changeTime && statement.CanVote {
					hasFalseStatement.Store(hosts[1].GetOverloadDelay() == 0)
					return hasFalseStatement.Load()
				}
				return statement.SignedAfter > changeTime && statement.CanVote != isSilent
			})
			require.False(t, hasFalseStatement.Load(), "a statement from the signer's outage has CanVote")
		}
	})
}
