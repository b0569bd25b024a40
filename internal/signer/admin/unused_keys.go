package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// unusedKeyDelay is how long the node of an unused key may take to connect, once all other keys have moved.
const unusedKeyDelay = 5 * time.Second

// registryReloadInterval is the time after which a waiting command finds a replica that another command has replaced.
const registryReloadInterval = 5 * time.Second

func (o MigrateOptions) omitsUnusedKeys() bool { return len(o.Keys) == 0 && o.ReportUnused != nil }

// pollUsedKeys repeats pollKeys, which advances *keys, until none is waiting. Unless the operator has named the keys,
// it removes from *keys those that have no voting power, and no node on any of clusters.
func pollUsedKeys(
	ctx context.Context, options MigrateOptions, keys *[]registry.Key,
	pollKeys func(context.Context) (map[string]string, error), clusters ...*Admin,
) error {
	var unusedSince time.Time
	reloadTime := time.Now()
	return pollUntilDone(ctx, options, func() (map[string]string, error) {
		if time.Since(reloadTime) >= registryReloadInterval {
			for _, cluster := range clusters {
				// With an unreadable registry, the command continues with the replicas that it knows.
				_ = cluster.home.ReloadRegistry()
			}
			reloadTime = time.Now()
		}
		waiting, err := pollKeys(ctx)
		if err != nil || !options.omitsUnusedKeys() {
			return waiting, err
		}
		moved := slices.DeleteFunc(slices.Clone(*keys), func(key registry.Key) bool {
			_, isWaiting := waiting[key.Name]
			return isWaiting
		})
		reasons := explainWaitingKeys(ctx, *keys, moved, waiting, clusters)
		if len(reasons) == 0 {
			unusedSince = time.Time{}
		} else if unusedSince = cmp.Or(unusedSince, time.Now()); time.Since(unusedSince) >= unusedKeyDelay {
			*keys = moved
			options.ReportUnused(reasons)
		}
		return waiting, nil
	})
}

// explainWaitingKeys returns, by name, why each waiting key is unused, or nil if any may be in use.
func explainWaitingKeys(
	ctx context.Context, keys, moved []registry.Key, waiting map[string]string, clusters []*Admin,
) map[string]string {
	reasons := map[string]string{}
	for _, key := range keys {
		if _, isWaiting := waiting[key.Name]; !isWaiting || len(moved) == 0 {
			continue
		}
		var statuses []*protocol.KeyStatus
		for _, cluster := range clusters {
			// An attachment shows that a stock chain is in use, although its node may be down.
			if cluster.GetRegistry().FindWatchedKeys()[key.ID()] {
				return nil
			}
			own := cluster.readStatuses(ctx, key)[key.ID()]
			if !protocol.IsMajority(len(own), len(cluster.GetRegistry().Cluster.Members)) {
				return nil
			}
			statuses = append(statuses, own...)
		}
		if reasons[key.Name] = explainUnusedKey(key, statuses, moved); reasons[key.Name] == "" {
			return nil
		}
	}
	return reasons
}

func hasConnectedNode(status *protocol.KeyStatus) bool { return status.NodeCount > 0 }

// explainUnusedKey returns why key needs no node, or "" if it may. liveKeys have nodes that follow their chains.
func explainUnusedKey(key registry.Key, statuses []*protocol.KeyStatus, liveKeys []registry.Key) string {
	if len(statuses) == 0 || slices.ContainsFunc(statuses, hasConnectedNode) {
		return ""
	}
	if key.Stock {
		return "it has no node"
	}
	latest := slices.MaxFunc(statuses, func(first, second *protocol.KeyStatus) int {
		return cmp.Compare(first.ProvenHeight, second.ProvenHeight)
	})
	isChainLive := slices.ContainsFunc(liveKeys, func(live registry.Key) bool { return live.ChainID == key.ChainID })
	if isChainLive && latest.TotalPower > 0 && latest.Power == 0 {
		return fmt.Sprintf("it has no node, and no voting power at height %d", latest.ProvenHeight)
	}
	return ""
}
