package waitbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	// checkpointInterval is below the default, so that peers prune the first block, and offer a snapshot, within a minute.
	checkpointInterval = 10
	statusPollInterval = 5 * time.Millisecond
)

// nodeBench measures the nodes of one network under load.
type nodeBench struct {
	*bench
	network *localnet.Network
}

// newNodeSuite needs at least 7 validators, because it stops two at once.
func newNodeSuite(validatorCount, accountCount int, transfersPerSecond float64) suite {
	name := fmt.Sprintf("node/validators=%d/accounts=%d/tx=%v", validatorCount, accountCount, transfersPerSecond)
	return suite{name, func(ctx context.Context, bench *bench) (err error) {
		options := localnet.Options{
			Scenario: scenario.NewUniform(validatorCount, 0), Directory: bench.directory, Executable: bench.Executable, LogLevel: "info", TimelineOnly: true,
		}
		options.Scenario.Transactions.Accounts, options.Scenario.Transactions.PerSecond = accountCount, transfersPerSecond
		options.EditNode = func(_ *layout.Process, config *node.Config) {
			config.Storage = node.StorageConfig{RetainBlocks: bench.AbsenceBlockCount + checkpointInterval, CheckpointInterval: checkpointInterval}
		}
		network, err := localnet.Start(options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, network.Stop()) }()
		if err := bench.timeStep("last process start to every key signing", func() error { return network.WaitUntilReady(ctx) }); err != nil {
			return err
		}
		loadContext, stopLoad := context.WithCancel(ctx)
		var load errgroup.Group
		load.Go(func() error { return network.RunLoad(loadContext) })
		err = nodeBench{bench, network}.measureSteps(ctx)
		stopLoad()
		return errors.Join(err, load.Wait())
	}}
}

func (bench nodeBench) measureSteps(ctx context.Context) error {
	nodes := bench.network.ListRunningNodes()
	wiped, stale, restarted := nodes[0], nodes[1], nodes[2]
	startWiped, err := bench.stopNode(ctx, wiped, 2*checkpointInterval)
	if err != nil {
		return err
	}
	startStale, stopErr := bench.stopNode(ctx, stale, bench.AbsenceBlockCount)
	_, wipeErr := bench.applyEvent(ctx, scenario.Wipe, wiped)
	if err := errors.Join(stopErr, wipeErr); err != nil {
		return err
	}
	if err := errors.Join(
		bench.timeReturn(ctx, fmt.Sprintf("catch-up of %d blocks", bench.AbsenceBlockCount), stale, startStale),
		bench.timeReturn(ctx, "state sync", wiped, startWiped),
	); err != nil {
		return err
	}
	startRestarted, err := bench.stopNode(ctx, restarted, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		bench.timeReturn(ctx, "restart", restarted, startRestarted), bench.timeQueries(ctx, nodes[3], nodes[4]),
		bench.checkLog(stale, "caught up from blocks"), bench.checkLog(wiped, "restored a snapshot"),
	)
}

func (bench nodeBench) applyEvent(ctx context.Context, action scenario.Action, member *localnet.Member) (end func() error, err error) {
	return bench.network.ApplyEvent(ctx, scenario.Event{Do: action, Who: []string{fmt.Sprint("node:", member.Validator)}})
}

// stopNode kills member, and returns after blockCount more blocks.
func (bench nodeBench) stopNode(ctx context.Context, member *localnet.Member, blockCount int64) (start func() error, err error) {
	if start, err = bench.applyEvent(ctx, scenario.Kill, member); err != nil {
		return nil, err
	}
	return start, bench.network.WaitForHeight(ctx, bench.network.GetHeight()+blockCount)
}

// timeReturn measures from the start of member's process until it has the chain's height at that instant, and serves the latest state.
func (bench nodeBench) timeReturn(ctx context.Context, name string, member *localnet.Member, start func() error) error {
	client, height := rpcclient.New(member.GetURL()), bench.network.GetHeight()
	defer client.Close()
	return bench.timeStep(name, func() error {
		if err := start(); err != nil {
			return err
		}
		for platform.Sleep(ctx, statusPollInterval) {
			if status, err := client.GetStatus(ctx); err == nil && !status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight >= height {
				return nil
			}
		}
		return fmt.Errorf("%s has not reached height %d: %w", member.Name, height, ctx.Err())
	})
}

// checkLog confirms which way a node took to catch up.
func (bench nodeBench) checkLog(member *localnet.Member, expected string) error {
	content, err := os.ReadFile(bench.network.Directory.GetLogPath(member.Process))
	if err == nil && !bytes.Contains(content, []byte(expected)) {
		return fmt.Errorf("the log of %s lacks %q", member.Name, expected)
	}
	return err
}
