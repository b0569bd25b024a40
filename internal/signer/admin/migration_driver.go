package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// The keys of a migration mostly wait for the same blocks, so a poll reads only sampleKeyCount of them. All are read
// when one of those can advance, and after maxSampledPollCount polls. See journal/decisions/large-migration.md.
const (
	sampleKeyCount      = 16
	maxSampledPollCount = 30
)

// retirementDelay is how long no key is retired after a new height. Nodes report one slow block as a halt, and a key
// that is retired just before the next block may miss its vote.
const retirementDelay = 5 * time.Second

// maxRetirementDelay bounds the longer delay of a slow chain, which is three times its last block interval.
const maxRetirementDelay = 3 * retirementDelay

// haltReportDelay completes retirementDelay if no new height has been seen: nodes report a halt after about 3 s.
const haltReportDelay = 2 * time.Second

// chainProgress holds the greatest height of a mark on one chain, when it was first read, and when it last rose.
type chainProgress struct {
	height                int64
	firstTime, raisedTime time.Time
	// interval separates the last two rises.
	interval time.Duration
	// liveTime is when a key's nodes last reported no halt.
	liveTime time.Time
}

// migrationDriver executes the steps of migration.Plan for native keys.
type migrationDriver struct {
	source, target  *Admin
	keys            []registry.Key
	bundleDirectory string
	// progress is indexed by chain ID.
	progress map[string]chainProgress

	// unfinished and waiting are the result of the last advanceKeys.
	unfinished       []registry.Key
	waiting          map[string]string
	sampledPollCount int
}

// pollKeys advances the migration, and returns what each unfinished key waits for.
func (d *migrationDriver) pollKeys(ctx context.Context) (waiting map[string]string, err error) {
	maySample := len(d.keys) > sampleKeyCount && len(d.unfinished) > 0 && d.sampledPollCount < maxSampledPollCount
	if maySample && !d.canSampleAdvance(ctx) {
		d.sampledPollCount++
	} else {
		err = d.advanceKeys(ctx)
	}
	return explainFormerChains(d.waiting, d.keys), err
}

func (d *migrationDriver) canSampleAdvance(ctx context.Context) bool {
	keys := d.unfinished
	rand.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
	return slices.ContainsFunc(d.planSteps(ctx, keys[:min(len(keys), sampleKeyCount)]), func(step migration.Step) bool {
		return step.Done || step.Err != nil || len(step.Source)+len(step.Target) > 0
	})
}

// planSteps reads the statuses of keys, and returns the next step of each.
func (d *migrationDriver) planSteps(ctx context.Context, keys []registry.Key) []migration.Step {
	var sourceStatuses map[protocol.KeyID][]*protocol.KeyStatus
	var reads sync.WaitGroup
	reads.Go(func() { sourceStatuses = d.source.readMigrationStatuses(ctx, keys) })
	targetStatuses := d.target.readMigrationStatuses(ctx, keys)
	reads.Wait()
	steps, now := make([]migration.Step, len(keys)), time.Now()
	for index, key := range keys {
		steps[index] = migration.Plan(sourceStatuses[key.ID()], targetStatuses[key.ID()])
		steps[index].Waiting += describeAbsentReplicas(d.target.GetRegistry().Cluster, targetStatuses[key.ID()])
		isLive := d.observeProgress(now, key.ChainID, sourceStatuses[key.ID()])
		steps[index].Source = slices.DeleteFunc(
			steps[index].Source,
			func(order migration.ReplicaCommand) bool { return isLive && order.Command.Retire != nil },
		)
	}
	return steps
}

func describeAbsentReplicas(cluster registry.Cluster, statuses []*protocol.KeyStatus) (description string) {
	for index, member := range cluster.Members {
		if !slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.Replica.Index == index }) {
			description += fmt.Sprintf(" (no status from replica %s of cluster %s)", member.Name, cluster.Name)
		}
	}
	return description
}

// readMigrationStatuses is readStatuses with the chain data of every retirement.
func (a *Admin) readMigrationStatuses(
	ctx context.Context, keys []registry.Key,
) map[protocol.KeyID][]*protocol.KeyStatus {
	all := a.sendCommands(ctx, nil, selectKeys(keys...))
	if len(keys) <= protocol.MaxKeysWithChainData {
		return all.groupByKey()
	}
	return a.callEach(func(index int) (control.Response, error) {
		if index >= len(all) || all[index].status == nil {
			return control.Response{}, nil
		}
		complete, incomplete := &control.ReplicaStatus{}, keySelection{}
		for _, status := range all[index].status.Keys {
			if status.Migration.HasBegunHandover() || !status.PendingDigest.IsZero() {
				incomplete = append(incomplete, status.Key.ID())
			} else {
				complete.Keys = append(complete.Keys, status)
			}
		}
		for selection := range slices.Chunk(incomplete, protocol.MaxKeysWithChainData) {
			response, err := a.callReplica(ctx, index, control.Request{Status: true, StatusKeys: selection})
			if response.Status == nil {
				return response, err
			}
			complete.Keys = append(complete.Keys, response.Status.Keys...)
		}
		return control.Response{Status: complete}, nil
	}).groupByKey()
}

// observeProgress reports whether the chain's height has risen within retirementDelay. now is the same for all keys of
// a poll.
func (d *migrationDriver) observeProgress(now time.Time, chainID string, statuses []*protocol.KeyStatus) (isLive bool) {
	progress := d.progress[chainID]
	for _, status := range statuses {
		if status.HighWaterMark.Height > progress.height {
			if progress.height > 0 && now.After(progress.raisedTime) {
				progress.interval = now.Sub(progress.raisedTime) / time.Duration(status.HighWaterMark.Height-progress.height)
			}
			progress.height = status.HighWaterMark.Height
			progress.firstTime = cmp.Or(progress.firstTime, now)
			progress.raisedTime = now
		}
	}
	hasNode := func(status *protocol.KeyStatus) bool { return status.NodeCount > 0 }
	isHalted := func(status *protocol.KeyStatus) bool { return status.Halted }
	// The limit keeps one key's lagging node from delaying all keys for good.
	if slices.ContainsFunc(statuses, hasNode) && !slices.ContainsFunc(statuses, isHalted) &&
		now.Sub(progress.firstTime) < retirementDelay {
		progress.liveTime = now
	}
	d.progress[chainID] = progress
	delay := min(max(retirementDelay, 3*progress.interval), maxRetirementDelay)
	return progress.raisedTime.After(progress.firstTime) && now.Sub(progress.raisedTime) < delay ||
		now.Sub(progress.liveTime) < haltReportDelay
}

// advanceKeys plans and sends one step for every key.
func (d *migrationDriver) advanceKeys(ctx context.Context) error {
	d.unfinished, d.waiting, d.sampledPollCount = nil, map[string]string{}, 0
	var sourceOrders, targetOrders []migration.ReplicaCommand
	for index, step := range d.planSteps(ctx, d.keys) {
		key := d.keys[index]
		if step.Err != nil {
			return fmt.Errorf("migrate key %q: %w", key.Name, step.Err)
		}
		if !step.Done {
			d.unfinished, d.waiting[key.Name] = append(d.unfinished, key), step.Waiting
		}
		sourceOrders, targetOrders = append(sourceOrders, step.Source...), append(targetOrders, step.Target...)
		if err := d.saveBundle(key, step.Target); err != nil {
			return err
		}
	}
	// The next plan repeats an order that failed.
	if err := errors.Join(d.source.sendOrders(ctx, sourceOrders), d.target.sendOrders(ctx, targetOrders)); err != nil {
		d.source.options.Environment.Logger.Warn("migration step failed and will be repeated", "error", err)
	}
	return nil
}

// saveBundle writes the handover among orders, if there is one.
func (d *migrationDriver) saveBundle(key registry.Key, orders []migration.ReplicaCommand) error {
	index := slices.IndexFunc(orders, func(order migration.ReplicaCommand) bool { return order.Command.Handover != nil })
	if index < 0 || d.bundleDirectory == "" {
		return nil
	}
	return configfile.WriteJSON(
		filepath.Join(d.bundleDirectory, key.Name+".json"),
		bundle{bundleFormatVersion, orders[index].Command},
		0o600,
	)
}

func (a *Admin) sendOrders(ctx context.Context, orders []migration.ReplicaCommand) error {
	return a.callEach(func(index int) (control.Response, error) {
		var small, large []protocol.Command
		for _, order := range orders {
			switch {
			case order.Index != index:
			case order.Command.Retire != nil || order.Command.Handover != nil || order.Command.StorePending != nil:
				large = append(large, order.Command)
			default:
				small = append(small, order.Command)
			}
		}
		batches := slices.Collect(slices.Chunk(large, protocol.MaxKeysWithChainData))
		if len(small) > 0 {
			batches = slices.Insert(batches, 0, small)
		}
		var errs []error
		for _, commands := range batches {
			_, err := a.callReplica(ctx, index, control.Request{Commands: commands})
			errs = append(errs, err)
		}
		return control.Response{}, errors.Join(errs...)
	}).joinErrors()
}
