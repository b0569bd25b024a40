package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	// catchUpTimeout is how long a resume waits for the nodes to reach the stated height, and to show their votes.
	catchUpTimeout = 12 * time.Second
	// gossipDelay spaces the inspections of a chainwatch.VoteSurvey.
	gossipDelay = 2 * time.Second
)

// ResumeSpec is an operator's statement about the keys of one stock chain.
type ResumeSpec struct {
	ChainID string
	// Keys are names. Empty means every stock key of the chain, or with Height those that have an RPC.
	Keys []string
	// Height, if set, is the last block of the halted chain, or zero if it has none. Otherwise the statement is that
	// no other signer has the keys any more.
	Height *int64
	// TrustRPC discards the validators that the cluster trusts for the chain, and so accepts those that an RPC shows.
	TrustRPC bool
	// WasNeverReset states lease.NeverResetCondition.
	WasNeverReset bool
}

// ResumeResult is the outcome of ResumeKeys.
type ResumeResult struct {
	Keys []string `json:"keys"`
	// RestartNodes are the privval addresses of the nodes that have given up a vote at the halted height.
	RestartNodes []string `json:"restart_nodes,omitempty"`
}

// ResumeKeys clears the stop of stock keys, or gives them a lease on a halted chain. It can be repeated.
func (a *Admin) ResumeKeys(ctx context.Context, spec ResumeSpec) (result ResumeResult, err error) {
	if spec.Height != nil && *spec.Height < 0 {
		return result, fmt.Errorf("height is %d, expected 0 or more", *spec.Height)
	}
	keys, err := a.findResumableKeys(ctx, spec)
	if err != nil {
		return result, err
	}
	if spec.TrustRPC {
		if err := a.trustRPC(ctx, spec); err != nil || spec.Height == nil {
			return result, err
		}
	}
	if spec.Height == nil {
		return a.resumeStoppedKeys(ctx, spec, keys)
	}
	if len(spec.Keys) == 0 {
		keys = a.selectWatchedKeys(keys)
	}
	// Replicas and nodes that have just started must agree on tags and see the chain. The command reports what is missing.
	a.waitForKeys(ctx, keys, func(statuses []*protocol.KeyStatus) bool {
		ready := slices.DeleteFunc(statuses, func(status *protocol.KeyStatus) bool {
			return !status.Lease.View.IsKnown || !status.Lease.IsEpochDurable
		})
		return protocol.IsMajority(len(ready), len(a.GetRegistry().Cluster.Members))
	})
	return a.resumeHaltedKeys(ctx, spec, keys)
}

// trustRPC discards the validators of the chain's trust root. Its block stays, and so do the claim floors.
func (a *Admin) trustRPC(ctx context.Context, spec ResumeSpec) error {
	chainID := spec.ChainID
	if spec.Height != nil {
		reports, _ := a.inspectChain(ctx, chainID, nil)
		if err := chainwatch.CheckHalt(reports, *spec.Height); err != nil {
			return err
		}
		if !showsHeight(reports, *spec.Height) {
			return fmt.Errorf("no RPC shows block %d, so the trusted validators stay", *spec.Height)
		}
	}
	root, next := a.GetRegistry().StockRoots[chainID], a.newChange()
	next.StockRoots[chainID] = chainwatch.TrustRoot{
		Revision: root.Revision + 1, Height: root.Height, BlockHash: root.BlockHash,
	}
	return a.publishChange(ctx, next)
}

// resumeStoppedKeys applies the statement that no other signer has the keys. That also ends a pending claim floor whose
// first lease is not in use. The statement is about one other signer, so several affected keys must be named.
func (a *Admin) resumeStoppedKeys(ctx context.Context, spec ResumeSpec, keys []registry.Key) (ResumeResult, error) {
	if len(spec.Keys) > 0 {
		if err := a.endRetirements(ctx, keys); err != nil {
			return ResumeResult{}, err
		}
	}
	var pendingKeys []registry.Key
	var affectedNames []string
	// Replicas that have just started do not know each other's logs.
	a.waitForKeys(ctx, keys, func(statuses []*protocol.KeyStatus) bool {
		return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
			return status.Lease.IsEpochDurable || status.Retired
		})
	})
	statuses := a.readStatuses(ctx, keys...)
	for _, key := range keys {
		isPending := a.GetRegistry().ClaimFloors[key.ID()].IsPending && !slices.ContainsFunc(statuses[key.ID()], holdsLease)
		if isPending {
			pendingKeys = append(pendingKeys, key)
		}
		if isPending || slices.ContainsFunc(statuses[key.ID()], hasActiveStop) {
			affectedNames = append(affectedNames, key.Name)
		}
	}
	if len(spec.Keys) == 0 && len(affectedNames) > 1 {
		return ResumeResult{}, fmt.Errorf("%d keys may have another signer, so name each that has none: --key %s",
			len(affectedNames), strings.Join(affectedNames, " --key "))
	}
	current, next := a.GetRegistry(), a.newChange()
	for _, key := range pendingKeys {
		next.raiseClaimFloor(current, key.ID(), lease.NewClaimFloor(current.ClaimFloors[key.ID()].Height))
		// A pending floor comes without a block of the chain, so only the logs could show a former one.
		if !spec.WasNeverReset && !hasCompleteLogs(statuses[key.ID()]) {
			return ResumeResult{}, fmt.Errorf("neither the logs nor this home show for which blocks key %q has signed, so "+
				"it stays fenced: add --never-reset to state %s; a false statement allows double signatures",
				key.Name, lease.NeverResetCondition)
		}
	}
	if err := a.publishChange(ctx, next); err != nil {
		return ResumeResult{}, err
	}
	return a.sendResume(ctx, spec, keys, nil)
}

// endRetirements serves keys whose export or migration was interrupted, and logs from before a key's return. A log then
// counts as restored, unless it is complete and no record has left: a target may have signed at the halted height.
func (a *Admin) endRetirements(ctx context.Context, keys []registry.Key) error {
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err := a.waitForMajority(ctx); err != nil {
		return err
	}
	before := a.GetRegistry()
	for _, key := range keys {
		if err := a.checkChainPassesExport(ctx, before.Keys[key.ID()]); err != nil {
			return err
		}
	}
	if err := a.editKeys(ctx, keys, func(key *registry.Key) {
		if mayEndRetirement(*key) {
			key.Export = nil
		}
	}); err != nil {
		return err
	}
	var commands []protocol.Command
	for id, statuses := range a.readStatuses(ctx, keys...) {
		for _, status := range slices.DeleteFunc(statuses, func(status *protocol.KeyStatus) bool { return !status.Retired }) {
			initialize := &protocol.Initialize{Members: listRetiredMembers([]*protocol.KeyStatus{status})}
			if key := before.Keys[id]; key.Export == nil && hasCompleteRecord(key, status) && !status.IsRecovering {
				initialize.History = &protocol.ProtectionState{}
			}
			commands = append(commands, protocol.Command{Key: id, Initialize: initialize})
		}
	}
	return a.sendCommands(ctx, commands, noKeys).checkMajority()
}

// checkChainPassesExport guards the stored record of an unfinished migration. Without it the key must claim a lease, so
// on a chain that waits for the key, neither cluster could ever sign again.
func (a *Admin) checkChainPassesExport(ctx context.Context, key registry.Key) error {
	if key.Export == nil || !mayEndRetirement(key) || !a.GetRegistry().FindWatchedKeys()[key.ID()] {
		return nil
	}
	height := key.Export.History.HighWaterMark.Height
	for start := time.Now(); ; {
		reports, _ := a.inspectChain(ctx, key.ChainID, nil)
		if slices.ContainsFunc(reports, func(report chainwatch.Report) bool { return report.Height > height }) {
			return nil
		}
		if time.Since(start) > majorityTimeout || !platform.Sleep(ctx, pollInterval) {
			return fmt.Errorf("key %q stays retired, because no RPC shows a block above %d: its target may have voted there, "+
				"so this cluster could not resume a halted chain. Repeat `haltsafe key migrate`. If the target is lost, repeat "+
				"this command once a node or a --reference-rpc shows such a block", key.Name, height)
		}
	}
}

func showsHeight(reports []chainwatch.Report, height int64) bool {
	return slices.ContainsFunc(reports, func(report chainwatch.Report) bool {
		return report.Error == "" && report.Height == height
	})
}

// mayEndRetirement reports whether no other signer is known to have key. If the target of an unfinished migration does,
// the lease keeps the two clusters apart.
func mayEndRetirement(key registry.Key) bool {
	return key.Export == nil || !key.Export.Destination.IsZero() && !key.Export.Delivered
}

// hasCompleteLogs reports whether any replica has a lease, or finds a majority of complete logs.
func hasCompleteLogs(statuses []*protocol.KeyStatus) bool {
	return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.Lease.HasCompleteLogs })
}

func holdsLease(status *protocol.KeyStatus) bool { return status.Lease.IsCurrent }

// resumeHaltedKeys repeats the command, because a refusal frees the held nodes. They can then reach the stated height,
// and show their votes.
func (a *Admin) resumeHaltedKeys(ctx context.Context, spec ResumeSpec, keys []registry.Key) (ResumeResult, error) {
	survey, hasNodes := chainwatch.VoteSurvey{}, a.GetRegistry().FindAttachedReplicas()
	signedHeight, watchedKeys := a.readHighestSignedHeight(ctx, keys), a.selectWatchedKeys(keys)
	for start, awaitsNodes := time.Now(), false; ; {
		// One replica of 0.4.0 suffices to grant the lease, because its peers adopt it.
		before := a.sendCommands(ctx, nil, selectKeys(keys...))
		if err := a.checkUpgraded(before); err != nil {
			return ResumeResult{}, err
		}
		statuses := before.groupByKey()
		lacksLogs := func(key registry.Key) bool { return !hasCompleteLogs(statuses[key.ID()]) }
		reports, all := a.inspectChain(ctx, spec.ChainID, nil)
		// A freed node replays the votes that it already has, and those can commit the halted height.
		hasSignedBlock := func(report chainwatch.Report) bool { return report.Height == signedHeight }
		if awaitsNodes && signedHeight == *spec.Height+1 && slices.ContainsFunc(reports, hasSignedBlock) {
			spec.Height = &signedHeight
		}
		if err := chainwatch.CheckHalt(reports, *spec.Height); err != nil {
			return ResumeResult{}, err
		}
		var nodeErr error
		halts := map[chain.PublicKey]*lease.Halt{}
		for _, key := range keys {
			halt, err := survey.AddReports(reports, key.PublicKey, *spec.Height)
			for index, reply := range all {
				if reply.err != nil && hasNodes[key.ID()][index] {
					halt.CoversEveryNode = false
					err = fmt.Errorf("start this replica, or detach the nodes of key %q from it: %w", key.Name, reply.err)
				}
			}
			// Such a key gets no floor, so it must get no lease, even if a replica with a complete log has just started.
			halt.CoversEveryNode = halt.CoversEveryNode && !lacksLogs(key)
			halts[key.PublicKey] = &halt
			nodeErr = cmp.Or(nodeErr, err)
		}
		// The floor precedes the lease, so that no interruption omits it. A mistyped height must not raise it.
		floor := lease.NewClaimFloor(*spec.Height + lease.Length)
		if !showsHeight(reports, *spec.Height) {
			awaitsNodes = true
		} else if err := a.raiseClaimFloors(ctx, slices.DeleteFunc(slices.Clone(watchedKeys), lacksLogs), floor); err != nil {
			return ResumeResult{}, err
		}
		result, err := a.sendResume(ctx, spec, keys, halts)
		// A replica's error arrives as text.
		if err != nil && strings.Contains(err.Error(), lease.ErrNodeVotesUnknown.Error()) {
			awaitsNodes = true
			err = errors.Join(err, nodeErr)
		}
		if err == nil || !awaitsNodes || time.Since(start) > catchUpTimeout || !platform.Sleep(ctx, gossipDelay) {
			return result, err
		}
	}
}

func (a *Admin) selectWatchedKeys(keys []registry.Key) []registry.Key {
	isWatched := a.GetRegistry().FindWatchedKeys()
	return slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool { return !isWatched[key.ID()] })
}

func (a *Admin) readHighestSignedHeight(ctx context.Context, keys []registry.Key) (height int64) {
	for _, statuses := range a.readStatuses(ctx, keys...) {
		for _, status := range statuses {
			height = max(height, status.HighWaterMark.Height)
		}
	}
	return height
}

func (a *Admin) sendResume(
	ctx context.Context, spec ResumeSpec, keys []registry.Key, halts map[chain.PublicKey]*lease.Halt,
) (result ResumeResult, err error) {
	commands := make([]protocol.Command, len(keys))
	for index, key := range keys {
		resume := &lease.Resume{Halt: halts[key.PublicKey]}
		commands[index] = protocol.Command{Key: key.ID(), StockCommand: protocol.StockCommand{Resume: resume}}
		result.Keys = append(result.Keys, key.Name)
	}
	if err := a.sendCommands(ctx, commands, noKeys).checkMajority(); err != nil {
		return result, err
	}
	result.RestartNodes = a.findNodesToRestart(ctx, spec.ChainID)
	return result, nil
}

// findNodesToRestart waits until the replicas have tried to send the refused votes to the nodes of a chain.
func (a *Admin) findNodesToRestart(ctx context.Context, chainID string) []string {
	for start := time.Now(); ; {
		addresses, isPending := map[string]bool{}, false
		for _, reply := range a.sendCommands(ctx, nil, noKeys) {
			if reply.status == nil {
				continue
			}
			for _, node := range reply.status.Attachments {
				isPending = isPending || node.IsRedeliveryPending && node.Key.ChainID == chainID
				if node.NeedsRestart && node.Key.ChainID == chainID {
					addresses[node.Address] = true
				}
			}
		}
		if !isPending || time.Since(start) > catchUpTimeout || !platform.Sleep(ctx, pollInterval) {
			return slices.Sorted(maps.Keys(addresses))
		}
	}
}

func (a *Admin) raiseClaimFloors(ctx context.Context, keys []registry.Key, floor lease.ClaimFloor) error {
	next := a.newChange()
	for _, key := range keys {
		next.raiseClaimFloor(a.GetRegistry(), key.ID(), floor)
	}
	return a.publishChange(ctx, next)
}

// raiseClaimFloor keeps the revision of the current floor, so that the higher of the two wins the merge.
func (c *change) raiseClaimFloor(current *registry.Registry, id protocol.KeyID, floor lease.ClaimFloor) {
	floor.Revision = current.ClaimFloors[id].Revision
	if planned, found := c.ClaimFloors[id]; !found || floor.Height > planned.Height {
		c.ClaimFloors[id] = floor
	}
}

func (a *Admin) findResumableKeys(ctx context.Context, spec ResumeSpec) ([]registry.Key, error) {
	if err := a.waitForMajority(ctx); err != nil {
		return nil, err
	}
	keys, err := a.findKeys(spec.Keys)
	if err != nil {
		return nil, err
	}
	all := a.sendCommands(ctx, nil, selectKeys(keys...))
	for index, reply := range all {
		// That replica would be a majority by itself, and so get a second lease.
		if reply.status != nil && reply.status.Replica.Count != len(all) {
			return nil, fmt.Errorf("replica %s runs in a cluster of %d, expected %d: let it store the registry and restart",
				a.GetRegistry().Cluster.Members[index].Name, reply.status.Replica.Count, len(all))
		}
	}
	statuses := all.groupByKey()
	keys = slices.DeleteFunc(keys, func(key registry.Key) bool {
		isHeld := slices.ContainsFunc(statuses[key.ID()], func(status *protocol.KeyStatus) bool { return !status.Retired })
		mayReturn := len(spec.Keys) > 0 && spec.Height == nil && mayEndRetirement(key)
		return !key.Stock || key.ChainID != spec.ChainID || !isHeld && !mayReturn
	})
	if len(keys) < max(1, len(spec.Keys)) {
		return nil, fmt.Errorf("cluster %q holds no such stock key of chain %q: see `haltsafe key list`",
			a.GetRegistry().Cluster.Name, spec.ChainID)
	}
	return keys, nil
}

// waitForKeys polls until isSettled holds for the statuses of each of keys, or for majorityTimeout.
func (a *Admin) waitForKeys(ctx context.Context, keys []registry.Key, isSettled func([]*protocol.KeyStatus) bool) {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	for len(keys) > 0 {
		statuses := a.readStatuses(ctx, keys...)
		keys = slices.DeleteFunc(slices.Clone(keys), func(key registry.Key) bool { return isSettled(statuses[key.ID()]) })
		if len(keys) > 0 && !platform.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// inspectChain has the replicas ask their RPCs, which the administrator's machine may be unable to reach.
// root is control.Request.InspectRoot.
func (a *Admin) inspectChain(
	ctx context.Context, chainID string, root *chainwatch.TrustRoot,
) ([]chainwatch.Report, replies) {
	var reports [protocol.MaxReplicas][]chainwatch.Report
	all := a.callEach(func(index int) (control.Response, error) {
		response, err := a.callReplica(ctx, index, control.Request{InspectChain: chainID, InspectRoot: root})
		reports[index] = response.ChainReports
		return response, err
	})
	return slices.Concat(reports[:]...), all
}
