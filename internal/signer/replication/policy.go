package replication

import (
	"cmp"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// policy is what differs between serving a key of a Haltsafe chain and one of a stock chain.
type policy interface {
	startKey(key *keyState)
	runCommand(key *keyState, command *VerifiedCommand) error

	validateRequest(request *request) error
	// admitRequest gets a request that the safety state allows. With false it has answered or deferred the request.
	admitRequest(request *request) bool
	handleClosedSlot(request *request)
	noteAccepted(key *keyState, entry *safety.Entry)
	// noteRepeat runs when a request finds its slot taken, and noteSplit when a peer holds another vote there.
	noteRepeat(request *request, entry *safety.Entry)
	noteSplit(key *keyState, own, other *protocol.AcceptRequest)
	// reportsRival reports whether a node hears at once that another vote has its slot.
	reportsRival() bool
	// isAbandoned reports whether to give up an entry that only a minority has refused.
	isAbandoned(key *keyState, entry *safety.Entry, refusalCount int) bool
	// prepareRelease reports whether the signature of an issued entry may leave now. Otherwise it releases it later.
	prepareRelease(key *keyState, entry *safety.Entry) bool

	// describeMissingProof explains why a key that is not retired is no member of group.
	describeMissingProof(key *keyState, group *safety.Group) *protocol.Fence
	fillStatus(key *keyState, status *protocol.KeyStatus)
}

func (r *Replica) choosePolicy(key protocol.Key) policy {
	if key.Stock {
		return stockPolicy{r}
	}
	return nativePolicy{r}
}

// nativePolicy serves nodes that prove the chain's progress, and that all ask for every vote.
type nativePolicy struct{ *Replica }

func (r nativePolicy) startKey(key *keyState) {
	if key.chain.root.Height == 0 {
		key.trustError = errUnpinned
	}
	r.applyMinimumMark(key)
	r.noteReceivedPendingClaims(key)
	key.verifier = &keyVerifier{key: key.Key, chain: key.chain.verifier}
	key.publishView()
	r.verifiers.Store(key.id, key.verifier)
	if height := key.chain.highest; height != nil {
		r.mustApply(key, safety.HeightProven{Height: height})
	}
}

func (nativePolicy) validateRequest(request *request) error {
	switch {
	case request.Block.IsNil() && request.Block.Time != 0:
		return fmt.Errorf("nil vote %v has timestamp %d, expected 0", request.Position, request.Block.Time)
	case request.Step == chain.StepPrevote && request.ProofOfLockRound > request.Round:
		return fmt.Errorf("prevote %v has proof-of-lock round %d, expected at most %d",
			request.Position, request.ProofOfLockRound, request.Round)
	}
	return validateExtension(request)
}

// handleClosedSlot refuses at once, because the node must move on, and can still use a signature that follows.
func (r nativePolicy) handleClosedSlot(request *request) {
	r.queryClosedSlot(request)
	if len(request.key.closedSlot.waiters) > 0 {
		r.refuseRequest(request, r.describeRefusal(request, protocol.OutcomeClosed))
	}
}

func (nativePolicy) admitRequest(*request) bool                          { return true }
func (nativePolicy) noteAccepted(*keyState, *safety.Entry)               {}
func (nativePolicy) noteRepeat(*request, *safety.Entry)                  {}
func (nativePolicy) noteSplit(_ *keyState, _, _ *protocol.AcceptRequest) {}
func (nativePolicy) reportsRival() bool                                  { return true }
func (nativePolicy) isAbandoned(*keyState, *safety.Entry, int) bool      { return false }
func (nativePolicy) prepareRelease(*keyState, *safety.Entry) bool        { return true }

func (r nativePolicy) describeMissingProof(key *keyState, group *safety.Group) *protocol.Fence {
	return cmp.Or(r.describeCustodyFence(key, group), r.describeProofFence(key, group))
}

func (r nativePolicy) fillStatus(key *keyState, status *protocol.KeyStatus) {
	status.FirstClaim = r.signFirstClaim(key, key.GetGroupAt(status.Height))
	if !status.Claims.Latest.IsBound() {
		status.Machines = key.GetMachines()
	}
	status.Announcements = key.ListAnnouncements()
	status.UsesGrants, status.GrantedWindows = true, key.ListGrantedWindows(r.listSigners)
	status.ShownHeight, status.LostClusterID = key.getShownHeight(), key.GetLostClusterID()
	status.AwaitsPendingClaims, status.IsTargetDead = key.AwaitsPendingClaims(), key.GetRequester().IsTargetDead
	if highest := key.chain.highest; highest != nil {
		status.Power = highest.Validators().GetPower(key.PublicKey.Address())
		status.TotalPower = highest.Validators().TotalPower()
	}
	if report, _ := key.getReport(); report != nil {
		status.NodeReportsNoStake = report.IsUnstaked
	}
	for _, node := range key.nodes {
		if node.isNode {
			status.NodeCount++
		}
	}
}
