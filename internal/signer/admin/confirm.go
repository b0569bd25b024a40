package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// stableFenceTimeout exceeds the quiet period, for which a node reports no halt after its start or a late commit.
const stableFenceTimeout = 15 * time.Second

// ConfirmMoved states that the former machines of one cluster will never run again, and returns the keys that have
// waited for that. formerCluster is the abbreviated ID that the status shows. It may be empty if there is only one.
func (a *Admin) ConfirmMoved(ctx context.Context, formerCluster string) (confirmed []registry.Key, err error) {
	if err := a.waitForMajority(ctx); err != nil {
		return nil, err
	}
	all := a.waitForStableFences(ctx)
	if err := all.checkMajority(); err != nil {
		return nil, err
	}
	statuses, statement := all.groupByKey(), &protocol.ConfirmMoved{Members: all.listMembers()}
	var commands []protocol.Command
	for _, key := range a.GetRegistry().ListKeys() {
		scope, isRequested := findRequestedScope(statuses[key.ID()], formerCluster)
		if !isRequested {
			continue
		}
		if len(commands) > 0 && commands[0].Scope.ClusterID != scope.ClusterID {
			return nil, fmt.Errorf("keys %q and %q wait for statements about different clusters, so nothing was confirmed: "+
				"add --cluster as `haltsafe signer status` shows it", confirmed[0].Name, key.Name)
		}
		commands = append(commands, protocol.Command{Key: key.ID(), ConfirmMoved: statement, Scope: scope})
		confirmed = append(confirmed, key)
	}
	return confirmed, a.sendStatements(ctx, commands)
}

// waitForStableFences returns the statuses of all keys once none has a transient fence, or after stableFenceTimeout.
func (a *Admin) waitForStableFences(ctx context.Context) replies {
	for started := time.Now(); ; {
		elapsed, all := time.Since(started), a.sendCommands(ctx, nil, allKeys)
		isTransient := slices.ContainsFunc(slices.Collect(maps.Values(all.groupByKey())), hasTransientFence)
		if !isTransient || elapsed > stableFenceTimeout || !platform.Sleep(ctx, pollInterval) {
			return all
		}
	}
}

// hasTransientFence reports whether a statement that is based on one key's statuses could miss a replica that needs it.
// A replica requests the statement only while all its nodes report a halt, and ignores one about a claim that it lacks.
func hasTransientFence(statuses []*protocol.KeyStatus) bool {
	claims, _ := migration.FindLatest(statuses)
	var isRequested, lacksClaim, lacksHaltReport bool
	for _, status := range statuses {
		if status.Fence == nil || status.Key.Stock {
			continue
		}
		isCustodian := status.TakeOver || status.Migration.Handover.IsActive() ||
			claims.Latest != nil && claims.Latest.ClusterID == status.Replica.ClusterID
		isOutdated := status.Claims.Latest.GetSequence() < claims.Latest.GetSequence()
		isRequested = isRequested || !isOutdated && !status.Fence.FormerClusterID.IsZero()
		lacksClaim = lacksClaim || isOutdated
		lacksHaltReport = lacksHaltReport || isCustodian && status.NodeCount > 0 && !status.Halted
	}
	if isRequested {
		return lacksClaim
	}
	return lacksHaltReport
}

// findRequestedScope returns the scope of the statement about formerCluster that a replica with the latest claim needs.
func findRequestedScope(statuses []*protocol.KeyStatus, formerCluster string) (protocol.StatementScope, bool) {
	claims, _ := migration.FindLatest(statuses)
	for _, status := range statuses {
		fence, sequence := status.Fence, status.Claims.Latest.GetSequence()
		if fence == nil || fence.FormerClusterID.IsZero() || sequence < claims.Latest.GetSequence() {
			continue
		}
		// These statements can follow one about a migration's other cluster, and a repeated command must not make them.
		handover := status.Migration.Handover
		isAboutSource := handover.IsActive() && handover.Claims.Latest.IsBound() &&
			handover.Claims.Latest.ClusterID == fence.FormerClusterID
		isImplied := formerCluster == "" && fence.FormerClusterID != protocol.UnknownTargetID && !isAboutSource
		if isImplied || strings.EqualFold(formerCluster, protocol.AbbreviateClusterID(fence.FormerClusterID)) {
			return protocol.StatementScope{ClusterID: fence.FormerClusterID, Sequence: sequence}, true
		}
	}
	return protocol.StatementScope{}, false
}

// ConfirmLaunch states to the running replicas that the chain has no block. It covers the named keys, or all native
// keys of the chain, and returns them.
func (a *Admin) ConfirmLaunch(ctx context.Context, genesis *chain.State, names []string) ([]registry.Key, error) {
	chainID, genesisHash := genesis.ChainID, genesis.GenesisHash
	if err := a.waitForMajority(ctx); err != nil {
		return nil, err
	}
	keys, err := a.findKeys(names)
	if err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(keys, func(key registry.Key) bool { return key.Stock || key.ChainID != chainID })
	if len(keys) < max(1, len(names)) {
		return nil, fmt.Errorf("the keys must be those of the Haltsafe chain %q, and at least one", chainID)
	}
	if a.GetRegistry().TrustRoots[chainID].GenesisHash != genesisHash {
		return nil, fmt.Errorf("genesis hash %v is not pinned: run `haltsafe signer pin` first", genesisHash)
	}
	all := a.sendCommands(ctx, nil, selectKeys(keys...))
	statuses := all.groupByKey()
	statement := &protocol.ConfirmLaunch{GenesisHash: genesisHash, Members: all.listMembers()}
	if genesis.Height > 0 {
		statement.InitialHeight = genesis.Height + 1
	}
	commands := make([]protocol.Command, len(keys))
	for index, key := range keys {
		// Each replica checks this too, but the other two would be a majority.
		for _, status := range statuses[key.ID()] {
			if status.ShownHeight > genesis.Height+1 {
				return nil, fmt.Errorf("chain %q has already reached height %d for key %q, so nothing was confirmed: "+
					"connect the key's nodes to their peers", chainID, status.ShownHeight, key.Name)
			}
		}
		commands[index] = protocol.Command{Key: key.ID(), ConfirmLaunch: statement}
	}
	if err := all.joinRunningErrors(); err != nil {
		return nil, fmt.Errorf("a running replica may know a block of chain %q, so nothing was confirmed: "+
			"restore the route to it, or stop it:\n%w", chainID, err)
	}
	return keys, a.sendStatements(ctx, commands)
}

// sendStatements needs every running replica, because none passes a statement on.
func (a *Admin) sendStatements(ctx context.Context, commands []protocol.Command) error {
	all := a.sendCommands(ctx, commands, noKeys)
	if err := all.checkMajority(); err != nil {
		return err
	}
	if err := all.joinRunningErrors(); err != nil {
		return fmt.Errorf("a majority has the statement, but a running replica lacks it; "+
			"if the keys do not sign, repair that and repeat the command:\n%w", err)
	}
	return nil
}
