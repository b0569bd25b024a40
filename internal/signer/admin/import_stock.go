package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// stockArrival is the import of a stock key, with the key's registry entry as the command has found it.
type stockArrival struct {
	KeyImport
	key registry.Key
	// isRepetition means that a recovery finds the key signing here, and its move recorded in the source's home; or
	// that a reuse finds the entry's first revision, which has therefore never left.
	isRepetition bool
	// isAboveLeases means that a state file is later than every lease and import that the key's claim floor or the
	// chain's trust root shows.
	isAboveLeases bool
}

func listStockArrivals(keys []registry.Key, imports []KeyImport) (arrivals []stockArrival) {
	for index, key := range keys {
		if key.Stock {
			arrivals = append(arrivals, stockArrival{KeyImport: imports[index], key: key})
		}
	}
	return arrivals
}

// isObsolete reports whether an earlier attempt has delivered the migration, and the key has left again since.
func (s stockArrival) isObsolete() bool {
	return s.export != nil && s.key.Export != nil && s.key.Export.ID != s.export.PreviousID
}

// planStockArrivals refuses an import before anything changes, or adds the source's restrictions to next.
func (a *Admin) planStockArrivals(
	ctx context.Context, next *change, arrivals []stockArrival, awaitsHistory bool,
) error {
	a.planUnrecordedReturns(ctx, next, arrivals, awaitsHistory)
	current, needsEveryReplica, needsUpgrade := a.GetRegistry(), false, false
	sourceRoots := map[string]chainwatch.TrustRoot{}
	recoveryFloors, err := a.home.ReadRecoveryFloors()
	if err != nil {
		return err
	}
	for index := range arrivals {
		arrival, key := &arrivals[index], arrivals[index].key
		isReuse := arrival.source != nil && arrival.source.Cluster.ID == current.Cluster.ID
		if isReuse {
			arrival.isRepetition = key.Revision == 1
		}
		isRecovery := !awaitsHistory && arrival.isRecovery(current.Cluster.ID)
		isArriving := !key.Activated || isRecovery
		needsEveryReplica, needsUpgrade = needsEveryReplica || isArriving, needsUpgrade || isRecovery
		if floor, found := recoveryFloors[key.GetExportID()]; found {
			next.raiseClaimFloor(current, key.ID(), floor)
		}
		// Only the logs get the mark, and after a reset no trust root covers it. A pending floor allows no claim at all.
		if record := arrival.Record; record != nil && arrival.source == nil && !current.ClaimFloors[key.ID()].IsPending {
			floor := lease.NewClaimFloor(record.HighWaterMark.Height)
			// Release 0.4.0 raised no floor at an import, and stored no block hash. So a root with one follows its imports.
			root := current.StockRoots[key.ChainID]
			arrival.isAboveLeases = floor.Height > current.ClaimFloors[key.ID()].Height &&
				!root.BlockHash.IsZero() && record.HighWaterMark.Height >= root.Height
			next.raiseClaimFloor(current, key.ID(), floor)
		}
		if !isArriving || arrival.isRepetition || arrival.source == nil {
			continue
		}
		if err := arrival.checkFileExport(current.Cluster); err != nil && !awaitsHistory {
			return err
		}
		if floor, found := arrival.source.ClaimFloors[key.ID()]; found {
			next.raiseClaimFloor(current, key.ID(), floor)
		}
		next.copyStopHeight(current, key, arrival.source.StopHeights[key.ID()])
		root := arrival.source.StockRoots[key.ChainID]
		// The root may lack a hash, or be one that other keys have stored since the removal.
		isFormerChain := isReuse && current.Keys[key.ID()].Removed && root.Height > 0
		if floor := current.ClaimFloors[key.ID()]; isFormerChain || isRecovery && needsResetStatement(key, floor, root) {
			next.ClaimFloors[key.ID()] = lease.ClaimFloor{
				Revision: floor.Revision + 1, IsPending: true, Height: max(floor.Height, next.ClaimFloors[key.ID()].Height),
			}
		}
		sourceRoots[key.ChainID], needsUpgrade = root, needsUpgrade || !root.BlockHash.IsZero()
	}
	if !needsEveryReplica {
		return nil
	}
	all := a.sendCommands(ctx, nil, noKeys)
	err = checkEveryReplica(all)
	if err == nil && needsUpgrade {
		err = a.checkUpgraded(all)
	}
	if err != nil {
		return err
	}
	return a.planStockRoots(ctx, next, arrivals, sourceRoots)
}

// needsResetStatement reports whether nothing would tell the chain of a recovered key from one that was reset under its
// ID. floor is the target's, and has a revision once a recovery has made it pending. sourceRoot cannot end that wait,
// because the target may have stored a root of the reset chain meanwhile.
func needsResetStatement(key registry.Key, floor lease.ClaimFloor, sourceRoot chainwatch.TrustRoot) bool {
	isPrepared := !key.Activated && floor.Revision == 0
	return floor.IsPending && floor.Revision > 0 || sourceRoot.BlockHash.IsZero() && (isNewOrExported(key) || isPrepared)
}

// isNewOrExported reports whether no earlier attempt has completed the arrival of key, an entry of planImport.
func isNewOrExported(key registry.Key) bool { return key.Revision == 0 || key.Export != nil }

// checkFileExport refuses a recovery or reuse of a key that target has exported to a file, whose signer may still run.
func (s stockArrival) checkFileExport(target registry.Cluster) error {
	switch {
	case s.key.Export == nil || !s.key.Export.Destination.IsZero() || s.export != nil || s.hasNoOtherSigner:
		return nil
	case s.source.Cluster.ID == target.ID:
		return newExportedToFileError(s.key)
	}
	return fmt.Errorf("%w; %s", newExportedToFileError(s.key), exportedKeyRemedy)
}

// checkEveryReplica guards the arrival of a stock key: no peer can end the retirement in an absent replica's log.
func checkEveryReplica(all replies) error {
	if err := all.joinErrors(); err != nil {
		return fmt.Errorf("the cluster that receives a stock key needs every replica, so start or replace it: %w", err)
	}
	return nil
}

// receiveStockKeys gives the replicas the keys' histories or, with awaitsHistory, retires the keys until then.
func (a *Admin) receiveStockKeys(ctx context.Context, arrivals []stockArrival, awaitsHistory bool) error {
	arrivals = slices.DeleteFunc(slices.Clone(arrivals), stockArrival.isObsolete)
	var keys, newKeys, keysWithHistory []registry.Key
	checkedExports := map[protocol.KeyID]*registry.Export{}
	for _, arrival := range arrivals {
		key := arrival.key
		keys = append(keys, key)
		if !key.Activated {
			newKeys = append(newKeys, key)
		}
		if arrival.Record != nil {
			keysWithHistory = append(keysWithHistory, key)
		}
		checkedExports[key.ID()] = key.Export
	}
	if awaitsHistory || len(keys) == 0 {
		return a.retireIdleKeys(ctx, newKeys)
	}
	// The logs keep a returning key retired until the commands below. An export since the check stays.
	if err := a.editKeys(ctx, newKeys, func(key *registry.Key) {
		if checked := checkedExports[key.ID()]; checked != nil && key.Export != nil && key.Export.ID == checked.ID {
			key.Export = nil
		}
	}); err != nil {
		return unsentError{err}
	}
	var commands []protocol.Command
	before := a.sendCommands(ctx, nil, selectKeys(keys...))
	if err := checkEveryReplica(before); err != nil && len(newKeys) > 0 {
		return unsentError{err}
	}
	statuses := before.groupByKey()
	isUpgraded := a.checkUpgraded(before) == nil
	for _, arrival := range arrivals {
		if arrival.transfer != nil && arrival.transfer.Terms.IsNonIncumbentHolder() && !isUpgraded {
			arrival.transfer = nil
		}
		commands = append(commands, arrival.listCommands(before.listMembers(), statuses[arrival.key.ID()])...)
		commands[len(commands)-1].IsRecovery = arrival.isRecovery(a.GetRegistry().Cluster.ID)
	}
	after := a.sendCommands(ctx, commands, selectKeys(keys...))
	err := after.checkMajority()
	if len(newKeys) > 0 || slices.ContainsFunc(commands, func(sent protocol.Command) bool { return sent.IsRecovery }) {
		err = checkEveryReplica(after)
	}
	if err != nil {
		return err
	}
	if err := a.checkNotRetired(keys, after.groupByKey()); err != nil {
		return err
	}
	if err := a.editKeys(ctx, keysWithHistory, activateUnlessExported); err != nil {
		return err
	}
	return a.supersedeRecoveryRecords(ctx, arrivals)
}

// retireIdleKeys spares a key that has claimed a lease here, as after a recovery that was interrupted.
func (a *Admin) retireIdleKeys(ctx context.Context, keys []registry.Key) error {
	if len(keys) == 0 {
		return nil
	}
	var commands []protocol.Command
	statuses := a.readStatuses(ctx, keys...)
	for _, key := range keys {
		if !slices.ContainsFunc(statuses[key.ID()], holdsLease) {
			commands = append(commands, protocol.Command{Key: key.ID(), Retire: &protocol.Retire{}})
		}
	}
	return checkEveryReplica(a.sendCommands(ctx, commands, noKeys))
}

// listCommands returns commands that only merge the history, unless the key is new here or returns.
func (s stockArrival) listCommands(
	members []chain.ClaimMember, statuses []*protocol.KeyStatus,
) (commands []protocol.Command) {
	noMembers := make([]chain.ClaimMember, len(members))
	if s.export != nil {
		for _, vote := range s.export.EarlierVotes {
			commands = append(commands, protocol.Command{Key: s.key.ID(), Initialize: &protocol.Initialize{
				Members: noMembers, History: &protocol.ProtectionState{HighWaterMark: vote.Position},
				LastIssued: &protocol.SignPayload{Message: vote},
			}})
		}
	}
	last := protocol.Command{Key: s.key.ID(), Initialize: &protocol.Initialize{Members: noMembers}}
	if s.Record != nil {
		last.Initialize.History, last.Initialize.LastIssued = &s.Record.ProtectionState, s.Record.LastIssued
	}
	switch {
	case s.replacesLostLogs(statuses):
		last.Initialize.Members = members
	case s.key.Activated:
	case slices.ContainsFunc(statuses, holdsLease), s.isRepetition && slices.ContainsFunc(statuses, hasLoggedLease):
		last.Initialize.Members = listRetiredMembers(statuses)
	default:
		last.Initialize.Members, last.Transfer = members, s.transfer
	}
	return append(commands, last)
}

// replacesLostLogs reports whether the state file of an activated key is as final as it would be in a new cluster. The
// file of an earlier import is not, since the lost logs may have had later votes.
func (s stockArrival) replacesLostLogs(statuses []*protocol.KeyStatus) bool {
	return s.key.Activated && s.isAboveLeases && !hasCompleteLogs(statuses) &&
		!slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
			return status.Retired || status.HighWaterMark.Height >= s.Record.HighWaterMark.Height
		})
}

func isRetired(status *protocol.KeyStatus) bool { return status.Retired }

func hasLoggedLease(status *protocol.KeyStatus) bool { return status.HasLoggedLease }

func listRetiredMembers(statuses []*protocol.KeyStatus) []chain.ClaimMember {
	members := make([]chain.ClaimMember, statuses[0].Replica.Count)
	for _, status := range statuses {
		if status.Retired {
			members[status.Replica.Index] = status.Replica.Member
		}
	}
	return members
}

func (a *Admin) checkNotRetired(keys []registry.Key, statuses map[protocol.KeyID][]*protocol.KeyStatus) error {
	current := a.GetRegistry()
	for _, key := range keys {
		switch key = current.Keys[key.ID()]; {
		case key.Export != nil:
			return fmt.Errorf("key %q has left cluster %q again: take it from the signer that now has it",
				key.Name, current.Cluster.Name)
		case slices.ContainsFunc(statuses[key.ID()], isRetired):
			return fmt.Errorf("key %q is retired on a replica of cluster %q: %s",
				key.Name, current.Cluster.Name, describeRetirementRemedy(key))
		}
	}
	return nil
}

func describeRetirementRemedy(key registry.Key) string {
	return fmt.Sprintf("if no other signer has it, `haltsafe signer resume --chain-id %s --key %s` ends the retirement",
		key.ChainID, key.Name)
}

// checkUpgraded fails if a replica that has answered would not compare a stock chain with the block of its trust root.
func (a *Admin) checkUpgraded(all replies) error {
	var errs []error
	for index, reply := range all {
		if reply.status != nil && reply.status.ControlVersion < control.Version {
			errs = append(errs, fmt.Errorf("replica %s runs release 0.4.0, which would sign for a chain that was reset "+
				"under its ID: upgrade it first", a.GetRegistry().Cluster.Members[index].Name))
		}
	}
	return errors.Join(errs...)
}
