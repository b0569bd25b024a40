package protocol

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// StockJoin is the part of a Join that only a stock key has.
type StockJoin struct {
	// Epoch is the one of which the sender is a member. Members of different epochs do not sign together.
	Epoch lease.Epoch `json:"epoch,omitempty"`
	// The remaining fields are set in a reply. EpochMark is the highest slot that the sender may have used in Epoch.
	EpochNumber uint64            `json:"epoch_number,omitempty"`
	EpochMark   chain.Position    `json:"epoch_mark,omitzero"`
	Votes       lease.RecentVotes `json:"votes,omitzero"`
}

// StockPeerControl is the part of a PeerControl that only stock keys have.
type StockPeerControl struct {
	Leases []KeyLease `json:"leases,omitempty"`
}

// KeyLease is the sender's state of one key's lease.
type KeyLease struct {
	Key KeyID `json:"key"`
	lease.Message
}

// StockStatus is the part of a KeyStatus that only a stock key has.
type StockStatus struct {
	Lease lease.Status `json:"lease,omitzero"`
	// IsRecordComplete means that this process has held a lease, or has imported the key with its history.
	// A retired key had that at its retirement, or has an intact log.
	IsRecordComplete bool `json:"record_complete,omitempty"`
	// IsRecovering means that no commit has a precommit from after the key's last recovery. Whatever the lease, the
	// record may then lack votes of the lost cluster.
	IsRecovering bool `json:"recovering,omitempty"`
	// IsChainIndependent means that an RPC of this replica shows a live chain that needs no key of the cluster.
	IsChainIndependent bool `json:"chain_independent,omitempty"`
	// StopHeight, unless it is zero, is the last height that the key may sign.
	StopHeight int64 `json:"stop_height,omitempty"`
	// HasLoggedLease means that the log shows a lease since the key's last arrival or retirement.
	HasLoggedLease bool `json:"logged_lease,omitempty"`
	// RetireToken is the LeaseReleaseToken of the last command that has retired the key in this process.
	RetireToken uint64 `json:"retire_token,omitempty,string"`
}

// StockCommand is the part of a Command that only a stock key has.
type StockCommand struct {
	Resume *lease.Resume `json:"resume,omitempty"`
	// Transfer goes with Initialize, and passes on the lease of a migration's source.
	Transfer *lease.Transfer `json:"transfer,omitempty"`
	// IsRecovery goes with Initialize, and says that another cluster has had the key and passes on no record.
	IsRecovery bool `json:"recovery,omitempty"`
	// LeaseReleaseToken goes with Retire, and is drawn for each attempt.
	LeaseReleaseToken uint64 `json:"surrender_token,omitempty,string"`
}

// StopHeight is the last height of a stock key before a planned halt or move.
type StopHeight struct {
	Revision uint64 `json:"revision"`
	Height   int64  `json:"height"`
	// IsLifted lets the key sign above Height. A halt there still counts as planned.
	IsLifted bool `json:"lifted,omitempty"`
}

// Excludes reports whether the key may not sign height.
func (s StopHeight) Excludes(height int64) bool { return s.GetLimit() > 0 && height > s.GetLimit() }

// GetLimit returns the last height that the key may sign, or zero for none.
func (s StopHeight) GetLimit() int64 {
	if s.IsLifted {
		return 0
	}
	return s.Height
}
