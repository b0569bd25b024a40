package safety

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// ToProto returns the durable part of the state, except for the chain data of its migration.
func (k *KeyState) ToProto() *signerpb.LogKey {
	state, genesisHash := k.record.state, k.GetGenesisHash()
	wire := &signerpb.LogKey{
		Key:           uint64(k.id),
		Mark:          state.HighWaterMark.ToProto(),
		Lock:          state.Lock.ToProto(),
		Missing:       k.missing.ToProto(),
		BurnHeight:    state.FencedRounds.Height,
		BurnRound:     state.FencedRounds.Round,
		LockUnknown:   state.FencedRounds.LockUnknown,
		Initialized:   k.provenance != protocol.ProvenanceUnknown,
		Restored:      k.provenance <= protocol.ProvenanceRestored,
		Imported:      k.provenance == protocol.ProvenanceImported,
		Launched:      k.isLaunched,
		RetiredBelow:  k.retiredBelow,
		ForeignHeight: k.foreignHeight,
		GenesisHash:   genesisHash[:],
		LogProcesses:  k.logProcesses,
		AwaitedPeers:  k.awaitedPeers,
		EpochNumber:   k.highestEpochNumber,
		Vetoed:        k.isVetoed,
	}
	for _, stored := range k.registrations {
		wire.Registrations = append(wire.Registrations, stored.toProto())
	}
	for _, vote := range k.droppedVotes {
		wire.Votes = append(wire.Votes, &signerpb.LogVote{Message: vote.ToProto(), Ballot: uint64(vote.Ballot)})
	}
	for _, entry := range k.record.entries {
		if entry.Height == state.HighWaterMark.Height {
			vote := &signerpb.LogVote{Message: entry.ToProto(), Issued: entry.isIssued, Ballot: uint64(entry.ballot)}
			wire.Votes = append(wire.Votes, vote)
		}
	}
	for index := range k.machines {
		wire.Machines = append(wire.Machines, k.machines[index][:])
	}
	if k.migration.Claim != nil {
		wire.Migration = protocol.EncodeJSON(k.migration.WithoutChainData())
	}
	return wire
}

// GetGenesisHash returns the genesis hash of the chain that the state belongs to, or zero.
func (k *KeyState) GetGenesisHash() chain.Hash {
	if k.chain == nil {
		return k.genesisHash
	}
	return cmp.Or(k.chain.genesisHash, k.genesisHash)
}

// ReplayVote repeats the acceptance of a vote in the log.
func (k *KeyState) ReplayVote(wire *signerpb.LogVote) error {
	k.assertReplaying()
	vote, err := protocol.SignPayloadFromProto(wire.GetMessage())
	if err != nil {
		return err
	}
	// A skip can be accepted again after its entry is gone.
	k.record.removeEntries(func(entry *Entry) bool { return entry.Position == vote.Position })
	entry := k.record.Add(&protocol.AcceptRequest{SignPayload: vote})
	entry.ballot = lease.Ballot(wire.GetBallot())
	// A single replica is its own majority.
	entry.isIssued = wire.GetIssued() || k.process.Count == 1
	return nil
}

// ReplayIssued repeats the log's note that the vote at position is issued.
func (k *KeyState) ReplayIssued(position chain.Position) {
	k.assertReplaying()
	if entry := k.record.Find(position); entry != nil {
		entry.isIssued = true
	}
}

// ReplayState replaces the durable state with the result of ToProto.
func (k *KeyState) ReplayState(wire *signerpb.LogKey) error {
	k.assertReplaying()
	earlierMark := k.GetHighWaterMark()
	mark, markErr := chain.PositionFromProto(wire.GetMark())
	lock, lockErr := protocol.LockFromProto(wire.GetLock())
	missing, missingErr := chain.PositionFromProto(wire.GetMissing())
	errs := []error{markErr, lockErr, missingErr}
	if mark.Compare(earlierMark) < 0 {
		errs = append(errs, fmt.Errorf("key %v has mark %v after mark %v", k.id, mark, earlierMark))
	}
	k.durableState = durableState{
		provenance: decodeProvenance(wire), missing: missing, retiredBelow: wire.GetRetiredBelow(),
		logProcesses: wire.GetLogProcesses(), foreignHeight: wire.GetForeignHeight(), awaitedPeers: wire.GetAwaitedPeers(),
		highestEpochNumber: wire.GetEpochNumber(), isLaunched: wire.GetLaunched(), isVetoed: wire.GetVetoed(),
	}
	for _, stored := range wire.GetRegistrations() {
		k.registrations = append(k.registrations, decodeRegistration(stored))
	}
	for _, vote := range wire.GetVotes() {
		errs = append(errs, k.ReplayVote(vote))
	}
	fenced := protocol.FencedRounds{
		Height:      wire.GetBurnHeight(),
		Round:       wire.GetBurnRound(),
		LockUnknown: wire.GetLockUnknown(),
	}
	k.record.merge(protocol.ProtectionState{HighWaterMark: mark, Lock: lock, FencedRounds: fenced})
	if len(wire.GetGenesisHash()) > 0 {
		errs = append(errs, chain.CopyExact("genesis hash", k.genesisHash[:], wire.GetGenesisHash()))
	}
	for index, machine := range wire.GetMachines()[:min(len(wire.GetMachines()), len(k.machines))] {
		errs = append(errs, chain.CopyExact("machine identity", k.machines[index][:], machine))
	}
	if len(wire.GetMigration()) > 0 {
		errs = append(errs, json.Unmarshal(wire.GetMigration(), &k.migration), k.migration.Validate())
	}
	return errors.Join(errs...)
}

// ReplayChainData completes the migration of the last ReplayState.
func (k *KeyState) ReplayChainData(table *protocol.ChainDataTable, indexes []uint32) error {
	return table.RestoreChainData(k.migration, indexes)
}

func decodeProvenance(wire *signerpb.LogKey) protocol.Provenance {
	switch {
	case !wire.GetInitialized():
		return protocol.ProvenanceUnknown
	case wire.GetRestored():
		return protocol.ProvenanceRestored
	case wire.GetImported():
		return protocol.ProvenanceImported
	}
	return protocol.ProvenanceComplete
}

// FinishReplay keeps only the votes that are known to be issued: a restored disk may hold a vote that a later process,
// which never saw it, has replaced with another.
func (k *KeyState) FinishReplay(hasRestoreEvidence bool) {
	k.assertReplaying()
	k.dropUnissued(nil)
	if hasRestoreEvidence {
		k.provenance = min(k.provenance, protocol.ProvenanceRestored)
		k.logProcesses = nil
	}
}

func (k *KeyState) assertReplaying() {
	assertInvariant(k.chain == nil, "the log is replayed before the key is active")
}
