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
			Scenario: scenario.NewUniform(validatorCount, 0), Directory: bench.directory, Executable: bench.Executable,
			LogLevel: "info", TimelineOnly: true,
		}
		options.Scenario.Transactions.Accounts, options.Scenario.Transactions.PerSecond = accountCount, transfersPerSecond
		options.EditNode = func(_ *layout.Process, config *node.Config) {
			config.Storage = node.StorageConfig{
				RetainBlocks: bench.AbsenceBlockCount + checkpointInterval, CheckpointInterval: checkpointInterval,
			}
		}
		network, err := localnet.Start(options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, network.Stop()) }()
		if err := bench.timeStep("last process start to every key signing",
			func() error { return network.WaitUntilReady(ctx) }); err != nil {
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

func (b nodeBench) measureSteps(ctx context.Context) error {
	nodes := b.network.ListRunningNodes()
	wiped, stale, restarted := nodes[0], nodes[1], nodes[2]
	startWiped, err := b.stopNode(ctx, wiped, 2*checkpointInterval)
	if err != nil {
		return err
	}
	startStale, stopErr := b.stopNode(ctx, stale, b.AbsenceBlockCount)
	_, wipeErr := b.applyEvent(ctx, scenario.Wipe, wiped)
	if err := errors.Join(stopErr, wipeErr); err != nil {
		return err
	}
	if err := errors.Join(b.timeReturn(ctx, fmt.Sprintf("catch-up of %d blocks", b.AbsenceBlockCount), stale, startStale),
		b.timeReturn(ctx, "state sync", wiped, startWiped)); err != nil {
		return err
	}
	startRestarted, err := b.stopNode(ctx, restarted, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		b.timeReturn(ctx, "restart", restarted, startRestarted), b.timeQueries(ctx, nodes[3], nodes[4]),
		b.checkLog(stale, "caught up from blocks"), b.checkLog(wiped, "restored a snapshot"),
	)
}

func (b nodeBench) applyEvent(
	ctx context.Context, action scenario.Action, member *localnet.Member,
) (end func() error, err error) {
	return b.network.ApplyEvent(ctx, scenario.Event{Do: action, Who: []string{fmt.Sprint("node:", member.Validator)}})
}

// stopNode kills member, and returns after blockCount more blocks.
func (b nodeBench) stopNode(
	ctx context.Context, member *localnet.Member, blockCount int64,
) (start func() error, err error) {
	if start, err = b.applyEvent(ctx, scenario.Kill, member); err != nil {
		return nil, err
	}
	return start, b.network.WaitForHeight(ctx, b.network.GetHeight()+blockCount)
}

// timeReturn measures from the start of member's process until it has the chain's height at that instant, and serves
// the latest state.
func (b nodeBench) timeReturn(ctx context.Context, name string, member *localnet.Member, start func() error) error {
	client, height := rpcclient.New(member.GetURL()), b.network.GetHeight()
	defer client.Close()
	return b.timeStep(name, func() error {
		if err := start(); err != nil {
			return err
		}
		for platform.Sleep(ctx, statusPollInterval) {
			if status, err := client.GetStatus(ctx); err == nil &&
				!status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight >= height {
				return nil
			}
		}
		return fmt.Errorf("%s has not reached height %d: %w", member.Name, height, ctx.Err())
	})
}

// checkLog confirms which way a node took to catch up.
func (b nodeBench) checkLog(member *localnet.Member, expected string) error {
	content, err := os.ReadFile(b.network.Directory.GetLogPath(member.Process))
	if err == nil && !bytes.Contains(content, []byte(expected)) {
		return fmt.Errorf("the log of %s lacks %q", member.Name, expected)
	}
	return err
}
