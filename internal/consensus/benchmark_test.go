package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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

// BenchmarkManyKeys runs a height on a node that holds every key. The results of each step arrive in 16 events.
func BenchmarkManyKeys(b *testing.B) {
	const eventCount = 16
	for _, keyCount := range []int{60, 600, 2000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			validators := chaintest.NewChain(slices.Repeat([]int64{1}, keyCount)...).State.Validators
			machine := NewMachine(Config{Timeouts: timeouts})
			var keys SetKeys
			var records SignerRecords
			for index := range keyCount {
				keys.Keys = append(keys.Keys, validators.At(index).PublicKey)
				records.Records = append(records.Records, KeyRecord{Key: keys.Keys[index]})
			}
			machine.Handle(0, keys)
			machine.Handle(0, records)
			b.ReportAllocs()
			for height := int64(1); b.Loop(); height++ {
				proposal := chain.Message{
					Position: chain.Position{Height: height, Step: chain.StepProposal}, Block: blockX, POLRound: noRound,
				}
				events := []Event{
					StartHeight{Height: height, Validators: validators}, Proposal{Proposal: chain.SignedMessage{Message: proposal}},
					BlockValidated{Height: height, Block: blockX, Valid: true, Timely: true},
					BlockStored{Height: height, Block: blockX},
				}
				for offset := 0; offset < len(events); offset++ {
					for results := range slices.Chunk(signAll(machine.Handle(0, events[offset])), keyCount/eventCount) {
						events = append(events, SignResults{Results: results})
					}
				}
				if machine.height.decision == nil {
					b.Fatal("no decision after all results")
				}
			}
		})
	}
}

// signAll answers each request of effects with an empty signature.
func signAll(effects []Effect) (results []KeyResult) {
	for _, effect := range effects {
		sign, _ := effect.(Sign)
		results = slices.Grow(results, len(sign.Requests))
		for _, request := range sign.Requests {
			results = append(results, KeyResult{Key: request.Key, SignResult: protocol.SignResult{
				Requested: request.Message, Outcome: protocol.OutcomeSigned, Signed: chain.SignedMessage{Message: request.Message},
			}})
		}
	}
	return results
}
