// Package cometbench runs an unmodified CometBFT binary on a scenario's validators, transaction rate
// and outages, for a comparison side by side. CometBFT does less work than a Haltsafe network: its kvstore
// application checks no signatures, its keys are files in the node, it has no standby nodes, and the
// scenario's network and disk delays are not applied to it.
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

// Options select the binary and its load.
type Options struct {
	Executable string
	// TransactionsPerBlock, if set, limits each block to that many transactions, and the load to what the blocks
	// take. Otherwise the scenario's rate is offered whether or not the chain keeps up.
	TransactionsPerBlock int
}

type node struct {
	process *supervisor.Process
	client  *cmthttp.HTTP
}

// CheckScenario returns an error if Run would refuse workload.
func CheckScenario(workload *scenario.Scenario) error {
	_, err := newTimeline(workload)
	return err
}

// Run measures CometBFT on workload, up to the first event that is not an outage of whole validators.
func Run(ctx context.Context, options Options, workload *scenario.Scenario) (result Result, err error) {
	plan, err := newTimeline(workload)
	if err != nil {
		return result, err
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
	homes, err := writeHomes(directory, workload.ListPowers(), newTuning(options, plan), subnet, random)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	nodes := make([]node, len(homes))
	for index, home := range homes {
		logPath := filepath.Join(home.directory, "log")
		nodes[index].process = supervisor.NewProcess(supervisor.Command{
			Executable: options.Executable, Arguments: []string{"start", "--home", home.directory},
			Environment: []string{"GOMAXPROCS=2"}, LogPath: logPath,
			OnExit: func(reason error) {
				log, _ := os.ReadFile(logPath)
				cancel(fmt.Errorf("CometBFT node %d ended: %w: %s", index+1, reason, log[max(0, len(log)-1000):]))
			},
		})
		defer nodes[index].process.Stop()
		if err := nodes[index].process.Start(); err != nil {
			return result, err
		}
		if nodes[index].client, err = cmthttp.New("http://"+home.rpcListen, "/websocket"); err != nil {
			return result, err
		}
	}
	if err := waitUntilStarted(ctx, nodes); err != nil {
		return result, err
	}
	result, err = measurement{options, plan, nodes, workload.Transactions, random}.run(ctx, cancel)
	return result, errors.Join(context.Cause(ctx), err)
}

func waitUntilStarted(ctx context.Context, nodes []node) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index := 0; index < len(nodes); {
		status, err := nodes[index].client.Status(ctx)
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
