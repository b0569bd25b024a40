package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// A stock chain has no claims or attestations. Package lease decides which heights a cluster may sign there, and these
// events carry its decisions to the one group of such a key.

type privvalPolicy struct{ *KeyState }

// checkJustification allows all, because a stock node sends no proofs. The lease replaces those, and listed machines.
func (privvalPolicy) checkJustification(*protocol.AcceptRequest) Decision { return allowed }
func (privvalPolicy) isListedMachine(*Group, int, chain.Hash) bool        { return true }
func (privvalPolicy) handleStart()                                        {}

// EpochEntered unfences a stock key among the initial members of an epoch.
type EpochEntered struct{ EpochConfig lease.EpochConfig }

func (e EpochEntered) apply(k *KeyState) error {
	assertInvariant(k.key.Stock, "only a stock key has epochs")
	var incarnations protocol.IncarnationVector
	for index := range k.process.Count {
		incarnations[index] = e.EpochConfig.InitialMembers[index].Incarnation
	}
	k.enterGroup(k.latest, MembershipContinuous, incarnations, "agreed on a tag; signing also needs a lease")
	k.enterEpoch(e.EpochConfig.Epoch, e.EpochConfig.Number)
	return nil
}

// LeaseAcquired notes the machine on which a stock key signs.
type LeaseAcquired struct{}

func (LeaseAcquired) apply(k *KeyState) error {
	k.machines[k.process.Index] = k.process.Member.Identity
	k.latest.hasLease = true
	k.save()
	return nil
}

// LeaseReleased retires a stock key.
type LeaseReleased struct{}

func (LeaseReleased) apply(k *KeyState) error {
	k.machines = protocol.Machines{}
	k.retireGroups(k.latest)
	return nil
}

// GetMachines returns the identities that the log holds.
func (k *KeyState) GetMachines() protocol.Machines { return k.machines }

// initializeKey handles a stock key that is new here, or that returns.
func (k privvalPolicy) initializeKey(command *protocol.Initialize) {
	k.retiredBelow = 0
	k.machines = protocol.Machines{}
	k.provenance = protocol.ProvenanceRestored
	if command.Generated || command.History != nil {
		k.provenance = protocol.ProvenanceComplete
	}
}
