package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

// probeDepth is how many of a key's latest signatures a probe contradicts.
const probeDepth = 4

// probe plays a stale node that asks a replica for different votes in slots that the key has
// signed. Without it, a replica that has forgotten a signature is rarely asked again.
func (process *replicaProcess) probe(validator *validator) {
	world, recent := process.world, validator.issued.recent
	if !process.isUp || process.pausedUntil > world.now || process.cluster.isWitness(process.index) {
		return
	}
	frame := &protocol.NodeFrame{Key: validator.keyID, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}
	claims := process.getKeyStatus(validator).Claims
	for _, signed := range recent[max(0, len(recent)-probeDepth):] {
		if conflicting, exists := newConflictingMessage(signed); exists {
			frame.Requests = append(frame.Requests, protocol.VoteRequest{ID: uint64(len(frame.Requests) + 1), Proposition: protocol.Proposition{
				Vote: protocol.Vote{Message: conflicting}, Sequence: claims.GetInForce(signed.Height).GetSequence(), ProofOfLockRound: -1,
			}})
		}
	}
	slices.SortFunc(frame.Requests, func(first, second protocol.VoteRequest) int { return first.Compare(second.Position) })
	world.count(counterProbes)
	world.tracef(process.name, "is probed for %s", validator.name)
	world.lastID++
	connection := replication.ConnectionID(world.lastID)
	process.replica.HandleNodeFrame(process.getUptime(), connection, frame)
	process.requestFlush()
	world.scheduleOn(&process.host, maxSilence, func() {
		process.replica.CloseConnection(connection)
		process.requestFlush()
	})
}

// newConflictingMessage returns another message for the slot of signed. It never invents a
// precommit for a block, which no honest node would ask for without a polka.
func newConflictingMessage(signed chain.Message) (chain.Message, bool) {
	switch {
	case signed.Step == chain.StepProposal || (signed.Step == chain.StepPrevote && signed.Block.IsNil()):
		signed.Block = chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{1}, PartCount: 1, Time: 1}
	case signed.Block.IsNil():
		return signed, false
	default:
		signed.Block = chain.BlockID{}
	}
	return signed, true
}

func (cluster *cluster) probeReplicas() {
	for _, process := range slices.Concat(cluster.replicas, cluster.clones) {
		for _, validator := range cluster.validators {
			process.probe(validator)
		}
	}
}
