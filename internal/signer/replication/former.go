package replication

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// formerState belongs to a genesis that a pin has replaced. That pin may be wrong, so the log keeps the state. If the
// genesis is pinned again, the replica continues as after a restart, with the slots that it has used since closed.
type formerState struct {
	genesisHash chain.Hash
	logState
}

func (r *Replica) getFormerState(genesisHash chain.Hash) *formerState {
	for _, former := range r.formerStates {
		if former.genesisHash == genesisHash {
			return former
		}
	}
	former := &formerState{genesisHash, newLogState(&r.process)}
	r.formerStates = append(r.formerStates, former)
	return former
}

func (r *Replica) listFormerGenesisHashes(key *keyState) (hashes []chain.Hash) {
	for _, former := range r.formerStates {
		if former.records[key.id] != nil && key.HasFinalMark(true) {
			hashes = append(hashes, former.genesisHash)
		}
	}
	return hashes
}

// exchangeChain replaces logged with the former state of pinnedHash, or with none.
func (r *Replica) exchangeChain(logged *chainState, pinnedHash chain.Hash) {
	r.getFormerState(logged.root.GenesisHash).chains[logged.id] = logged
	delete(r.chains, logged.id)
	if pinned := r.getFormerState(pinnedHash); pinned.chains[logged.id] != nil {
		r.chains[logged.id] = pinned.chains[logged.id]
		delete(pinned.chains, logged.id)
	}
}

// exchangeRecord keeps a copy of an inactive key of another genesis than that of state. It returns the key's former
// record for state, whose slots the caller must close, or else key, which its activation relaunches.
func (r *Replica) exchangeRecord(key *keyState, state *chainState) *keyState {
	if !state.IsForeign(key.GetGenesisHash()) {
		return key
	}
	r.getFormerState(key.GetGenesisHash()).copyRecord(key)
	r.pending.hasFormerStates = true
	if pinned := r.getFormerState(state.GetGenesisHash()); pinned.records[key.id] != nil {
		key = pinned.records[key.id]
		key.FinishReplay(false)
		r.records[key.id] = key
		delete(pinned.records, key.id)
		r.saveKey(key)
	}
	return key
}

func (s *logState) copyRecord(key *keyState) {
	var attachments protocol.AttachmentTable
	wire := &signerpb.LogBatch{Keys: []*signerpb.LogKey{encodeKey(key, &attachments)}}
	wire.Shared = attachments.Values
	delete(s.records, key.id)
	if err := s.replayKeys(wire); err != nil {
		panic(fmt.Sprintf("copy the record of key %v: %v", key.id, err))
	}
}

func (r *Replica) encodeFormerStates() (encoded []*signerpb.LogFormerGenesis) {
	for _, former := range r.formerStates {
		encoded = append(encoded, &signerpb.LogFormerGenesis{
			GenesisHash: former.genesisHash[:], State: former.encodeSnapshot(),
		})
	}
	return encoded
}

func (r *Replica) replayFormerStates(wire *signerpb.LogBatch) error {
	for _, entry := range wire.Former {
		var genesisHash chain.Hash
		if err := chain.CopyExact("former genesis hash", genesisHash[:], entry.GetGenesisHash()); err != nil {
			return err
		}
		former := r.getFormerState(genesisHash)
		former.logState = newLogState(&r.process)
		if err := errors.Join(former.replayKeys(entry.GetState()), former.replayChains(entry.GetState())); err != nil {
			return err
		}
	}
	return nil
}
