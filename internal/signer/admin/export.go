package admin

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// ExportKey retires a stock key on every replica, and only then returns it with its final record.
// Repeating it returns the same record. A key of a Haltsafe chain moves only by migration: it keeps
// signing, and the result has its current record but no private key.
// checkDestination sees a stock key and its current record while the key still signs.
func (a *Admin) ExportKey(ctx context.Context, name string, checkDestination func(KeyImport) error) (KeyImport, error) {
	if err := a.waitForMajority(ctx); err != nil {
		return KeyImport{}, err
	}
	key, err := a.GetRegistry().FindKey(name)
	if err != nil {
		return KeyImport{}, err
	}
	if !key.Stock {
		record, err := mergeRecords(key, a.readStatuses(ctx, key)[key.ID()])
		return KeyImport{KeySpec: KeySpec{Name: key.Name, ChainID: key.ChainID}, Record: &record}, err
	}
	current, err := a.readKeys([]registry.Key{key})
	if err != nil {
		return KeyImport{}, err
	}
	// The retirement checks whether the record is complete.
	record, _ := mergeRecords(key, a.readStatuses(ctx, key)[key.ID()])
	current[0].Record = &record
	if err := checkDestination(current[0]); err != nil {
		return KeyImport{}, err
	}
	exports, err := a.exportKeys(ctx, []registry.Key{key}, chain.Hash{})
	if err != nil {
		return KeyImport{}, err
	}
	return exports[0], nil
}

// exportKeys hands stock keys to destination, which is a cluster ID, or zero for a file.
func (a *Admin) exportKeys(ctx context.Context, keys []registry.Key, destination chain.Hash) ([]KeyImport, error) {
	exports, err := a.readKeys(keys)
	if err != nil {
		return nil, err
	}
	var unretired []registry.Key
	for _, key := range keys {
		switch key = a.GetRegistry().Keys[key.ID()]; {
		case key.Export == nil:
			unretired = append(unretired, key)
		case key.Export.Destination.IsZero() && !destination.IsZero():
			return nil, fmt.Errorf("key %q was exported to a file: import it from the signer that now has it", key.Name)
		case key.Export.Destination != destination:
			return nil, fmt.Errorf("key %q has moved to cluster %v: take it from there", key.Name, key.Export.Destination)
		}
	}
	var transfers map[protocol.KeyID]*lease.Transfer
	if len(unretired) > 0 {
		if transfers, err = a.retireKeys(ctx, unretired, destination); err != nil {
			return nil, err
		}
	}
	for index, key := range keys {
		export := a.GetRegistry().Keys[key.ID()].Export
		exports[index].transfer = transfers[key.ID()]
		exports[index].Record = &interchange.Record{
			PublicKey:       key.PublicKey,
			ProtectionState: export.History,
			LastIssued:      export.LastIssued,
		}
	}
	return exports, nil
}

// retireKeys stops the keys on every replica, and then stores their final records in the registry. It returns
// the leases that this call took from the replicas. They are not stored, so no repetition can pass them on again.
func (a *Admin) retireKeys(
	ctx context.Context, keys []registry.Key, destination chain.Hash,
) (map[protocol.KeyID]*lease.Transfer, error) {
	exports, transfers := map[protocol.KeyID]*registry.Export{}, map[protocol.KeyID]*lease.Transfer{}
	token := rand.Uint64() | 1
	readRecords := func(commands []protocol.Command) error {
		all := a.sendCommands(ctx, commands, selectKeys(keys...))
		if err := all.joinErrors(); err != nil {
			return fmt.Errorf("retiring a stock key needs every replica: %w", err)
		}
		statuses := all.groupByKey()
		for _, key := range keys {
			record, err := mergeRecords(a.GetRegistry().Keys[key.ID()], statuses[key.ID()])
			if err != nil {
				return err
			}
			exports[key.ID()] = &registry.Export{
				Destination: destination,
				History:     record.ProtectionState,
				LastIssued:  record.LastIssued,
			}
			surrenders := make([]*lease.Surrender, len(all))
			for _, status := range statuses[key.ID()] {
				surrenders[status.Replica.Index] = status.Lease.Surrender
			}
			transfers[key.ID()] = lease.CombineSurrenders(token, surrenders)
		}
		return nil
	}
	// Whatever can refuse the export is checked while the keys still sign.
	if err := readRecords(nil); err != nil {
		return nil, err
	}
	if err := a.editKeys(ctx, keys, activateKey); err != nil {
		return nil, err
	}
	commands := make([]protocol.Command, len(keys))
	for index, key := range keys {
		commands[index] = protocol.Command{Key: key.ID(), Retire: &protocol.Retire{}}
		commands[index].SurrenderToken = token
	}
	if err := readRecords(commands); err != nil {
		return nil, fmt.Errorf("the keys may have stopped signing; repeat the command: %w", err)
	}
	return transfers, a.editKeys(ctx, keys, func(key *registry.Key) {
		key.Activated = false
		key.Export = exports[key.ID()]
	})
}

// mergeRecords fails unless a majority has proved its record complete: a fenced one may be a restore.
// An activated key is retired only after this check, so its retirement stands for the proof.
func mergeRecords(key registry.Key, statuses []*protocol.KeyStatus) (interchange.Record, error) {
	record, completeCount := interchange.Record{PublicKey: key.PublicKey}, 0
	for _, status := range statuses {
		if status.Fence == nil || status.IsRecordComplete || key.Stock && key.Activated && status.Retired {
			completeCount++
		}
		record.ProtectionState = record.ProtectionState.Merge(status.ProtectionState)
	}
	if len(statuses) == 0 || !protocol.IsMajority(completeCount, statuses[0].Replica.Count) {
		return record, fmt.Errorf(
			"key %q is unfenced on %d replicas, so its record may be incomplete: see `haltsafe signer status`",
			key.Name,
			completeCount,
		)
	}
	// The retirement may have interrupted a vote that the chain needs.
	logs := lease.Logs{ReplicaCount: statuses[0].Replica.Count}
	for _, status := range statuses {
		logs.Summaries = append(logs.Summaries, status.Lease.Log)
	}
	if vote, found := logs.ChooseVote(record.HighWaterMark); found {
		record.LastIssued = &protocol.SignPayload{Message: vote.Message}
	}
	for _, status := range statuses {
		if status.LastIssued != nil && status.LastIssued.Position == record.HighWaterMark {
			record.LastIssued = status.LastIssued
		}
	}
	return record, nil
}
