package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// A claim admits a process with an empty log, because no key can have signed above its chain's height. A key of a chain
// that was reset has, so the configuration holds such marks too.

// GetMarksAboveChain returns the marks that the configuration must hold.
func (r *Replica) GetMarksAboveChain() map[protocol.KeyID]chain.Position {
	marks := map[protocol.KeyID]chain.Position{}
	for _, key := range r.activeKeys {
		if mark := key.getMarkAboveChain(); !key.Stock && mark.Height > 0 {
			marks[key.id] = mark
		}
	}
	return marks
}

func (k *keyState) getMarkAboveChain() chain.Position {
	height := max(k.chain.root.Height, k.chain.certificates[protocol.KindCommit].Height+1)
	return k.GetProtectionState().GetMarkAbove(height)
}

// SetMinimumMarks raises the marks of native keys, also of those that are added later, to the configured ones.
func (r *Replica) SetMinimumMarks(marks map[protocol.KeyID]chain.Position) {
	r.minimumMarks = marks
	for id := range marks {
		if key := r.findKey(id); key != nil && !key.Stock {
			r.applyMinimumMark(key)
		}
	}
}

func (r *Replica) applyMinimumMark(key *keyState) {
	if mark := r.minimumMarks[key.id]; mark.Compare(key.GetHighWaterMark()) > 0 {
		r.mustApply(key, safety.MarkRaised{Mark: mark})
	}
}

// initializeKey also has an imported mark copied to the configuration.
func (r nativePolicy) initializeKey(key *keyState, command *protocol.Initialize) error {
	err := r.apply(key, safety.Initialized{Initialize: command})
	if key.getMarkAboveChain().Compare(r.minimumMarks[key.id]) > 0 {
		r.emitEvent(key, EventTrustRoot, fmt.Sprintf("mark %v is above the trusted height", key.GetHighWaterMark()))
	}
	return err
}
