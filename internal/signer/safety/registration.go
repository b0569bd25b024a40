package safety

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// registration has the highest incarnations that this replica has registered under one claim. A superseded process may
// still be a member, so a halt proof, which says nothing about the peers, must not lower them.
type registration struct {
	sequence     uint64
	incarnations protocol.IncarnationVector
}

// getRegistered returns the zero vector if the log has no registration for the group.
func (k *KeyState) getRegistered(group *Group) protocol.IncarnationVector {
	for _, stored := range k.registrations {
		if stored.sequence == group.GetSequence() {
			return stored.incarnations
		}
	}
	return protocol.IncarnationVector{}
}

// saveRegistration logs the incarnations of a member's peers. A stock key has no halt proof.
func (k *KeyState) saveRegistration(group *Group) {
	stored := k.getRegistered(group)
	raised := stored
	for index, incarnation := range group.incarnations {
		if index != k.process.Index && incarnation.Compare(stored[index]) > 0 {
			raised[index] = incarnation
		}
	}
	if k.key.Stock || raised == stored {
		return
	}
	k.registrations = slices.DeleteFunc(k.registrations, func(other registration) bool {
		return other.sequence == group.GetSequence() || k.findGroup(other.sequence) == nil
	})
	k.registrations = append(k.registrations, registration{group.GetSequence(), raised})
	k.effects.HasRegistered = true
	k.save()
}

func (r registration) toProto() *signerpb.LogRegistration {
	wire := &signerpb.LogRegistration{Sequence: r.sequence}
	for _, incarnation := range r.incarnations {
		wire.Counters, wire.Processes = append(wire.Counters, incarnation.Counter), append(wire.Processes, incarnation.Random)
	}
	return wire
}

func decodeRegistration(wire *signerpb.LogRegistration) registration {
	decoded := registration{sequence: wire.GetSequence()}
	for index := range min(len(wire.GetCounters()), len(wire.GetProcesses()), len(decoded.incarnations)) {
		decoded.incarnations[index] = chain.Incarnation{Counter: wire.Counters[index], Random: wire.Processes[index]}
	}
	return decoded
}
