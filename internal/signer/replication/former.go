package replication

import (
	"errors"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// formerState belongs to a genesis that a pin of release 0.3.0 has replaced. No decision depends on it.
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
