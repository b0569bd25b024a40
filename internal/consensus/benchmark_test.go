package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// BenchmarkHeight counts every prevote and precommit of a height, in 16 groups each.
func BenchmarkHeight(b *testing.B) {
	const groupCount = 16
	for _, validatorCount := range []int{200, 1000} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			validators := chaintest.NewChain(slices.Repeat([]int64{1}, validatorCount)...).State.Validators
			events := []Event{StartHeight{Height: 1, Validators: validators, BlockInterval: time.Second}}
			for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
				for offset := range groupCount {
					group := &chain.VoteGroup{Message: chain.Message{Position: chain.Position{Height: 1, Step: step}, Block: blockX}}
					for index := offset; index < validatorCount; index += groupCount {
						group.Add(index, chain.Signature{})
					}
					events = append(events, Votes{Group: group})
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				machine := NewMachine(Config{Timeouts: timeouts})
				for _, event := range events {
					machine.Handle(0, event)
				}
				if machine.height.decision == nil {
					b.Fatal("no decision after all precommits")
				}
			}
		})
	}
}
