package lease

import (
	"cmp"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Status is one replica's state of a key's lease.
type Status struct {
	Epoch Epoch `json:"epoch,omitempty"`
	Held  Range `json:"held,omitzero"`
	// IsEpochDurable means that a majority is in Epoch, and has stored its number.
	IsEpochDurable bool `json:"epoch_durable,omitempty"`
	// IsCurrent means that the key may sign the chain's next height.
	IsCurrent bool `json:"current"`
	Stop      Stop `json:"stop,omitzero"`
	View      View `json:"chain,omitzero"`
	// HasCompleteLogs means that the key has a current lease, or that a majority of the logs is complete. Release 0.4.0
	// never sets it.
	HasCompleteLogs bool `json:"complete_logs,omitempty"`
	// IsIdle means that the RPCs show no recent precommit of the key, or that this replica's nodes are behind.
	IsIdle bool `json:"idle,omitempty"`
	// FirstLeaseEnd is set once the first lease of a generated key has an end, for its ClaimFloor.
	FirstLeaseEnd int64 `json:"first_lease_end,omitempty"`
	// LeaseRelease and Log are set while the key is retired.
	LeaseRelease *LeaseRelease `json:"surrender,omitempty"`
	Log          LogSummary    `json:"log,omitzero"`
	// NonIncumbentLeaseRelease replaces LeaseRelease if Terms.IsNonIncumbentHolder, so that the command line of
	// release 0.4.0 cannot pass that lease to replicas of its own release.
	NonIncumbentLeaseRelease *LeaseRelease `json:"non_incumbent_lease_release,omitempty"`
}

// GetLeaseRelease returns nil unless the key is retired.
func (s Status) GetLeaseRelease() *LeaseRelease {
	return cmp.Or(s.LeaseRelease, s.NonIncumbentLeaseRelease)
}

// HasHeldLease reports whether the epoch has or had a lease, and so a complete record.
func (s Status) HasHeldLease() bool { return s.IsCurrent || !s.Held.isEmpty() }

// HasSigningPeer reports whether another live replica is part of a majority.
func (h *Holder) HasSigningPeer() bool {
	for index, message := range h.listReplicas {
		if index != h.replica.Index && message.HasMajority {
			return true
		}
	}
	return false
}

// GetStatus describes the lease.
func (h *Holder) GetStatus() Status {
	status := Status{
		Epoch: h.epochConfig.Epoch, Held: h.terms.Held, Stop: h.terms.Stop, View: h.getView(),
		FirstLeaseEnd: h.terms.FirstLeaseEnd, IsEpochDurable: h.isEpochDurable(),
	}
	status.View.IsStale = h.isStale(status.View)
	height := status.View.Height + 1
	if !status.View.IsKnown {
		height = max(h.replica.Log.HighWaterMark.Height+1, h.terms.Held.First)
	}
	status.IsCurrent = h.IsLeased(max(height, h.heldHeight)) || h.terms.isUnbounded() && h.heldHeight == 0
	status.HasCompleteLogs = status.IsCurrent || h.hasCompleteLogs(chain.Position{})
	status.IsIdle = h.view.AreNodesBehind ||
		status.View.IsKnown && (!status.View.IsValidator || status.View.PresentHeight == 0)
	if h.replica.IsRetired {
		status.LeaseRelease = h.leaseRelease
		if h.leaseRelease != nil && h.leaseRelease.Terms.IsNonIncumbentHolder() {
			status.LeaseRelease, status.NonIncumbentLeaseRelease = nil, h.leaseRelease
		}
		status.Log = h.replica.Log
	}
	return status
}

// isStale reports whether the chain may be above view: no replica has confirmed its height recently, or the key has
// signed beyond the halt that it shows.
func (h *Holder) isStale(view View) bool {
	confirmsHeight := func(message Message) bool {
		return message.View.IsKnown && !message.View.IsStale && message.View.Height == view.Height
	}
	isOvertaken := view.IsHalted && h.replica.Log.HighWaterMark.Height > view.Height+1
	return view.IsKnown && (h.countReplicas(confirmsHeight) == 0 || isOvertaken)
}

// StaleViewFence replaces every fence whose remedy would rest on a stale View.
var StaleViewFence = Fence{
	Missing: "a lease, and the view of the chain is stale",
	Remedy:  "Let the node catch up, or attach a faster RPC server with `haltsafe signer attach --rpc URL`",
}

// NeverResetCondition is what an operator must know of a key whose home predates its chain.
const NeverResetCondition = "that the chain has never restarted at lower heights under its ID since the key was created"

// Fence says what a key lacks, what supplies it, and the arguments of the haltsafe command that does so, if any.
type Fence struct{ Missing, Remedy, Command string }

func describeStop(stop Stop) string {
	return fmt.Sprintf("the key is stopped, because another signer's precommit with it is in commit %d", stop.Height)
}

// getClaimLength returns about the most blocks that a claim takes, if every precommit of the key is committed.
func (h *Holder) getClaimLength() int {
	if h.canShortenElection() {
		return NonceClaimLength
	}
	return ClaimLength
}

// DescribeFence returns nil if the lease keeps the key from no vote.
func (h *Holder) DescribeFence(chainID string) *Fence {
	confirmHalt := "confirm with an explorer or another operator that this is its last block (your own node " +
		"may be restored or isolated; give the true height), and that no other copy of the key runs"
	status := h.GetStatus()
	if status.IsCurrent {
		return nil
	}
	if present := status.View.PresentHeight; present > h.findHighestMark().Height {
		confirmHalt += fmt.Sprintf(". Commit %d has a precommit that this cluster has no record of", present)
	}
	if !h.hasIntactLogs() {
		confirmHalt += ". The logs may lack a vote, so every replica must run, and another operator's node should " +
			"be attached with --reference-rpc"
	}
	confirmHalt += ". Each of the key's nodes must run or be detached"
	resume := "signer resume --chain-id " + chainID
	height := status.View.GetStatedHeight()
	resumeAtHeight := status.View.FormatResumeCommand(chainID)
	switch {
	case status.Stop.IsActive():
		return &Fence{"sole custody: another signer has used this key", "Stop that signer for good", resume}
	case status.Epoch == 0:
		return &Fence{
			Missing: "a peer proof, or a majority of replicas that agree on a tag",
			Remedy:  "Start or reconnect the other replicas",
		}
	case !h.replica.HasRPC:
		return &Fence{
			Missing: "a lease, which needs the chain's commits",
			Remedy:  "Attach a node with `haltsafe signer attach --rpc URL`",
		}
	case !status.View.IsKnown || h.heldHeight > status.View.Height+1:
		return &Fence{
			Missing: "a lease, and no RPC shows the chain's latest commits",
			Remedy:  "Start the node, or correct its address with `haltsafe signer attach --rpc URL`",
		}
	case h.replica.Log.HighWaterMark.Height > status.View.Height+1:
		return &Fence{
			Missing: fmt.Sprintf("a lease, and the RPCs show block %d, below heights that the key has signed", height),
			Remedy: "Let the node catch up. A chain that was reset under the same ID needs a new key, or an initial " +
				"height above the key's mark",
		}
	case !status.View.IsValidator:
		return nil
	case status.View.IsStale:
		return new(StaleViewFence)
	case status.View.IsBlocked:
		return &Fence{
			Missing: "a lease, and the chain is waiting for this cluster's keys",
			Remedy:  fmt.Sprintf("The chain is at block %d: %s", height, confirmHalt),
			Command: resumeAtHeight,
		}
	case h.replica.ClaimFloor.IsPending && !status.HasCompleteLogs:
		return &Fence{
			Missing: "a lease, and neither the logs nor this home show for which blocks the key has signed",
			Remedy:  "Make sure that no other copy of the key runs, and " + NeverResetCondition,
			Command: resume + " --never-reset",
		}
	case h.replica.ClaimFloor.IsPending:
		return &Fence{
			Missing: "a lease, and the replicas that generated the key may still hold one without an end",
			Remedy:  "Make sure that no other copy of the key runs",
			Command: resume,
		}
	case h.replica.ClaimFloor.isAboveChain(status.View.Height):
		return &Fence{
			Missing: fmt.Sprintf("a lease, and the RPCs show block %d, below an earlier lease that ends before height %d",
				height, h.replica.ClaimFloor.Height),
			Remedy: "Let the node catch up. A chain that was reset under the same ID needs a new key",
		}
	}
	return &Fence{
		Missing: fmt.Sprintf("a lease, which the key claims after %d commits without it", Length),
		Remedy: fmt.Sprintf("That takes up to about %d blocks, unless the node's clock is %v ahead of the chain's. "+
			"If the chain stays at block %d, %s", h.getClaimLength(), electionTimeOffset, height, confirmHalt),
		Command: resumeAtHeight,
	}
}
