//go:build virtualtime

package meshbench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/virtualnet"
)

const (
	// The nodes connect for warmUpDuration before time 0, and run without load for drainDuration after the end.
	warmUpDuration = 15 * time.Second
	drainDuration  = 5 * time.Second
	windowDuration = 5 * time.Second
	// tickInterval is the resolution of the load and of the timeline.
	tickInterval = 10 * time.Millisecond
	seedCount    = 8
	// weightScale keeps the weights of a validator's nodes whole.
	weightScale = 2
)

// Options configure a run.
type Options struct {
	Scenario *scenario.Scenario
	Hardware virtualnet.Hardware
	// Censors selects the nodes that drop every submission to their lanes.
	Censors  []string
	Progress io.Writer
}

// bench drives the clients, the chain and the timeline from one goroutine, which is not charged.
type bench struct {
	Options
	network *virtualnet.Network
	members []*member
	ledger  ledger

	random  *rand.Rand
	sampler *load.Sampler
	// origins holds the node to which each account submits, or nil.
	origins []*member
	nonces  []uint64
	// offerCredit carries a fraction of a transaction over to the next tick.
	offerCredit  float64
	offeredCount int
}

// Run executes the scenario, unless ctx ends first.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	runErr := virtualnet.Run(options.Scenario, options.Hardware, func(network *virtualnet.Network) {
		traffic, seed := &options.Scenario.Transactions, options.Scenario.Seed
		b := &bench{
			Options: options, network: network, random: rand.New(rand.NewPCG(uint64(seed), 1)),
			sampler: load.NewSampler(traffic, seed), origins: make([]*member, traffic.Accounts),
			nonces: make([]uint64, traffic.Accounts), ledger: ledger{counters: map[string]float64{}},
		}
		report, err = b.runScenario(ctx)
	})
	return report, cmp.Or(runErr, err)
}

func (b *bench) createMembers() error {
	nodes := b.network.Layout.Filter(func(process *layout.Process) bool { return process.IsNode() && !process.IsClone() })
	nodeCounts, powers := map[int]int64{}, b.Scenario.ListPowers()
	validators := make([]chain.Validator, len(powers))
	for _, process := range nodes {
		node := &member{Process: process, ledger: &b.ledger, network: b.network, options: p2p.Options{
			Config: p2p.DefaultConfig(), ChainID: b.Scenario.Name,
			Key: p2p.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, b.Scenario.Seed, process.Name))),
		}}
		node.options.Listen = process.Address
		publicKey, privateKey := chaintest.NewKey(fmt.Sprint(b.Scenario.Seed, process.Validator))
		p2ptest.Endorse(&node.options, privateKey)
		validators[process.Validator-1] = chain.Validator{PublicKey: publicKey, Power: powers[process.Validator-1]}
		b.members = append(b.members, node)
		nodeCounts[process.Validator]++
	}
	var seeds []string
	for _, index := range b.random.Perm(len(nodes))[:min(len(nodes), seedCount)] {
		seeds = append(seeds, p2p.FormatAddress(b.members[index].options.Key.ID(), nodes[index].Address))
	}
	set, setErr := chain.NewValidatorSet(validators)
	for _, node := range b.members {
		node.options.Seeds, node.options.Validators = seeds, set
		node.weight = weightScale * powers[node.Validator-1] / nodeCounts[node.Validator]
		b.ledger.totalWeight += node.weight
	}
	censors, err := b.selectMembers(b.Censors)
	for _, node := range censors {
		node.isCensoring = true
	}
	return cmp.Or(setErr, err)
}

func (b *bench) runScenario(ctx context.Context) (*Report, error) {
	duration, expectedCount := b.Scenario.Duration.Duration(), 0.0
	for offset := time.Duration(0); offset < duration; offset += tickInterval {
		expectedCount += b.sampler.GetRate(offset) * tickInterval.Seconds()
	}
	b.ledger.startedAt, b.ledger.records = time.Now(), make([]record, 2+int(expectedCount))
	if err := b.createMembers(); err != nil {
		return nil, err
	}
	steps, err := b.planSteps()
	if err != nil {
		return nil, err
	}
	for _, node := range b.members {
		node.startRun()
	}
	report, meter := &Report{}, usageMeter{}
	for offset := -warmUpDuration; offset < duration+drainDuration; offset += tickInterval {
		time.Sleep(warmUpDuration + offset - b.ledger.getTime())
		if offset%windowDuration == 0 && offset >= 0 && offset < duration+windowDuration {
			if usage := meter.measureWindow(b.members); offset > 0 {
				report.Windows = append(report.Windows, Window{End: offset.Seconds(), Usage: usage})
				_, _ = fmt.Fprintf(b.Progress, "%4.0f s  median %v\n        busiest %v\n        trees %v\n", offset.Seconds(),
					usage.Median, usage.Busiest, usage.TreeRates)
			}
		}
		for ; len(steps) > 0 && steps[0].offset <= offset && err == nil; steps = steps[1:] {
			err = steps[0].apply()
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if offset%blockInterval == 0 {
			b.commitBlock()
		}
		if offset >= 0 && offset < duration {
			b.offerLoad(offset)
		}
	}
	b.analyzeRecords(report)
	return report, nil
}

// commitBlock tells the running nodes that have an uncut link to a leader: a node with such links to a quorum. The
// chain halts without one.
func (b *bench) commitBlock() {
	isLinked := func(first, second *member) bool {
		isCut, _ := b.network.Table.GetLinkState(first.Index, second.Index)
		return !isCut && first.stopCount == 0 && second.stopCount == 0
	}
	leaders := slices.DeleteFunc(slices.Clone(b.members), func(node *member) bool {
		var weight int64
		for _, other := range b.members {
			if isLinked(other, node) {
				weight += other.weight
			}
		}
		return !b.ledger.hasQuorum(weight)
	})
	if len(leaders) == 0 {
		return
	}
	height, block := b.ledger.commitBlock()
	for _, node := range b.members {
		if node.stopCount == 0 {
			node.missedItems = append(node.missedItems, block...)
		}
		items := node.missedItems
		if slices.ContainsFunc(leaders, func(leader *member) bool { return isLinked(leader, node) }) {
			node.postEvent(func(current *pool) { current.applyBlock(height, items) })
			node.missedItems = nil
		}
	}
}

// offerLoad is an open loop: a client sends each transaction once, and waits for no answer.
func (b *bench) offerLoad(offset time.Duration) {
	offers := map[*member][][]byte{}
	for b.offerCredit += b.sampler.GetRate(offset) * tickInterval.Seconds(); b.offerCredit >= 1; b.offerCredit-- {
		b.offeredCount++
		b.ledger.records[b.offeredCount].offeredAt = b.ledger.getTime()
		sender := b.sampler.DrawAccount()
		origin := b.selectOrigin(sender)
		offers[origin] = append(offers[origin], b.encodeTransaction(b.offeredCount, sender))
	}
	for origin, transactions := range offers {
		origin.postEvent(func(current *pool) { current.offerTransactions(transactions) })
	}
}

// selectOrigin keeps an account at one random node, until that node stops.
func (b *bench) selectOrigin(account int) *member {
	for range b.members {
		if origin := b.origins[account]; origin != nil && origin.stopCount == 0 {
			break
		}
		b.origins[account] = b.members[b.random.IntN(len(b.members))]
	}
	return b.origins[account]
}
