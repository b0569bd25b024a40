package safety

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var errRestarted = errors.New("command does not list this process, which has restarted since: repeat it")

// statements are what the operator has said in place of a proof. They end with the process, and with the next claim.
type statements struct {
	// takeOver names the cluster from which this one may claim the key with the consensus key, or is nil.
	takeOver *protocol.StatementScope
	// deadClusterID is that of the cluster whose former machines will never run again, or zero.
	deadClusterID chain.Hash
	// deadTargetSequence is that of a migration's claim whose machines will never run again, or zero.
	deadTargetSequence uint64
	// isSourceDead says the same of the source of an active handover.
	isSourceDead      bool
	isLaunchConfirmed bool
}

// settleStatements runs when the process has entered a group.
func (k *KeyState) settleStatements() {
	if k.hasOwnClaim(k.GetLostClusterID()) {
		k.statements.takeOver = nil
	}
	// From now on the log has the rounds that the proof has fenced, and all that the key signs.
	if k.statements.isLaunchConfirmed {
		k.provenance, k.isLaunched = protocol.ProvenanceComplete, true
	}
}

// TakeOverOrdered lets the cluster claim the key with the consensus key, after the cluster of Scope has lost its
// majority. An order for another claim than the latest does nothing.
type TakeOverOrdered struct{ Scope protocol.StatementScope }

func (e TakeOverOrdered) apply(k *KeyState) error {
	if e.Scope.Sequence == k.latest.GetSequence() && !k.hasOwnClaim(e.Scope.ClusterID) {
		k.statements.takeOver = &e.Scope
		k.dropHandoverOfOtherTarget()
		k.effects.IsStatusChanged = true
	}
	return nil
}

// hasOwnClaim reports whether a take-over from the cluster with lostID is unnecessary. A halt proof under another
// cluster's claim does not end one.
func (k *KeyState) hasOwnClaim(lostID chain.Hash) bool {
	return k.latest.IsMember() && !k.IsForeign(k.latest) && !k.isMigratingTo(k.latest, lostID)
}

// IsTakingOver reports whether a TakeOverOrdered covers the group's claim.
func (k *KeyState) IsTakingOver(group *Group) bool {
	order := k.statements.takeOver
	return order != nil && (!k.IsForeign(group) || k.getListingClaim(group).ClusterID == order.ClusterID)
}

// GetLostClusterID returns the cluster that a TakeOverOrdered names, or zero.
func (k *KeyState) GetLostClusterID() chain.Hash {
	return cmp.Or(k.statements.takeOver, &protocol.StatementScope{}).ClusterID
}

// GetFormerCluster returns the cluster whose machines may have signed the group's heights before this process. Its
// name is known only from a take-over.
func (k *KeyState) GetFormerCluster(group *Group) (id chain.Hash, name string) {
	switch claim := k.getListingClaim(group); {
	case k.IsTakingOver(group) && (claim == nil || k.IsForeign(group)):
		return k.statements.takeOver.ClusterID, k.statements.takeOver.ClusterName
	case claim != nil:
		return claim.ClusterID, ""
	}
	return k.process.ClusterID, ""
}

// MoveConfirmed is the operator's statement that the machines of the cluster of Scope, which Members replace, will
// never run again. It does nothing unless this process waits for exactly that statement.
type MoveConfirmed struct {
	Members []chain.ClaimMember
	Scope   protocol.StatementScope
}

func (e MoveConfirmed) apply(k *KeyState) error {
	if !k.process.IsListedIn(e.Members) {
		return errRestarted
	}
	if e.Scope.Sequence != k.latest.GetSequence() || e.Scope.ClusterID.IsZero() {
		return nil
	}
	group := k.getCurrentGroup()
	if targetID, _ := k.GetUnconfirmedTarget(group); e.Scope.ClusterID == targetID {
		k.confirmDeadTarget(group)
	}
	if (k.IsSuspended(group) || k.IsVetoedTarget(group)) && e.Scope.ClusterID == group.claim.ClusterID {
		k.confirmDeadSource(group)
	}
	formerID, _ := k.GetFormerCluster(group)
	if e.Scope.ClusterID != formerID || group.IsMember() || k.IsForeign(group) && !k.IsTakingOver(group) {
		return nil
	}
	k.statements.deadClusterID = formerID
	k.isVetoed = false
	// The old machine may have signed until now.
	k.renewNonce()
	k.save()
	return nil
}

// IsPredecessorDead reports whether a MoveConfirmed covers the machines that may have signed the group's heights.
func (k *KeyState) IsPredecessorDead(group *Group) bool {
	formerID, _ := k.GetFormerCluster(group)
	return k.statements.deadClusterID == formerID ||
		k.IsForeign(group) && k.statements.deadTargetSequence == group.GetSequence()
}

// LaunchConfirmed makes a key whose history is unknown count like a new one. No proof can do that: an empty node shows
// the first height of a chain of any age.
type LaunchConfirmed struct {
	*protocol.ConfirmLaunch
	// Height is the highest that a node, a trust root or the key's mark has shown.
	Height int64
}

func (e LaunchConfirmed) apply(k *KeyState) error {
	switch {
	case !k.process.IsListedIn(e.Members):
		return errRestarted
	case e.GenesisHash != k.chain.genesisHash:
		return fmt.Errorf("the file has genesis hash %v, but %v is pinned", e.GenesisHash, k.chain.genesisHash)
	case e.Height > max(1, e.InitialHeight):
		return fmt.Errorf("chain %q has already reached height %d", k.key.ChainID, e.Height)
	}
	k.statements.isLaunchConfirmed, k.awaitedPeers = true, 0
	if k.latest.IsMember() {
		k.settleStatements()
	}
	k.save()
	return nil
}
