package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const bundleFormatVersion = 1

// MigrateOptions select the keys of a migration or a recovery.
type MigrateOptions struct {
	// Keys are names. Empty means every key of the source.
	Keys []string
	// ExceptKeys are the names of keys that stay out of the command.
	ExceptKeys []string
	// HasNoOtherSigner is the statement that lets a recovery take Keys although they may be in use elsewhere.
	HasNoOtherSigner bool
	// WasNeverReset is the statement that lets a recovery take native keys from a home that names no genesis.
	WasNeverReset bool
	// BundleDirectory, if set, receives NAME.json for each key that is handed over during a halt.
	BundleDirectory string
	// ReportProgress, if set, is called on each change, with what each unfinished key is waiting for.
	ReportProgress func(waiting map[string]string)
	// ReportUnused gets the keys that are not waited for, each with the reason. If it is nil, every key is waited for.
	ReportUnused func(reasons map[string]string)
}

// bundle is the record that a migration carries during a halt. It holds no secret.
type bundle struct {
	Version int              `json:"version"`
	Command protocol.Command `json:"command"`
}

// PrepareMigration copies keys to the target, where they stay fenced, so that their nodes can be
// given credentials for it. The source keeps signing.
func PrepareMigration(ctx context.Context, source, target *Admin, options MigrateOptions) ([]registry.Key, error) {
	source.synchronize(ctx, noKeys)
	return copyKeys(ctx, source, target, options, true)
}

// findMovedKeys returns the keys that options select.
func (a *Admin) findMovedKeys(options MigrateOptions) ([]registry.Key, error) {
	keys, err := a.findKeys(options.Keys)
	if err != nil {
		return nil, err
	}
	isException, err := findKeyIDs(a.GetRegistry(), options.ExceptKeys)
	return slices.DeleteFunc(keys, func(key registry.Key) bool { return isException[key.ID()] }), err
}

// CountMovedKeys returns the number of keys that options select.
func (a *Admin) CountMovedKeys(options MigrateOptions) int {
	keys, _ := a.findMovedKeys(options) // Only a removed key fails here after a recovery, and it is named.
	return cmp.Or(len(options.Keys), len(keys))
}

func copyKeys(
	ctx context.Context,
	source, target *Admin,
	options MigrateOptions,
	isSourceRunning bool,
) ([]registry.Key, error) {
	// A node names its credential files by cluster, and needs both at once.
	if name := source.GetRegistry().Cluster.Name; name == target.GetRegistry().Cluster.Name {
		return nil, fmt.Errorf("source and target are both called %q, expected two clusters with different names", name)
	}
	keys, err := source.findMovedKeys(options)
	if err != nil {
		return nil, err
	}
	// Each home stretches its own passphrase. If the target's store is needed, its error is reported there.
	var unlock sync.WaitGroup
	unlock.Go(func() { _, _ = target.home.GetKeyStore() })
	imports, err := source.readKeys(keys)
	unlock.Wait()
	if err != nil {
		return nil, err
	}
	for index := range imports {
		imports[index].hasNoOtherSigner = options.HasNoOtherSigner
	}
	if isSourceRunning {
		if err := source.addClaimRecords(ctx, keys, imports, target.GetRegistry(), options); err != nil {
			return nil, err
		}
	}
	ctx, unlockTarget, err := target.lockCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer unlockTarget()
	target.synchronize(ctx, noKeys)
	roots := target.newChange()
	if err := roots.copyPins(source.GetRegistry(), target.GetRegistry(), keys); err != nil {
		return nil, err
	}
	if err := target.mergeChange(roots); err != nil {
		return nil, err
	}
	return target.importKeys(ctx, imports, isSourceRunning)
}

// addClaimRecords closes, for each native key, the heights before its claim in force. A target without that mark
// would compete with the source for the key's first claim.
func (a *Admin) addClaimRecords(
	ctx context.Context, keys []registry.Key, imports []KeyImport, target *registry.Registry, options MigrateOptions,
) error {
	for started := time.Now(); ; {
		statuses := a.readStatuses(ctx, keys...)
		liveKeys := slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool {
			return !slices.ContainsFunc(statuses[key.ID()], hasConnectedNode)
		})
		var unclaimed []string
		for index, key := range keys {
			// After a restart, only a node tells a key its claim.
			isUnused := !key.Stock && options.omitsUnusedKeys() && explainUnusedKey(key, statuses[key.ID()], liveKeys) != ""
			var markHeight int64
			isClaimed := false
			for _, status := range statuses[key.ID()] {
				if entry := migration.GetEntryInForce(status.Claims, status.Height); entry.Latest.IsBound() {
					markHeight, isClaimed = entry.EffectiveHeight, true
				} else if isUnused && !isClaimed {
					markHeight = max(markHeight, status.HighWaterMark.Height)
				}
			}
			if isClaimed || markHeight > 0 {
				history := protocol.ProtectionState{HighWaterMark: chain.Position{Height: markHeight}}
				imports[index].Record = &interchange.Record{PublicKey: key.PublicKey, ProtectionState: history}
			}
			if !key.Stock && imports[index].Record == nil && !target.Keys[key.ID()].Activated {
				unclaimed = append(unclaimed, key.Name)
			}
		}
		if len(unclaimed) == 0 {
			return nil
		}
		if time.Since(started) > majorityTimeout || !platform.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s: the source knows no custody claim in force, so nothing was changed; "+
				"a key can migrate once it is a validator and its replicas and a node run; to move only the others, add --except",
				describeNames("key", unclaimed))
		}
	}
}

// MigrateKeys moves keys to the target and returns when it signs for all of them. It keeps no state
// of its own, so it can be repeated after a failure at any step.
func MigrateKeys(ctx context.Context, source, target *Admin, options MigrateOptions) error {
	keys, err := PrepareMigration(ctx, source, target, options)
	if err != nil {
		return err
	}
	var nativeKeys, stockKeys []registry.Key
	for _, key := range keys {
		if key.Stock {
			stockKeys = append(stockKeys, key)
		} else {
			nativeKeys = append(nativeKeys, key)
		}
	}
	if err := migrateStockKeys(ctx, source, target, stockKeys, options); err != nil {
		return err
	}
	driver := &migrationDriver{
		source:          source,
		target:          target,
		keys:            nativeKeys,
		bundleDirectory: options.BundleDirectory,
		progress:        map[string]chainProgress{},
	}
	return pollUsedKeys(ctx, options, &driver.keys, driver.pollKeys, source, target)
}

// pollUntilDone repeats advance until no key is waiting.
func pollUntilDone(
	ctx context.Context,
	options MigrateOptions,
	advance func() (waiting map[string]string, err error),
) error {
	var previous map[string]string
	for {
		waiting, err := advance()
		// A dial fails at the deadline of ctx, before the timer of ctx has run.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
			<-ctx.Done()
		}
		if ctx.Err() == nil {
			if err != nil || len(waiting) == 0 {
				return err
			}
			if options.ReportProgress != nil && !maps.Equal(waiting, previous) {
				options.ReportProgress(waiting)
			}
			previous = waiting
		}
		if !platform.Sleep(ctx, pollInterval) {
			return fmt.Errorf(
				"%w with keys unfinished (%s); repeat the command to continue",
				ctx.Err(),
				DescribeWaiting(previous),
			)
		}
	}
}

// ImportBundle sends a saved bundle to this cluster again. Replicas refuse one that names another cluster.
func (a *Admin) ImportBundle(ctx context.Context, path string) error {
	var saved bundle
	if err := configfile.ReadJSON(path, &saved); err != nil {
		return err
	}
	if saved.Version != bundleFormatVersion || saved.Command.Handover == nil {
		return fmt.Errorf("%s is not a migration bundle of version %d", path, bundleFormatVersion)
	}
	return a.sendCommands(ctx, []protocol.Command{{Key: saved.Command.Key, Handover: saved.Command.Handover}}, noKeys).
		checkMajority()
}
