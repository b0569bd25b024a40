// Package cometbench runs an unmodified CometBFT binary on a scenario's validators and transaction
// rate, for a comparison side by side. CometBFT does less work than a Haltsafe network: its kvstore
// application checks no signatures, its keys are files in the node, and it has no standby nodes.
package cometbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	cmthttp "github.com/cometbft/cometbft/rpc/client/http"

	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	startTimeout = 3 * time.Minute
	startHeight  = 3
)

// Result has the figures that a scenario report has under the same names.
type Result struct {
	BlockCount            int64   `json:"blocks"`
	BlocksPerSecond       float64 `json:"blocks_per_s"`
	TransactionsPerSecond float64 `json:"tx_per_s"`
	RefusedCount          int64   `json:"tx_refused"`
	CPUPerNodeBlock       float64 `json:"cpu_s_per_node_block"`
	PeakNodeMiB           float64 `json:"peak_rss_mib"`
}

// Run measures executable for the duration of a scenario that has no faults and no emulation.
func Run(ctx context.Context, executable string, workload *scenario.Scenario) (result Result, err error) {
	if len(workload.Timeline) > 0 || workload.Network != nil || workload.Disk != nil {
		return result, fmt.Errorf("scenario %q has a timeline, a network model or a disk model, which cannot be applied to CometBFT", workload.Name)
	}
	directory, err := os.MkdirTemp("", "haltsafe-cometbft-")
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	subnet, err := link.ReserveSubnet()
	if err != nil {
		return result, err
	}
	defer subnet.Close()
	random := rand.New(rand.NewPCG(uint64(workload.Seed), 0))
	homes, err := writeHomes(directory, workload.ListPowers(), subnet, random)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	processes, clients := make([]*supervisor.Process, len(homes)), make([]*cmthttp.HTTP, len(homes))
	for index, home := range homes {
		logPath := filepath.Join(home.directory, "log")
		processes[index] = supervisor.NewProcess(supervisor.Command{
			Executable: executable, Arguments: []string{"start", "--home", home.directory}, Environment: []string{"GOMAXPROCS=2"}, LogPath: logPath,
			OnExit: func(reason error) {
				log, _ := os.ReadFile(logPath)
				cancel(fmt.Errorf("CometBFT node %d ended: %w: %s", index+1, reason, log[max(0, len(log)-1000):]))
			},
		})
		defer processes[index].Stop()
		if err := processes[index].Start(); err != nil {
			return result, err
		}
		if clients[index], err = cmthttp.New("http://"+home.rpcListen, "/websocket"); err != nil {
			return result, err
		}
	}
	if err := waitUntilStarted(ctx, clients); err != nil {
		return result, err
	}
	result, err = measureLoad(ctx, processes, clients, workload, random)
	return result, errors.Join(context.Cause(ctx), err)
}

func waitUntilStarted(ctx context.Context, clients []*cmthttp.HTTP) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := 0; index < len(clients); {
		status, err := clients[index].Status(ctx)
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("wait for CometBFT node %d to reach height %d: %w", index+1, startHeight, context.Cause(ctx))
		case err == nil && status.SyncInfo.LatestBlockHeight >= startHeight && !status.SyncInfo.CatchingUp:
			index++
		default:
			time.Sleep(200 * time.Millisecond)
		}
	}
	return nil
}

func measureLoad(ctx context.Context, processes []*supervisor.Process, clients []*cmthttp.HTTP, workload *scenario.Scenario, random *rand.Rand) (result Result, err error) {
	first, err := clients[0].Status(ctx)
	if err != nil {
		return result, err
	}
	start, startUsage := time.Now(), sumUsage(processes)
	loadContext, cancel := context.WithTimeout(ctx, workload.Duration.Duration())
	defer cancel()
	result.RefusedCount = sendLoad(loadContext, clients, workload.Transactions, random)
	last, err := clients[0].Status(ctx)
	if err != nil {
		return result, err
	}
	seconds, usage := time.Since(start).Seconds(), sumUsage(processes)
	for height := first.SyncInfo.LatestBlockHeight + 1; height <= last.SyncInfo.LatestBlockHeight; height++ {
		blocks, err := clients[0].BlockchainInfo(ctx, height, height)
		if err != nil {
			return result, err
		}
		result.BlockCount++
		result.TransactionsPerSecond += float64(blocks.BlockMetas[0].NumTxs) / seconds
	}
	if result.BlockCount == 0 {
		return result, fmt.Errorf("CometBFT committed no block in %.0f s", seconds)
	}
	result.BlocksPerSecond, result.PeakNodeMiB = float64(result.BlockCount)/seconds, float64(usage.PeakBytes)/(1<<20)
	result.CPUPerNodeBlock = (usage.CPU - startUsage.CPU).Seconds() / float64(result.BlockCount) / float64(len(processes))
	return result, nil
}

// sumUsage returns the total CPU time and the largest resident set.
func sumUsage(processes []*supervisor.Process) (total supervisor.Usage) {
	for _, process := range processes {
		usage := process.GetUsage()
		total.CPU, total.PeakBytes = total.CPU+usage.CPU, max(total.PeakBytes, usage.PeakBytes)
	}
	return total
}
