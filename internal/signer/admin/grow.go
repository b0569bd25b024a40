package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// newBlockTimeout is how long a growth waits for the next block of a stock chain.
const newBlockTimeout = 30 * time.Second

// PrepareGrowth writes directory/NAME for each replica that is to join a cluster of one. It skips a replica whose
// home an earlier call has written, and tells the running one only their certificates.
func (a *Admin) PrepareGrowth(ctx context.Context, specs []ReplicaSpec, directory string) error {
	if _, err := a.home.GetKeyStore(); err != nil {
		return err
	}
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	cluster, err := a.planGrowth(ctx, specs)
	if err != nil {
		return err
	}
	for _, spec := range specs {
		path := filepath.Join(directory, spec.Name)
		if existing, err := home.Open(path, nil); err == nil && existing.GetRegistry().Cluster.ID == cluster.ID &&
			slices.Equal(existing.GetRegistry().Cluster.Members, cluster.Members) {
			continue
		}
		next := a.newChange()
		next.Cluster = cluster
		replicaHome, err := a.createReplicaHome(next, spec, path)
		if err != nil {
			return err
		}
		next.Cluster = a.GetRegistry().Cluster
		if err := a.publishChange(ctx, next); err != nil {
			return err
		}
		if err := replicaHome.Complete(); err != nil {
			return err
		}
	}
	return nil
}

// GrowCluster makes the running replicas of PrepareGrowth members. It can be repeated.
func (a *Admin) GrowCluster(ctx context.Context, specs []ReplicaSpec) error {
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	cluster, err := a.planGrowth(ctx, specs)
	if err != nil {
		return err
	}
	for _, member := range cluster.Members[1:] {
		if err := a.checkPreparedReplica(ctx, member, cluster); err != nil {
			return err
		}
	}
	if len(a.GetRegistry().Cluster.Members) > 1 {
		return a.publishChange(ctx, a.newChange())
	}
	if err := a.growFirstReplica(ctx, cluster); err != nil {
		return err
	}
	next := a.newChange()
	// The first replica was the whole cluster, so a key that is new there has never signed.
	if first := a.sendCommands(ctx, nil, allKeys)[0].status; first != nil {
		for _, status := range first.Keys {
			isUnused := status.State == protocol.StateIntact && status.ProtectionState == protocol.ProtectionState{}
			if isUnused && !status.Key.Stock && status.Claims.Latest == nil {
				next.generatedKeys = append(next.generatedKeys, status.Key)
			}
		}
	}
	return a.publishChange(ctx, next)
}

// checkPreparedReplica requires member to run with the replicas of cluster, whose order and roles can never change.
func (a *Admin) checkPreparedReplica(ctx context.Context, member registry.Member, cluster registry.Cluster) error {
	request := control.Request{Update: &home.Update{Registry: a.GetRegistry().NewChange()}}
	// A later revision than that of the preparation would be refused as a shrinking.
	request.Update.Registry.Cluster.Revision = 0
	response, err := a.callEndpoint(ctx, member.Endpoint, request)
	if err != nil || response.Update == nil {
		return errors.Join(fmt.Errorf("replica %s must be running, so nothing was changed", member.Name), err)
	}
	if prepared := response.Update.Registry; prepared == nil || prepared.Cluster.CheckSameRoles(cluster) != nil {
		return fmt.Errorf("replica %s was prepared for other replicas, so nothing was changed: "+
			"give the flags of --prepare, in the same order", member.Name)
	}
	return nil
}

// growFirstReplica stores cluster on the existing replica, and only from there in this home. Until that replica has
// it, it is a majority by itself, beside the two new ones.
func (a *Admin) growFirstReplica(ctx context.Context, cluster registry.Cluster) error {
	all := a.sendCommands(ctx, nil, allKeys)
	if err := all.checkMajority(); err != nil {
		return err
	}
	if err := a.checkLiveChains(ctx, all[0].status.Keys); err != nil {
		return fmt.Errorf("%w, so nothing was changed: a growth needs a chain that commits without this cluster; "+
			"otherwise use `haltsafe key migrate`", err)
	}
	next := a.GetRegistry().NewChange()
	next.Cluster = cluster
	// The replica restarts, which may drop its answer.
	_, storeErr := a.callReplica(ctx, 0, control.Request{Update: &home.Update{Registry: next}})
	if err := a.waitForMajority(ctx); err != nil || len(a.GetRegistry().Cluster.Members) == 1 {
		return errors.Join(fmt.Errorf("replica %s has not confirmed the growth: repeat the command", cluster.Members[0].Name),
			storeErr, err)
	}
	return nil
}

// checkLiveChains is checkChainsAdvanceWithout before and after a new block of each stock chain, whose halt shows only
// after a timeout.
func (a *Admin) checkLiveChains(ctx context.Context, statuses []*protocol.KeyStatus) error {
	if err := checkChainsAdvanceWithout(statuses); err != nil {
		return err
	}
	startHeights := map[string]int64{}
	for _, status := range statuses {
		if status.IsChainIndependent && !status.Retired {
			startHeights[status.Key.ChainID] = status.Lease.View.Height
		}
	}
	for deadline := time.Now().Add(newBlockTimeout); len(startHeights) > 0; {
		if time.Now().After(deadline) || !platform.Sleep(ctx, pollInterval) {
			chainID := slices.Min(slices.Collect(maps.Keys(startHeights)))
			return fmt.Errorf("chain %q has committed no block after height %d", chainID, startHeights[chainID])
		}
		all := a.sendCommands(ctx, nil, allKeys)
		if err := all.checkMajority(); err != nil {
			return err
		}
		statuses = all[0].status.Keys
		for _, status := range statuses {
			if status.Lease.View.Height > startHeights[status.Key.ChainID] {
				delete(startHeights, status.Key.ChainID)
			}
		}
	}
	return checkChainsAdvanceWithout(statuses)
}

// checkChainsAdvanceWithout fails unless each chain can commit the claims of a grown cluster while all keys
// of statuses are fenced.
func checkChainsAdvanceWithout(statuses []*protocol.KeyStatus) error {
	powers, hasNode := map[string]int64{}, map[string]bool{}
	for _, status := range statuses {
		powers[status.Key.ChainID] += status.Power
		hasNode[status.Key.ChainID] = hasNode[status.Key.ChainID] || status.NodeCount > 0
	}
	for _, status := range statuses {
		switch chainID := status.Key.ChainID; {
		case status.NodeCount == 0 && status.ProtectionState == (protocol.ProtectionState{}):
		case status.Key.Stock && (status.Retired || status.IsChainIndependent):
		case status.Key.Stock && !status.Lease.View.IsKnown:
			return fmt.Errorf("no RPC of key %v shows chain %q (start its node, and attach it with --rpc)",
				status.Key.PublicKey.Address(), chainID)
		case status.Key.Stock:
			return fmt.Errorf("the RPCs do not show other validators with over two thirds signing on chain %q", chainID)
		case !hasNode[chainID] || status.TotalPower == 0:
			return fmt.Errorf("no node shows the validators of chain %q (connect one, or remove that chain's keys)", chainID)
		case status.Halted && status.Power > 0:
			return fmt.Errorf("chain %q is halted", chainID)
		case 3*powers[chainID] >= status.TotalPower:
			return fmt.Errorf("the keys hold power %d of %d on chain %q", powers[chainID], status.TotalPower, chainID)
		}
	}
	return nil
}

func (a *Admin) planGrowth(ctx context.Context, specs []ReplicaSpec) (registry.Cluster, error) {
	if err := a.waitForMajority(ctx); err != nil {
		return registry.Cluster{}, err
	}
	current := a.GetRegistry().Cluster
	first := current
	first.Members = current.Members[:1]
	grown, err := addMembers(first, specs)
	switch {
	case err != nil:
		return grown, err
	case len(current.Members) < len(grown.Members):
		for _, key := range a.GetRegistry().ListKeys() {
			if err := checkStockKeyAllowed(grown, key); err != nil && key.Export == nil {
				return current, err
			}
		}
		return grown, nil
	case len(specs) > 0 && slices.Equal(current.Members, grown.Members):
		return current, nil
	}
	return current, fmt.Errorf("cluster %q has %d replicas and %d were given, expected 1 and 2",
		current.Name, len(current.Members), len(specs))
}
