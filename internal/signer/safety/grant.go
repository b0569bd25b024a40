package safety

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A halt proof assumes that the key's previous process is dead. Windows keep one that still runs out of the rounds in
// which the new one signs, even if neither hears of the other:
//
//  1. A process with a halt proof signs only skips in the first window of each height, until a claim lists it.
//  2. In a later window, a vote is issued only on a majority that one grant names.
//  3. An attester stores no two grants of a window that name different processes at one index (grantstore.go).
//
// Two majorities share an index, and two quorums an honest attester, so both majorities have the same process there.

const (
	// maxGrants bounds those that a key retains: a late precommit needs one of the previous height.
	maxGrants = 2 * protocol.MaxGrantRequests * protocol.MaxCoveredGrants
	// maxWindowLead keeps a node from requesting a distant window, which would close all earlier ones.
	maxWindowLead = protocol.MaxRequestWindows
)

// checkFirstWindow applies to every vote of a Haltsafe key.
func (k *KeyState) checkFirstWindow(request *protocol.AcceptRequest) Decision {
	if request.Step != chain.StepSkip && request.Round < protocol.FirstWindowRoundCount &&
		k.GetGroupAt(request.Height).membership == MembershipResumed && !k.chain.lacksWindows {
		return refuse(protocol.OutcomeFencedRound)
	}
	return allowed
}

// isGranted reports whether the replicas that isIncluded marks may issue a vote at position.
func (k *KeyState) isGranted(position chain.Position, isIncluded [protocol.MaxReplicas]bool) bool {
	if position.Round < protocol.FirstWindowRoundCount || position.Step == chain.StepSkip || k.key.Stock ||
		k.chain.lacksWindows {
		return true
	}
	return k.hasGrant(protocol.FindWindow(position.Height, position.Round), isIncluded)
}

func (k *KeyState) hasGrant(window protocol.Window, isIncluded [protocol.MaxReplicas]bool) bool {
	group := k.GetGroupAt(window.Height)
	return slices.ContainsFunc(k.grants, func(grant protocol.Grant) bool {
		count := 0
		for index := range k.process.Count {
			var only [protocol.MaxReplicas]bool
			only[index] = true
			if isIncluded[index] && protocol.ContainsTarget(grant.Target, k.newGrantTarget(group, only)) {
				count++
			}
		}
		return grant.Window == window && protocol.IsMajority(count, k.process.Count)
	})
}

// newGrantTarget lets a cluster of one occupy every index, like its first claim.
func (k *KeyState) newGrantTarget(group *Group, isIncluded [protocol.MaxReplicas]bool) chain.Hash {
	var processes [protocol.MaxReplicas]uint64
	for index := range processes {
		if replicaIndex := index % k.process.Count; isIncluded[replicaIndex] {
			processes[index] = group.incarnations[replicaIndex].Random
		}
	}
	return protocol.NewGrantTarget(k.process.ClusterID, processes)
}

// LacksGrant reports whether the replica needs another grant for a vote at position.
func (k *KeyState) LacksGrant(position chain.Position) bool {
	isSigner := k.GetGroupAt(position.Height).isConfirmed
	isSigner[k.process.Index] = true
	return !k.isGranted(position, isSigner)
}

// SignerLister marks the replica itself, and the peers that it can sign with now in a group. A replica that is cut off
// would otherwise request, and report, grants that keep the window from the majority.
type SignerLister func(*Group) [protocol.MaxReplicas]bool

// ListGrantedWindows returns those from the last decided height on in which the replica can sign now.
func (k *KeyState) ListGrantedWindows(listSigners SignerLister) (windows []protocol.Window) {
	for _, grant := range k.grants {
		isNew := grant.Height >= k.provenHeight-1 && !slices.Contains(windows, grant.Window)
		if isNew && k.hasGrant(grant.Window, listSigners(k.GetGroupAt(grant.Height))) {
			windows = append(windows, grant.Window)
		}
	}
	return windows
}

// NewGrantRequest returns the unsigned request for windows, or false if the replica cannot sign there.
func (k *KeyState) NewGrantRequest(
	windows protocol.WindowRange, listSigners SignerLister,
) (protocol.GrantRequest, bool) {
	first := windows.First
	progress := k.chain.findProgress(first.Height)
	if progress == nil || !windows.IsValid() ||
		first.Index > protocol.FindWindow(first.Height, progress.highestProvenRound).Index+maxWindowLead {
		return protocol.GrantRequest{}, false
	}
	group := k.GetGroupAt(first.Height)
	isSigner := listSigners(group)
	request := protocol.GrantRequest{
		Validator: k.key.PublicKey.Address(), WindowRange: windows, Target: k.newGrantTarget(group, isSigner),
	}
	isSigner[k.process.Index] = false
	return request, group.IsMember() && (k.process.Count == 1 || slices.Contains(isSigner[:], true))
}

// GrantsProven adds grants that were verified for the key.
type GrantsProven struct{ Grants []*proof.Grant }

func (e GrantsProven) apply(k *KeyState) error {
	for _, proven := range e.Grants {
		if grant := proven.Get(); !slices.Contains(k.grants, grant) {
			k.grants = append(k.grants[max(0, len(k.grants)+1-maxGrants):], grant)
			k.effects.IsStatusChanged = true
		}
	}
	return nil
}
