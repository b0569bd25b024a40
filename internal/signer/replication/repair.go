package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A signature above the marks of two replicas shows that one of them was rolled back, but not which: the
// other may only lag. Both count as restored until a record that holds the signature repairs them. If the
// whole cluster was rolled back there is no such record, and only a claim ends the state.

func (key *keyState) isMissingSignature() bool { return key.missing != chain.Position{} }

// noteMissing records that a majority lacked a signature at position, unless this record covers it.
func (replica *Replica) noteMissing(key *keyState, position chain.Position) {
	if position.Compare(key.Mark) > 0 && position.Compare(key.missing) > 0 {
		key.missing = position
		replica.saveKey(key)
		replica.emitEvent(key, EventRestored, fmt.Sprintf("a signature at %v is above the marks of a majority", position))
	}
}

// repairRecord merges another replica's history, in state, if that covers the missing signature. This replica's
// own mark proves nothing: after a halt proof it rises past signatures that the record never held.
func (replica *Replica) repairRecord(key *keyState, history protocol.History, state protocol.KeyState) {
	if !key.isMissingSignature() || state <= protocol.StateRestored || history.Mark.Compare(key.missing) < 0 {
		return
	}
	key.Merge(history)
	key.chain.raiseTop(key.Mark.Height, key.Mark.Round)
	replica.emitEvent(key, EventRepaired, fmt.Sprintf("another replica's record covers the signature at %v", key.missing))
	key.missing = chain.Position{}
	replica.saveKey(key)
}
