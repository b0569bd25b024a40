package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// ExportKey retires a stock key on every replica, and only then returns it with its final record.
// Repeating it returns the same record. A key of a Haltsafe chain moves only by migration: it keeps
// signing, and the result has its current record but no private key.
// checkDestination sees a stock key and its current record while the key still signs.
// abandonedHeight, unless zero, states that no node has committed the block on which the key is locked at that height.
func (a *Admin) ExportKey(
	ctx context.Context, name string, abandonedHeight int64, checkDestination func(KeyImport) error,
) (KeyImport, error) {
	if err := a.waitForMajority(ctx); err != nil {
		return KeyImport{}, err
	}
	key, err := a.GetRegistry().FindKey(name)
	if err != nil {
		return KeyImport{}, err
	}
	if !key.Stock {
		if err := a.GetRegistry().FindUnconfirmedPins().CheckChain(key.ChainID); err != nil {
			return KeyImport{}, err
		}
		record, err := mergeRecords(a.GetRegistry().Cluster, key, a.readStatuses(ctx, key)[key.ID()])
		// No log holds a stated former height, and a file names no genesis.
		if minHeight := a.GetRegistry().GetMinimumHeights()[key.ID()]; minHeight > record.HighWaterMark.Height {
			record.HighWaterMark, record.LastIssued = chain.Position{Height: minHeight}, nil
		}
		return KeyImport{KeySpec: KeySpec{Name: key.Name, ChainID: key.ChainID}, Record: &record}, err
	}
	current, err := a.readKeys([]registry.Key{key})
	if err != nil {
		return KeyImport{}, err
	}
	// The retirement checks whether the record is complete.
	all := a.sendCommands(ctx, nil, selectKeys(key))
	record, _ := mergeRecords(a.GetRegistry().Cluster, key, all.groupByKey()[key.ID()])
	if key.Export != nil {
		record = newExportedRecord(key)
	} else if err := checkLockedPrevoteDelivery(key, record, all); err != nil {
		return KeyImport{}, err
	}
	mayChainWait := func(record *interchange.Record) bool {
		return key.Export == nil && hasAttachment(all, key) &&
			mayNeedVote(all.groupByKey()[key.ID()], record.HighWaterMark.Height)
	}
	current[0].Record, current[0].MayChainWait = &record, mayChainWait(&record)
	if err := checkDestination(current[0]); err != nil {
		return KeyImport{}, err
	}
	exports, err := a.exportKeys(ctx, []registry.Key{key}, &registry.Registry{}, abandonedHeight)
	if err != nil {
		return KeyImport{}, err
	}
	exported := exports[0]
	exported.MayChainWait = mayChainWait(exported.Record)
	// A key file repeats its last vote only from the signature, and a halted chain may need that vote.
	if last := exported.Record.LastIssued; last != nil {
		exported.Record.Signature = new(exported.PrivateKey.Sign(last.SignBytes(key.ChainID)))
	}
	return exported, nil
}

// checkLockedPrevoteDelivery fails if the lock may have substituted the last vote for a node's request, and no node has
// it. A key file repeats a vote only to a node that asks for the same one.
func checkLockedPrevoteDelivery(key registry.Key, record interchange.Record, all replies) error {
	last, statuses := record.LastIssued, all.groupByKey()[key.ID()]
	if last == nil || !privval.IsLockedPrevote(last.Message, record.Lock) ||
		slices.ContainsFunc(statuses, isRetired) || !mayNeedVote(statuses, last.Height) {
		return nil
	}
	var err error
	for _, reply := range all {
		if reply.status == nil {
			continue
		}
		for _, node := range reply.status.Attachments {
			if node.Key.ID() != key.ID() {
				continue
			}
			if node.DeliveredPrevote == last.Position {
				return nil
			}
			err = fmt.Errorf("no node is known to have the last vote of key %q, %v, and a key file may be unable to "+
				"deliver it: run the node until its consensus_state has that vote, stop it, and repeat the command. "+
				"If the chain does not need the vote, `haltsafe signer detach --key %[1]s` ends this check",
				key.Name, last.Message)
		}
	}
	return err
}

func hasAttachment(all replies, key registry.Key) bool {
	return slices.ContainsFunc(all, func(reply reply) bool {
		return reply.status != nil && slices.ContainsFunc(reply.status.Attachments, func(node privval.AttachmentStatus) bool {
			return node.Key.ID() == key.ID()
		})
	})
}

func mayNeedVote(statuses []*protocol.KeyStatus, height int64) bool {
	return !slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return status.IsChainIndependent || status.Lease.View.Height >= height
	})
}

// exportKeys hands stock keys to the cluster of destination, which is an empty registry for a file.
func (a *Admin) exportKeys(
	ctx context.Context, keys []registry.Key, destination *registry.Registry, abandonedHeight int64,
) ([]KeyImport, error) {
	exports, err := a.readKeys(keys)
	if err != nil {
		return nil, err
	}
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	attempt := &exportAttempt{Admin: a, keys: keys, destination: destination, token: rand.Uint64() | 1}
	attempt.abandonedHeight, attempt.lastVotes = abandonedHeight, map[protocol.KeyID]*protocol.SignPayload{}
	// Whatever can refuse the export is checked while the keys still sign.
	if _, err := attempt.readExports(ctx); err != nil {
		return nil, err
	}
	if err := a.editKeys(ctx, keys, activateUnlessExported); err != nil {
		return nil, err
	}
	if err := attempt.retireKeys(ctx); err != nil {
		return nil, fmt.Errorf("the keys may have stopped signing; repeat the command: %w", err)
	}
	for index, key := range keys {
		key = a.GetRegistry().Keys[key.ID()]
		exports[index].export, exports[index].isNewExport = key.Export, key.Export.ID == attempt.token
		exports[index].transfer = attempt.transfers[key.ID()]
		exports[index].Record = new(newExportedRecord(key))
		if vote, isWithheld := attempt.lastVotes[key.ID()]; isWithheld {
			exports[index].Record.LastIssued = vote
		}
	}
	return exports, nil
}

func activateUnlessExported(key *registry.Key) { key.Activated = key.Activated || key.Export == nil }

func newExportedRecord(key registry.Key) interchange.Record {
	return interchange.Record{
		PublicKey: key.PublicKey, ProtectionState: key.Export.History, LastIssued: key.Export.LastIssued,
	}
}

// exportAttempt is one run of an export, or of its repetition.
type exportAttempt struct {
	*Admin
	keys        []registry.Key
	destination *registry.Registry
	token       uint64
	// abandonedHeight is that of ExportKey.
	abandonedHeight int64
	// lastVotes has an entry for each key whose last vote is unsigned and conflicts with its lock: that vote if this
	// attempt may sign it, or nil. It is not stored, so every repetition needs the statement, and asks the RPCs again.
	lastVotes map[protocol.KeyID]*protocol.SignPayload
	// transfers is nil until the keys are retired. It is not stored, so no repetition can pass a lease on again.
	transfers map[protocol.KeyID]*lease.Transfer
}

// retireKeys stops the keys on every replica, and then stores their final records in every registry.
//
// Attempts may overlap, even from two admin homes. Each one reads the registry after its retirement, and succeeds only
// if its token is still the replicas' latest after its write. So a later attempt finds the export of one that has
// succeeded. The first write only raises the revisions, above the delayed write of any attempt that has failed.
func (e *exportAttempt) retireKeys(ctx context.Context) error {
	commands := make([]protocol.Command, len(e.keys))
	for index, key := range e.keys {
		commands[index] = protocol.Command{Key: key.ID(), Retire: &protocol.Retire{}}
		commands[index].LeaseReleaseToken = e.token
	}
	all := e.sendCommands(ctx, commands, selectKeys(e.keys...))
	if err := all.joinErrors(); err != nil {
		return err
	}
	e.transfers = map[protocol.KeyID]*lease.Transfer{}
	for id, statuses := range all.groupByKey() {
		leaseReleases := make([]*lease.LeaseRelease, len(all))
		for _, status := range statuses {
			leaseReleases[status.Replica.Index] = status.Lease.GetLeaseRelease()
		}
		e.transfers[id] = lease.CombineLeaseReleases(e.token, leaseReleases)
	}
	for _, isFinalWrite := range []bool{false, true} {
		exports, err := e.readExports(ctx)
		if err != nil {
			return err
		}
		current, next := e.GetRegistry(), e.newChange()
		for id, export := range exports {
			key := current.Keys[id]
			if isFinalWrite {
				key.Activated, key.Export = false, export
			}
			next.setKey(current, key)
		}
		if err := e.mergeChange(next); err != nil {
			return err
		}
	}
	_, err := e.readExports(ctx)
	if err == nil && slices.ContainsFunc(e.keys, func(key registry.Key) bool {
		return e.GetRegistry().Keys[key.ID()].Export == nil
	}) {
		return errors.New("another command has changed the keys' registry entries")
	}
	return err
}

// readExports synchronizes the registry with every replica, and returns each key's stored or planned export.
func (e *exportAttempt) readExports(ctx context.Context) (map[protocol.KeyID]*registry.Export, error) {
	all := e.synchronize(ctx, selectKeys(e.keys...))
	if err := all.joinErrors(); err != nil {
		return nil, fmt.Errorf("retiring a stock key needs every replica: %w", err)
	}
	isSuperseded := func(status *protocol.KeyStatus) bool { return e.transfers != nil && status.RetireToken != e.token }
	exports, statusesByKey := map[protocol.KeyID]*registry.Export{}, all.groupByKey()
	for _, key := range e.keys {
		statuses := statusesByKey[key.ID()]
		if len(statuses) < len(all) || slices.ContainsFunc(statuses, isSuperseded) {
			return nil, fmt.Errorf("a replica has restarted, or another command has changed key %q", key.Name)
		}
		if isMigration := !e.destination.Cluster.ID.IsZero(); isMigration && e.transfers == nil && wouldLoseLease(statuses) {
			return nil, fmt.Errorf("key %q would lose its lease, because a replica of cluster %q is cut off from its peers, "+
				"so no key was retired: restore the links that `haltsafe signer status` names, and repeat the command",
				key.Name, e.GetRegistry().Cluster.Name)
		}
		var err error
		if exports[key.ID()], err = e.planExport(e.GetRegistry().Keys[key.ID()], statuses); err != nil {
			return nil, err
		}
		if err := e.decideWithheldVote(ctx, e.GetRegistry().Keys[key.ID()], exports[key.ID()], statuses); err != nil {
			return nil, err
		}
	}
	return exports, nil
}

func (e *exportAttempt) planExport(key registry.Key, statuses []*protocol.KeyStatus) (*registry.Export, error) {
	destination := e.destination.Cluster.ID
	record, err := mergeRecords(e.GetRegistry().Cluster, key, statuses)
	switch stored := key.Export; {
	case stored == nil:
	case record.HighWaterMark.Compare(stored.History.HighWaterMark) > 0:
		return nil, fmt.Errorf("key %q has signed %v since its export at %v: once no other signer has it, repeat "+
			"`haltsafe key import` with --no-history", key.Name, record.HighWaterMark, stored.History.HighWaterMark)
	case stored.Destination == destination:
		return stored, nil
	case stored.Destination.IsZero():
		return nil, newExportedToFileError(key)
	default:
		return nil, fmt.Errorf("key %q has moved to cluster %v: take it from there", key.Name, stored.Destination)
	}
	if err != nil {
		return nil, err
	}
	export := &registry.Export{
		ID: e.token, Destination: destination, History: record.ProtectionState, LastIssued: record.LastIssued,
	}
	if previous := e.destination.Keys[key.ID()].Export; previous != nil {
		export.PreviousID = previous.ID
	}
	logs := collectLogs(e.GetRegistry().Cluster, statuses)
	for _, slot := range logs.ListRecentSlots(record.HighWaterMark.Height) {
		vote, found := logs.ChooseVote(slot)
		// The destination takes every carried vote as issued.
		switch {
		case !found:
		case slot != record.HighWaterMark:
			if safety.MayExportEarlierVote(vote, record.ProtectionState) {
				export.EarlierVotes = append(export.EarlierVotes, vote.Message)
			}
		case safety.IsUnissuedAgainstLock(vote, record.Lock):
			export.LastIssued = nil
		}
	}
	return export, nil
}

// decideWithheldVote sets lastVotes if the last vote of export is unsigned and conflicts with the lock. It fails if the
// chain may need that vote, and the operator has not abandoned the lock.
func (e *exportAttempt) decideWithheldVote(
	ctx context.Context, key registry.Key, export *registry.Export, statuses []*protocol.KeyStatus,
) error {
	mark, lock := export.History.HighWaterMark, export.History.Lock
	vote, found := collectLogs(e.GetRegistry().Cluster, statuses).ChooseVote(mark)
	if !found || !safety.IsUnissuedAgainstLock(vote, lock) {
		return nil
	}
	e.lastVotes[key.ID()] = nil
	if !mayNeedVote(statuses, mark.Height) || key.Export != nil && !export.Destination.IsZero() {
		return nil
	}
	// A retired key no longer follows the chain.
	reports, all := e.inspectChain(ctx, key.ChainID, nil)
	switch {
	case slices.ContainsFunc(reports, func(report chainwatch.Report) bool { return report.Height >= mark.Height }):
		return nil
	case !export.Destination.IsZero():
		return fmt.Errorf("key %q cannot migrate while its last vote, %v, is unsigned and conflicts with its lock: %s",
			key.Name, vote.Message, describeRetirementRemedy(key))
	case e.abandonedHeight != mark.Height:
		alternative := "repeat the command once an RPC shows that height"
		if key.Export == nil {
			alternative = describeRetirementRemedy(key)
		}
		return fmt.Errorf("the last vote of key %q, %v, is unsigned and conflicts with its lock on block %v. "+
			"Signing it forks the chain if any node has committed that block. Once the other validators confirm that "+
			"none has, add --abandon-lock %d. Otherwise, %s", key.Name, vote.Message, lock.Block.Hash, mark.Height, alternative)
	}
	err := all.joinErrors()
	if len(reports) > 0 {
		err = errors.Join(err, chainwatch.CheckHalt(reports, mark.Height-1))
	}
	if err != nil {
		return fmt.Errorf("no RPC shows whether height %d has a block: attach another operator's node with "+
			"--reference-rpc, or `haltsafe signer detach --key %s` to rely on your statement alone: %w",
			mark.Height, key.Name, err)
	}
	e.lastVotes[key.ID()] = &protocol.SignPayload{Message: vote.Message}
	return nil
}

func newExportedToFileError(key registry.Key) error {
	return fmt.Errorf("key %q was exported to a file: import it from the signer that now has it", key.Name)
}

// mergeRecords fails unless a majority has proved its record complete: a fenced one may be a restore.
func mergeRecords(
	cluster registry.Cluster, key registry.Key, statuses []*protocol.KeyStatus,
) (interchange.Record, error) {
	record, completeCount, presentHeight := interchange.Record{PublicKey: key.PublicKey}, 0, int64(0)
	for _, status := range statuses {
		if hasCompleteRecord(key, status) {
			completeCount++
		}
		record.ProtectionState = record.ProtectionState.Merge(status.ProtectionState)
		presentHeight = max(presentHeight, status.Lease.View.PresentHeight, status.Lease.Stop.Height)
	}
	if len(statuses) == 0 || !protocol.IsMajority(completeCount, statuses[0].Replica.Count) {
		remedy := "see `haltsafe signer status`"
		if key.Stock && key.Activated && slices.ContainsFunc(statuses, isRetired) {
			remedy = describeRetirementRemedy(key)
		} else if key.Stock {
			remedy = "it needs a lease first; " + remedy
		}
		return record, fmt.Errorf("key %q is unfenced on %d replicas, so its record may be incomplete: %s",
			key.Name, completeCount, remedy)
	}
	if presentHeight > record.HighWaterMark.Height {
		return record, fmt.Errorf("the record of key %q is incomplete: commit %d has a precommit above its mark %v; "+
			"it needs a lease first", key.Name, presentHeight, record.HighWaterMark)
	}
	if slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.IsRecovering }) {
		return record, fmt.Errorf("the record of key %q may be incomplete: no commit has a precommit that it has signed "+
			"since its recovery; let its node catch up and sign a block first", key.Name)
	}
	// The retirement may have interrupted a vote that the chain needs.
	if vote, found := collectLogs(cluster, statuses).ChooseVote(record.HighWaterMark); found {
		record.LastIssued = &protocol.SignPayload{Message: vote.Message}
	}
	for _, status := range statuses {
		if status.LastIssued != nil && status.LastIssued.Position == record.HighWaterMark {
			record.LastIssued = status.LastIssued
		}
	}
	return record, nil
}

func hasCompleteRecord(key registry.Key, status *protocol.KeyStatus) bool {
	switch {
	case !key.Stock:
		return status.Fence == nil
	case status.Retired:
		// Only an export that has passed this check retires an activated key.
		return key.Activated && status.IsRecordComplete
	case key.Activated && status.Lease.HasCompleteLogs && status.HighWaterMark == chain.Position{}:
		// A key that has never signed cannot get a lease without a node.
		return true
	}
	// A key that is no validator has no fence, whatever its record.
	return status.IsRecordComplete || status.Fence == nil && status.State > protocol.StateRestored
}

func collectLogs(cluster registry.Cluster, statuses []*protocol.KeyStatus) lease.Logs {
	logs := lease.Logs{ReplicaCount: statuses[0].Replica.Count, HasOnlyKeyHolders: !hasWitness(cluster)}
	for _, status := range statuses {
		logs.Summaries = append(logs.Summaries, status.Lease.Log)
	}
	return logs
}
