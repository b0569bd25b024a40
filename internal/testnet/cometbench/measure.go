package cometbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

// Result has the figures that a scenario report has under the same names.
type Result struct {
	Duration              float64          `json:"duration_s"`
	BlockCount            int              `json:"blocks"`
	BlocksPerSecond       float64          `json:"blocks_per_s"`
	TransactionsPerSecond float64          `json:"tx_per_s"`
	RefusedCount          int64            `json:"tx_refused"`
	Resume                []checker.Resume `json:"resume_s"`
	CPUPerNodeBlock       float64          `json:"cpu_s_per_node_block"`
	PeakNodeMiB           float64          `json:"peak_rss_mib"`
}

// measurement is a started network and the work for it.
type measurement struct {
	options Options
	plan    timeline
	nodes   []node
	traffic scenario.Transactions
	random  *rand.Rand
}

func (m measurement) run(ctx context.Context, abort func(error)) (result Result, err error) {
	unaffected := m.plan.listUnaffectedNodes(m.nodes)
	if len(unaffected) == 0 {
		return result, errors.New("the scenario kills every validator, expected one that can receive the load")
	}
	first, err := unaffected[0].client.ABCIInfo(ctx)
	if err != nil {
		return result, err
	}
	commits, startUsage := &commitLog{start: time.Now(), firstHeight: first.Response.LastBlockHeight}, sumUsage(m.nodes)
	runContext, cancel := context.WithTimeout(ctx, m.plan.duration)
	defer cancel()
	var tasks sync.WaitGroup
	tasks.Go(func() { commits.followNodes(runContext, unaffected) })
	tasks.Go(func() { m.plan.applyOutages(runContext, m.nodes, abort) })
	result.RefusedCount = sendLoad(runContext, unaffected, m.traffic, m.random, func() int {
		if m.options.TransactionsPerBlock == 0 {
			return math.MaxInt
		}
		// The block being decided and the next one are both supplied.
		return (commits.countBlocks() + 2) * m.options.TransactionsPerBlock
	})
	usage := sumUsage(m.nodes)
	tasks.Wait()
	result.Duration, result.BlockCount = m.plan.duration.Seconds(), commits.countBlocks()
	if result.BlockCount == 0 {
		return result, fmt.Errorf("CometBFT committed no block in %.0f s", result.Duration)
	}
	for offset := range int64(result.BlockCount) {
		height := commits.firstHeight + 1 + offset
		blocks, err := commits.leader.client.BlockchainInfo(ctx, height, height)
		if err != nil {
			return result, err
		}
		result.TransactionsPerSecond += float64(blocks.BlockMetas[0].NumTxs) / result.Duration
	}
	for _, haltEnd := range m.plan.haltEnds {
		result.Resume = append(result.Resume, commits.measureResume(haltEnd))
	}
	result.BlocksPerSecond, result.PeakNodeMiB = float64(result.BlockCount)/result.Duration,
		float64(usage.PeakBytes)/(1<<20)
	result.CPUPerNodeBlock = (usage.CPU - startUsage.CPU).Seconds() / float64(result.BlockCount) / float64(len(m.nodes))
	return result, nil
}

// sumUsage returns the total CPU time and the largest resident set.
func sumUsage(nodes []node) (total supervisor.Usage) {
	for _, node := range nodes {
		usage := node.process.GetUsage()
		total.CPU, total.PeakBytes = total.CPU+usage.CPU, max(total.PeakBytes, usage.PeakBytes)
	}
	return total
}
