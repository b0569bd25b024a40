package replication

import "github.com/haltsafe/haltsafe/internal/signer/protocol"

// IsLogInUse reports whether the log, with the write in flight, may hold something that an earlier log of this replica
// must not lack. It is false only while every key is a stock key whose log was lost, and nothing has happened to it.
func (r *Replica) IsLogInUse() bool { return r.isLogInUse }

// markLogInUse asks for a write, so that the caller sees the change before any later vote.
func (r *Replica) markLogInUse() {
	if !r.isLogInUse {
		r.isLogInUse, r.pending.isRequired = true, true
	}
}

// trackLogUse includes a majority of complete logs elsewhere: a resume can then use the epoch number in this one.
func (r *Replica) trackLogUse(key *keyState) {
	if r.isLogInUse {
		return
	}
	if !key.Stock || key.GetProvenance() == protocol.ProvenanceComplete || key.leaseStop.IsActive() ||
		key.holder.GetStatus().HasCompleteLogs {
		r.markLogInUse()
	}
}
