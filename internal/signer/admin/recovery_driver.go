package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// foreignClaimTimeout is how long a node may show the claim of a third cluster, and so catch up, before a recovery
// gives the key up.
const foreignClaimTimeout = 5 * time.Second

// recoveryDriver orders the take-over of keys until they sign in the target.
type recoveryDriver struct {
	lost   registry.Cluster
	target *Admin
	keys   []registry.Key
	// takesFromAnyCluster means that the operator has named the keys and no lost cluster. Each key is then taken from
	// the first other cluster that its claims name.
	takesFromAnyCluster bool
	progress            map[protocol.KeyID]*recoveryProgress
	// isFirstAttempt has the keys that come from another cluster, whose home records no recovery of them yet.
	isFirstAttempt map[protocol.KeyID]bool
}

// recoveryProgress is what earlier polls have shown of one key.
type recoveryProgress struct {
	scope protocol.StatementScope
	// foreignSince is the time from which the latest claim has named a third cluster, or zero.
	foreignSince time.Time
	// unfencedHeight is the key's height when the target first reported that it can sign under its own claim, or nil.
	unfencedHeight *int64
	// startHeight is the first that an RPC of the target has shown for a stock key, or zero.
	startHeight int64
}

// isStopObsolete reports whether a stock key's other signer has been absent since the recovery began, and for a whole
// lease. A new cluster would have no stop for it.
func (p *recoveryProgress) isStopObsolete(statuses []*protocol.KeyStatus) bool {
	lastHeight := min(p.startHeight+1, findViewHeight(statuses)-lease.WindowSize)
	isLater := func(status *protocol.KeyStatus) bool { return status.Lease.Stop.Height > lastHeight }
	return !slices.ContainsFunc(statuses, isLater)
}

func hasActiveStop(status *protocol.KeyStatus) bool { return status.Lease.Stop.IsActive() }

func findViewHeight(statuses []*protocol.KeyStatus) (height int64) {
	for _, status := range statuses {
		height = max(height, status.Lease.View.Height)
	}
	return height
}

func (p *recoveryProgress) isMigratingToLostCluster(status *protocol.KeyStatus) bool {
	return status.Migration.Claim != nil && status.Migration.Claim.ClusterID == p.scope.ClusterID
}

// pollKeys advances the recovery, and returns what each unfinished key waits for.
func (d *recoveryDriver) pollKeys(ctx context.Context) (map[string]string, error) {
	waiting, statuses := map[string]string{}, d.target.readStatuses(ctx, d.keys...)
	var commands []protocol.Command
	var recovered []registry.Key
	var foreignNames []string
	for _, key := range d.keys {
		report := newKeyReport(key, d.target.GetRegistry().Cluster, statuses[key.ID()])
		progress := d.observeClaims(report, statuses[key.ID()])
		progress.startHeight = cmp.Or(progress.startHeight, findViewHeight(statuses[key.ID()]))
		order := protocol.Command{Key: key.ID(), TakeOver: true, Scope: progress.scope}
		switch {
		case !progress.foreignSince.IsZero() && time.Since(progress.foreignSince) > foreignClaimTimeout:
			foreignNames = append(foreignNames, key.Name)
		case !progress.foreignSince.IsZero():
			// The order covers no claim of the third cluster, but lets it repeat a handover to the lost one.
			waiting[key.Name] = "a node that shows a claim or a handover for cluster " + d.lost.Name
			commands = append(commands, order)
		case slices.ContainsFunc(statuses[key.ID()], hasActiveStop):
			waiting[key.Name] = fmt.Sprintf("sole custody: another signer has used this key (if this persists, stop that "+
				"signer for good, and run `haltsafe signer resume --chain-id %s --key %s` with the target's home)",
				key.ChainID, key.Name)
			if d.isFirstAttempt[key.ID()] && progress.isStopObsolete(statuses[key.ID()]) {
				order = protocol.Command{Key: key.ID(), StockCommand: protocol.StockCommand{Resume: &lease.Resume{}}}
			}
			commands = append(commands, order)
		case !report.CanSign:
			waiting[key.Name], progress.unfencedHeight = report.describeFence(), nil
			commands = append(commands, order)
		case report.isSignedAway && slices.ContainsFunc(statuses[key.ID()], progress.isMigratingToLostCluster):
			waiting[key.Name], progress.unfencedHeight = "a new claim, which ends the migration to the lost cluster", nil
			commands = append(commands, order)
		case key.Stock || d.hasCurrentClaim(progress, statuses[key.ID()]):
			recovered = append(recovered, key)
		default:
			waiting[key.Name] = "a connected node, and a new block under this cluster's own claim"
		}
	}
	isChainCurrent := map[string]bool{}
	for _, key := range recovered {
		isChainCurrent[key.ChainID] = true
	}
	for _, key := range d.keys {
		if isChainCurrent[key.ChainID] && isUnstaked(statuses[key.ID()]) {
			delete(waiting, key.Name)
			recovered = append(recovered, key)
		}
	}
	if len(waiting) > 0 {
		return explainFormerChains(waiting, d.keys), d.target.sendCommands(ctx, commands, noKeys).checkMajority()
	}
	if err := d.raiseClaimFloors(ctx, recovered, statuses); err != nil {
		return nil, err
	}
	if err := d.target.editKeys(ctx, recovered, activateKey); err != nil || len(foreignNames) == 0 {
		return nil, err
	}
	return nil, fmt.Errorf("%d keys were recovered, but not %s, for which the chain names another cluster than %q: "+
		"if that one is lost too, recover from its home; if the node was behind, repeat the command",
		len(recovered), describeNames("key", foreignNames), d.lost.Name)
}

// raiseClaimFloors dates the recovery of the stock keys among keys, for home.RecoveryFloors.
func (d *recoveryDriver) raiseClaimFloors(
	ctx context.Context, keys []registry.Key, statuses map[protocol.KeyID][]*protocol.KeyStatus,
) error {
	current, next := d.target.GetRegistry(), d.target.newChange()
	for _, key := range keys {
		if height := findViewHeight(statuses[key.ID()]); key.Stock && height > 0 {
			// A key that is no validator has no fence, so it counts as recovered even while it waits for a statement.
			floor := lease.NewClaimFloor(height)
			floor.IsPending = current.ClaimFloors[key.ID()].IsPending
			next.raiseClaimFloor(current, key.ID(), floor)
		}
	}
	if len(next.ClaimFloors) == 0 {
		return nil
	}
	return d.target.publishChange(ctx, next)
}

// isUnstaked reports whether a native key has never been a validator, and so has nothing to take over.
func isUnstaked(statuses []*protocol.KeyStatus) bool {
	hasHeight := func(status *protocol.KeyStatus) bool { return status.ProvenHeight > 0 }
	hasStake := func(status *protocol.KeyStatus) bool { return status.Power > 0 || status.Claims.Latest != nil }
	return slices.ContainsFunc(statuses, hasHeight) && !slices.ContainsFunc(statuses, hasStake)
}

// observeClaims binds the key's order to its latest claim, unless that names a third cluster.
func (d *recoveryDriver) observeClaims(report KeyReport, statuses []*protocol.KeyStatus) *recoveryProgress {
	progress, targetID := d.progress[report.ID()], d.target.GetRegistry().Cluster.ID
	if progress == nil {
		progress = &recoveryProgress{scope: protocol.StatementScope{ClusterID: d.lost.ID, ClusterName: d.lost.Name}}
		d.progress[report.ID()] = progress
	}
	claims, _ := migration.FindLatest(statuses)
	// Without a node, the target's claims may be of any age.
	isForeign := report.NodeCount > 0 && claims.Latest != nil && claims.Latest.ClusterID != targetID
	if isForeign && d.takesFromAnyCluster && progress.scope.ClusterID == targetID {
		progress.scope = protocol.StatementScope{ClusterID: claims.Latest.ClusterID}
	}
	progress.scope.Sequence = claims.Latest.GetSequence()
	handoverClaim := migration.FindHandoverClaim(statuses, claims.Latest)
	if isForeign && cmp.Or(handoverClaim, claims.Latest).ClusterID != progress.scope.ClusterID &&
		cmp.Or(handoverClaim, claims.Latest).ClusterID != targetID {
		progress.foreignSince = cmp.Or(progress.foreignSince, time.Now())
	} else {
		progress.foreignSince = time.Time{}
	}
	return progress
}

// hasCurrentClaim reports whether the chain has advanced under a claim of the target. A cluster that was cut off is
// still a member under an obsolete one.
func (d *recoveryDriver) hasCurrentClaim(progress *recoveryProgress, statuses []*protocol.KeyStatus) bool {
	claims, chainHeight := migration.FindLatest(statuses)
	if claims.Latest == nil || claims.Latest.ClusterID != d.target.GetRegistry().Cluster.ID ||
		chainHeight < claims.EffectiveHeight {
		progress.unfencedHeight = nil
		return false
	}
	var height int64
	for _, status := range statuses {
		height = max(height, status.HighWaterMark.Height)
		// A jailed key signs nothing.
		if status.Power == 0 {
			height = max(height, status.ProvenHeight)
		}
	}
	progress.unfencedHeight = cmp.Or(progress.unfencedHeight, &height)
	return height > *progress.unfencedHeight
}
