package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Independent cuts can, rarely, hide one replica's silent rollback from everything that could tell of it. At a third
// of the power that is outside the fault model. The run is recognized by what happened in it, because a plan
// that could never lead there would not test a rollback beside a lagging peer.

// outsideModel is the panic value that ends such a run.
type outsideModel struct{}

// noteAttestation records the key's signatures that a silent rollback has hidden from attestation: those above
// its mark, if no replica that node can reach has a higher one, and no such node has entered their round.
func (node *nodeProcess) noteAttestation(cluster *cluster, attestation *protocol.Attestation) {
	if !cluster.exposure.isOfOneReplica() || attestation.States[0] != protocol.StateIntact {
		return
	}
	canTell := func(process *replicaProcess) bool {
		return node.world.canExchange(&node.host, &process.host) && process.getKeyStatus(node.validator).Mark.Compare(attestation.HighMark) > 0
	}
	if slices.ContainsFunc(cluster.replicas, canTell) {
		return
	}
	issued := &node.validator.issued
	for _, message := range issued.beforeSilentRollback {
		hasEnteredRound := func(other *nodeProcess) bool {
			return node.world.canExchange(&node.host, &other.host) && protocol.CompareRounds(other.getHeight(), other.view.Round, message.Height, message.Round) >= 0
		}
		if message.Compare(attestation.HighMark) > 0 && !slices.ContainsFunc(node.world.nodes, hasEnteredRound) {
			issued.hiddenSlots = append(issued.hiddenSlots, message.Position)
		}
	}
}

// endIfOutsideModel ends the run at a second signature in a slot that was hidden for validator, and for a third of the power.
func (world *world) endIfOutsideModel(validator *validator, slot chain.Position) {
	if !slices.Contains(validator.issued.hiddenSlots, slot) {
		return
	}
	validators := world.ledger.states[slot.Height-1].Validators
	var otherPower int64
	for index := range validators.Len() {
		if member := validators.At(index); !slices.Contains(world.validatorsByKey[member.PublicKey].issued.hiddenSlots, slot) {
			otherPower += member.Power
		}
	}
	if !validators.HasQuorum(otherPower) {
		world.tracef(validator.name, "signs %v twice, after a hidden rollback of a third of the power", slot)
		panic(outsideModel{})
	}
}
