package replication

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// EncodeNewKeys returns the log record that marks keys as intact. It is only for keys that have just
// been generated, while no replica runs.
func EncodeNewKeys(keys []protocol.Key) []byte {
	wire := &signerpb.LogBatch{Version: protocol.LogVersion}
	for _, key := range keys {
		wire.Keys = append(wire.Keys, &signerpb.LogKey{Key: uint64(key.ID()), Initialized: true})
	}
	return chain.MustMarshal(wire)
}

func sortKeys[Key cmp.Ordered, Value any](values map[Key]Value) []Key {
	return slices.Sorted(maps.Keys(values))
}

func (replica *Replica) encodeBatch(batch *batch) []byte {
	wire := &signerpb.LogBatch{Version: protocol.LogVersion, StartCount: replica.incarnation.Counter}
	// The keys of a burst vote alike, so neighbors share one wire message.
	votes, issued := make([]signerpb.LogVote, len(batch.votes)), make([]signerpb.LogIssued, len(batch.issued))
	wire.Votes, wire.Issued = make([]*signerpb.LogVote, len(votes)), make([]*signerpb.LogIssued, len(issued))
	for index, vote := range batch.votes {
		if index > 0 && vote.entry.Vote == batch.votes[index-1].entry.Vote {
			votes[index].Message = votes[index-1].Message
		} else {
			votes[index].Message = vote.entry.ToProto()
		}
		votes[index].Key, wire.Votes[index] = uint64(vote.key.id), &votes[index]
	}
	for index, vote := range batch.issued {
		issued[index].Key, issued[index].Position = uint64(vote.key.id), vote.entry.Position.ToProto()
		wire.Issued[index] = &issued[index]
	}
	for _, key := range batch.keys {
		wire.Keys = append(wire.Keys, encodeKey(key))
	}
	for _, certificate := range batch.certificates {
		wire.Certificates = append(wire.Certificates, certificate.ToProto())
	}
	for _, update := range batch.memories {
		wire.Memories = append(wire.Memories, &signerpb.LogMemory{ChainId: update.chainID, Memory: protocol.EncodeJSON(update.memory)})
	}
	return chain.MustMarshal(wire)
}

func encodeVote(vote *protocol.Vote, isIssued bool) *signerpb.LogVote {
	return &signerpb.LogVote{Message: vote.ToProto(), Issued: isIssued}
}

func encodeKey(key *keyState) *signerpb.LogKey {
	wire := &signerpb.LogKey{
		Key: uint64(key.id), Mark: key.Mark.ToProto(), Lock: key.Lock.ToProto(),
		BurnHeight: key.Burn.Height, BurnRound: key.Burn.Round, LockUnknown: key.Burn.LockUnknown,
		Initialized: key.initialized, Restored: key.restored, Imported: key.imported, RetiredBelow: key.retiredBelow, GenesisHash: key.genesisHash[:],
		LogProcesses: key.logProcesses, OwnClaimSequence: key.ownClaimSequence,
		StopHeight: key.leaseStop.Height, StopClearedHeight: key.leaseStop.ClearedHeight,
	}
	if key.isMissingSignature() {
		wire.Missing = key.missing.ToProto()
	}
	for _, entry := range key.Entries {
		if entry.Height == key.Mark.Height {
			wire.Votes = append(wire.Votes, encodeVote(&entry.Vote, entry.Issued))
		}
	}
	if last := key.lastUnissued; last != nil && last.Position == key.Mark && key.Find(key.Mark) == nil {
		wire.Votes = append(wire.Votes, encodeVote(last, false))
	}
	if key.machines != (protocol.Machines{}) {
		for index := range key.machines {
			wire.Machines = append(wire.Machines, key.machines[index][:])
		}
	}
	if key.migration != (protocol.Migration{}) {
		wire.Migration = protocol.EncodeJSON(key.migration)
	}
	return wire
}

// replayLog loads the log. Of the accepted votes it keeps only those known to be issued: a restored disk
// may hold a vote that a later process, which never saw it, has replaced with another.
func (replica *Replica) replayLog(records [][]byte) error {
	for index, record := range records {
		wire, err := protocol.DecodeLogBatch(record)
		if err == nil {
			err = replica.replayBatch(wire)
		}
		if err != nil {
			return fmt.Errorf("log record %d: %w", index, err)
		}
	}
	for _, key := range replica.records {
		key.lastUnissued = key.getLastVote()
		key.RemoveEntries(func(entry *entry) bool { return !entry.Issued })
	}
	return nil
}

func (replica *Replica) replayBatch(wire *signerpb.LogBatch) error {
	replica.incarnation.Counter = max(replica.incarnation.Counter, wire.StartCount)
	for _, vote := range wire.Votes {
		if err := replica.replayVote(replica.getRecord(protocol.KeyID(vote.GetKey())), vote); err != nil {
			return err
		}
	}
	for _, issued := range wire.Issued {
		position, err := chain.PositionFromProto(issued.GetPosition())
		if err != nil {
			return err
		}
		if entry := replica.getRecord(protocol.KeyID(issued.GetKey())).Find(position); entry != nil {
			entry.Issued = true
		}
	}
	for _, key := range wire.Keys {
		if err := replica.replayKey(key); err != nil {
			return err
		}
	}
	for _, entry := range wire.Certificates {
		certificate, err := protocol.CertificateFromProto(entry)
		if err != nil {
			return err
		}
		replica.getChain(certificate.ChainID).certificates[certificate.Kind] = certificate.Certificate
	}
	for _, entry := range wire.Memories {
		var memory protocol.Memory
		if err := json.Unmarshal(entry.GetMemory(), &memory); err != nil {
			return err
		}
		if _, err := replica.getChain(entry.GetChainId()).memory.merge(memory); err != nil {
			return err
		}
	}
	return nil
}

func (replica *Replica) replayVote(key *keyState, wire *signerpb.LogVote) error {
	vote, err := protocol.VoteFromProto(wire.GetMessage())
	if err != nil {
		return err
	}
	// A skip can be accepted again after its entry is gone.
	key.RemoveEntries(func(entry *entry) bool { return entry.Position == vote.Position })
	// A single replica is its own majority.
	if entry := key.Accept(vote); wire.GetIssued() || replica.config.Count == 1 {
		entry.Issued = true
	}
	return nil
}

func (replica *Replica) replayKey(wire *signerpb.LogKey) error {
	key := replica.getRecord(protocol.KeyID(wire.GetKey()))
	earlier := key.History
	key.durableState = durableState{
		initialized: wire.GetInitialized(), restored: wire.GetRestored(), imported: wire.GetImported(), retiredBelow: wire.GetRetiredBelow(),
		logProcesses: wire.GetLogProcesses(), ownClaimSequence: wire.GetOwnClaimSequence(),
		leaseStop: lease.Stop{Height: wire.GetStopHeight(), ClearedHeight: wire.GetStopClearedHeight()},
	}
	mark, markErr := chain.PositionFromProto(wire.GetMark())
	lock, lockErr := protocol.LockFromProto(wire.GetLock())
	missing, missingErr := chain.PositionFromProto(wire.GetMissing())
	key.missing = missing
	errs := []error{markErr, lockErr, missingErr}
	if mark.Compare(earlier.Mark) < 0 {
		errs = append(errs, fmt.Errorf("key %v has mark %v after mark %v", key.id, mark, earlier.Mark))
	}
	for _, vote := range wire.GetVotes() {
		errs = append(errs, replica.replayVote(key, vote))
	}
	key.Merge(protocol.History{Mark: mark, Lock: lock, Burn: protocol.Burn{Height: wire.GetBurnHeight(), Round: wire.GetBurnRound(), LockUnknown: wire.GetLockUnknown()}})
	if len(wire.GetGenesisHash()) > 0 {
		errs = append(errs, chain.CopyExact("genesis hash", key.genesisHash[:], wire.GetGenesisHash()))
	}
	for index, machine := range wire.GetMachines()[:min(len(wire.GetMachines()), len(key.machines))] {
		errs = append(errs, chain.CopyExact("machine identity", key.machines[index][:], machine))
	}
	if len(wire.GetMigration()) > 0 {
		errs = append(errs, json.Unmarshal(wire.GetMigration(), &key.migration), validateMigration(key.migration))
	}
	return errors.Join(errs...)
}

func validateMigration(migration protocol.Migration) error {
	if migration.Claim == nil || migration.Handover != nil && migration.Handover.Claim == nil {
		return errors.New("stored migration has no claim")
	}
	return nil
}
