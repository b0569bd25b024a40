package registry

import (
	"fmt"
	"math"
)

// Releases 0.2.0 and 0.3.0 could replace a pinned genesis. The first left the former chain's marks only in the logs,
// and the second could return to the former chain. A copy of a home with such a pin may therefore lack marks, and
// nothing in it shows that it is a copy. The pin is unconfirmed, and its keys neither sign nor move, until the
// administrator repeats it on the latest homes.

// FirstConfirmedRevision is above every TrustRoot.Revision that those releases have counted. It stands for a flag,
// because a replica of 0.4.0 drops unknown fields, and the confirmation must precede its upgrade.
const FirstConfirmedRevision = 1 << 32

// UnboundedHeight is the minimum height of a key with an unconfirmed pin.
const UnboundedHeight = math.MaxInt64

// UnconfirmedPinRemedy says how to confirm a pin.
const UnconfirmedPinRemedy = "If this admin home made the latest pin and, for a pin by 0.2.0, the replicas still " +
	"have their logs, start them and run `haltsafe signer pin --genesis FILE --latest-homes`. A false statement " +
	"allows double signatures: if only earlier copies are left, rotate the validator to a new key."

// UnconfirmedPins is a set of chain IDs.
type UnconfirmedPins map[string]bool

// FindUnconfirmedPins returns the chains whose genesis an earlier release has replaced, or may have.
func (r *Registry) FindUnconfirmedPins() UnconfirmedPins {
	pins := UnconfirmedPins{}
	for chainID, root := range r.TrustRoots {
		if root.AllowsReset && root.Revision < FirstConfirmedRevision {
			pins[chainID] = true
		}
	}
	for id := range r.Marks {
		if key, found := r.Keys[id]; found && !r.GetFormerGenesisHash(key).IsZero() {
			pins[key.ChainID] = true
		}
	}
	return pins
}

// CheckChain returns an error if chainID is in p.
func (p UnconfirmedPins) CheckChain(chainID string) error {
	if !p[chainID] {
		return nil
	}
	return fmt.Errorf("an earlier release may have changed the genesis of chain %q, and a copy of a home can lack the "+
		"marks of the former one, so nothing was changed\n%s", chainID, UnconfirmedPinRemedy)
}
