package signerbench

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// burstPause lets every process go idle, as it does between the votes of a real chain.
	burstPause       = 20 * time.Millisecond
	warmupBurstCount = 10
	stalledSyncTime  = time.Hour
)

// answer is the end of one request.
type answer struct {
	validator *validator
	signed    chain.SignedMessage
	requested chain.Message
	latency   time.Duration
	err       error
}

// newVote returns the sequence of votes that a key signs on a healthy chain.
func newVote(number int) chain.Message {
	height := int64(number/2 + 1)
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(height)))
	return chain.Message{
		Position: chain.Position{Height: height, Step: chain.StepPrevote + chain.Step(number%2)},
		Block:    chain.BlockID{Hash: hash, PartsHash: hash, PartCount: 1, Time: height},
	}
}

func requestVote(validator *validator, source node, message chain.Message, started time.Time) answer {
	signed, err := source.signVote(message)
	return answer{validator, signed, message, time.Since(started), err}
}

// burst is one vote that every node requests at the same instant.
type burst struct {
	message chain.Message
	started time.Time
	answers chan answer
}

// startNodes gives each node a goroutine. A node that is still waiting skips to the latest burst, as a real
// one would catch up.
func (d *deployment) startNodes() (queues []chan burst) {
	startNode := func(handle func(burst)) {
		queue := make(chan burst, 1)
		queues = append(queues, queue)
		d.addCleanup(func() { close(queue) })
		go func() {
			for next := range queue {
				handle(next)
			}
		}()
	}
	for index := range d.validators {
		validator := &d.validators[index]
		for _, source := range validator.nodes {
			d.requestCount++
			startNode(func(next burst) { next.answers <- requestVote(validator, source, next.message, next.started) })
		}
	}
	if d.chain != nil {
		for _, node := range d.chain.sharedNodes {
			d.requestCount += len(d.validators)
			startNode(node.requestVotes)
		}
	}
	return queues
}

// runBurst returns one answer per request or, if the nodes are active and passive, the best of each key.
func (d *deployment) runBurst(queues []chan burst, number int, pause time.Duration) []answer {
	vote := newVote(number)
	if d.chain != nil {
		vote = d.chain.prepareVote(vote.Step)
	}
	time.Sleep(pause)
	next := burst{vote, time.Now(), make(chan answer, d.requestCount)}
	for _, queue := range queues {
		select {
		case <-queue:
		default:
		}
		queue <- next
	}
	expectedCount, timeout := d.requestCount, time.After(requestTimeout+time.Second)
	if d.isActivePassive {
		expectedCount = len(d.validators)
	}
	answers, failureCounts, isServed := make([]answer, 0, expectedCount), map[*validator]int{}, map[*validator]bool{}
	for len(answers) < expectedCount {
		select {
		case <-timeout:
			return append(answers, slices.Repeat([]answer{{err: errUnanswered}}, expectedCount-len(answers))...)
		case received := <-next.answers:
			if d.isActivePassive {
				if received.err != nil {
					failureCounts[received.validator]++
				}
				if isServed[received.validator] ||
					received.err != nil && failureCounts[received.validator] < len(received.validator.nodes) {
					continue
				}
				isServed[received.validator] = true
			}
			answers = append(answers, received)
		}
	}
	return answers
}

// warmUp returns the number of the next vote, once several bursts in a row have been signed in full.
func (d *deployment) warmUp(ctx context.Context, queues []chan burst) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	number := 0
	for successCount := 0; successCount < warmupBurstCount; number++ {
		successCount++
		for _, answer := range d.runBurst(queues, number, burstPause) {
			if answer.err != nil && ctx.Err() != nil {
				return 0, fmt.Errorf("signer does not sign: %w", answer.err)
			} else if answer.err != nil {
				successCount = 0
			}
		}
	}
	return number, nil
}

// measureBursts runs bursts for the duration. With a fault they follow each other at once, and the
// fault begins after a third of the time.
func (d *deployment) measureBursts(
	ctx context.Context, setup Setup, queues []chan burst, number int,
) (answers []answer, burstCount int) {
	duration, pause := d.options.Duration, burstPause
	if setup.Fault != "" {
		pause = 0
		defer time.AfterFunc(duration/3, func() { d.injectFault(setup) }).Stop()
	}
	for started := time.Now(); time.Since(started) < duration && ctx.Err() == nil; burstCount++ {
		answers = append(answers, d.runBurst(queues, number+burstCount, pause)...)
	}
	return answers, burstCount
}

func (d *deployment) injectFault(setup Setup) {
	switch setup.Fault {
	case FaultKill:
		d.processes[setup.FaultIndex].Stop()
	case FaultFreeze:
		d.processes[setup.FaultIndex].Pause()
	case FaultStallDisk:
		d.table.GetProcess(setup.FaultIndex).FlushTime.Store(int64(stalledSyncTime))
	}
}

// measureSaturation lets each key request its next vote as soon as it has the last.
func (d *deployment) measureSaturation(ctx context.Context, firstNumber int) []answer {
	getVote := newVote
	if d.chain != nil {
		getVote = d.chain.prepareSaturation()
	}
	ctx, cancel := context.WithTimeout(ctx, d.options.Duration)
	defer cancel()
	var isOver atomic.Bool
	context.AfterFunc(ctx, func() { isOver.Store(true) })
	answers := make([][]answer, len(d.validators))
	var keys sync.WaitGroup
	for index := range answers {
		keys.Go(func() {
			validator := &d.validators[index]
			for number := firstNumber; !isOver.Load(); number++ {
				answers[index] = append(answers[index],
					requestVote(validator, validator.nodes[0], getVote(number), time.Now()))
			}
		})
	}
	keys.Wait()
	return slices.Concat(answers...)
}

// verifyAnswers checks that each signature is valid, and is for the requested vote. A stock node chooses the timestamp.
func verifyAnswers(answers []answer) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(answers, 512) {
		group.Go(func() error {
			var checks []chain.SignatureCheck
			for _, answer := range chunk {
				if answer.err == nil {
					answer.requested.Block.Time = answer.signed.Block.Time
					checks = append(checks, chain.SignatureCheck{
						Key:       answer.validator.publicKey,
						SignBytes: answer.requested.SignBytes(answer.validator.chainID),
						Signature: answer.signed.Signature,
					})
				}
			}
			if valid, _ := chain.VerifyBatch(checks); !valid {
				return errors.New("the signer returned a signature that is invalid for the requested vote")
			}
			return nil
		})
	}
	return group.Wait()
}
