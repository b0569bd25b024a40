package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// A claim admits a process with an empty log, because no key can have signed above its chain's height. A key of a chain
// that was reset has, so the configuration holds such marks too.

// GetMarksAboveChain returns the marks that the configuration must hold.
func (r *Replica) GetMarksAboveChain() map[protocol.KeyID]protocol.ProtectionState {
	marks := map[protocol.KeyID]protocol.ProtectionState{}
	for _, key := range r.activeKeys {
		if !key.Stock && key.hasMarkAboveChain() {
			marks[key.id] = key.GetProtectionState().WithoutLock()
		}
	}
	return marks
}

func (k *keyState) hasMarkAboveChain() bool {
	height := max(k.chain.root.Height, k.chain.certificates[protocol.KindCommit].Height+1)
	return k.GetProtectionState().GetMarkAbove(height).Height > 0
}

// SetMinimumMarks raises the marks of native keys, also of those that are added later, to the configured ones.
func (r *Replica) SetMinimumMarks(marks map[protocol.KeyID]MinimumMark) {
	r.minimumMarks = marks
	for _, key := range r.activeKeys {
		if !key.Stock {
			r.applyMinimumMark(key)
		}
	}
}

// MinimumMark is what the configuration closes for a key.
type MinimumMark struct {
	protocol.ProtectionState
	// MinHeight is that of safety.MinimumHeightSet.
	MinHeight int64
}

func (r *Replica) applyMinimumMark(key *keyState) {
	r.closeSlots(key, r.minimumMarks[key.id].ProtectionState)
	r.mustApply(key, safety.MinimumHeightSet{Height: r.minimumMarks[key.id].MinHeight})
}

func (r *Replica) closeSlots(key *keyState, closed protocol.ProtectionState) {
	closed = closed.WithoutLock()
	if current := key.GetProtectionState(); current.Merge(closed) != current {
		r.mustApply(key, safety.MarkRaised{Mark: closed.HighWaterMark, FencedRounds: closed.FencedRounds})
	}
}

// initializeKey also has an imported mark copied to the configuration.
func (r nativePolicy) initializeKey(key *keyState, command *protocol.Initialize) error {
	err := r.apply(key, safety.Initialized{Initialize: command})
	if key.hasMarkAboveChain() && key.GetProtectionState().WithoutLock() != r.minimumMarks[key.id].ProtectionState {
		r.emitEvent(key, EventTrustRoot, fmt.Sprintf("mark %v is above the trusted height", key.GetHighWaterMark()))
	}
	return err
}
