package chainwatch

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/lease"
)

// rootSaveInterval bounds the writes of a chain whose voting powers change with every block.
const rootSaveInterval = 10 * time.Minute

// TrustRoot is the validator set from which a replica that starts verifies a chain. It is kept with the
// configuration, so that a restarted or restored replica does not take it from a node.
type TrustRoot struct {
	// Revision counts the times that the administrator has discarded the root.
	Revision uint64 `json:"revision"`
	Height   int64  `json:"height,omitempty"`
	// Validators is empty until an RPC has shown a block, whose validators are then trusted.
	Validators validatorSet `json:"validators,omitempty"`
}

// GetRank orders the roots of one chain, by revision and then by height.
func (r TrustRoot) GetRank() uint64 { return lease.CombineRank(r.Revision, r.Height) }

// SetTrustRoot gives the stored root. A new revision discards every verified header.
func (w *Watcher) SetTrustRoot(root TrustRoot) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if root.Revision != w.root.Revision {
		w.trusted = nil
		clear(w.earlierPrecommits)
		w.rootSaveTime = time.Time{}
	}
	w.root = root
}

// takeNewTrustRoot returns the verified validators if they differ from the stored ones and a write is due, or nil.
func (w *Watcher) takeNewTrustRoot() *TrustRoot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.trusted.getHeight() <= w.root.Height || time.Since(w.rootSaveTime) < rootSaveInterval ||
		w.root.Validators.isEqual(w.trusted.validators) {
		return nil
	}
	w.rootSaveTime = time.Now()
	return &TrustRoot{w.root.Revision, w.trusted.height, w.trusted.validators}
}
