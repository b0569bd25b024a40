package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

// probeDepth is how many of a key's latest signatures a probe contradicts.
const probeDepth = 4

// unknownBlock is a block that nobody has proposed.
var unknownBlock = chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{1}, PartCount: 1, Time: 1}

// probeReplicas plays a stale node that asks for different votes in slots that each key has signed.
// Without it, a replica that has forgotten a signature is rarely asked again.
func (c *cluster) probeReplicas() {
	for _, validator := range c.validators {
		var messages []chain.Message
		for _, signed := range slices.Backward(validator.issued.recent) {
			if len(messages) == probeDepth {
				break
			}
			if conflicting, exists := newConflictingMessage(signed); exists {
				messages = append(messages, conflicting)
			}
		}
		slices.SortFunc(messages, func(first, second chain.Message) int { return first.Compare(second.Position) })
		c.sendProbe(validator, messages)
	}
}

// probeLock plays a node that has entered round without knowing that its key is locked. A real node
// usually reads the lock back first, which leaves the signer's own lock rule untested.
func (n *nodeProcess) probeLock(validator *validator, round int32, certificate chain.Certificate) {
	height := n.getHeight()
	if validator.cluster.exposure < exposureVisibleRollback &&
		slices.ContainsFunc(validator.issued.blockVotes[height], func(vote chain.Message) bool {
			return vote.Step == chain.StepPrecommit && vote.Round < round
		}) {
		prevote := chain.Message{
			Position: chain.Position{Height: height, Round: round, Step: chain.StepPrevote}, Block: unknownBlock,
		}
		validator.cluster.sendProbe(validator, []chain.Message{prevote}, protocol.Certificate{
			Kind: protocol.KindRound, Rank: protocol.Rank{Height: height, Round: round},
			Encoded: chain.MustMarshal(certificate.ToProto()),
		})
	}
}

func (c *cluster) sendProbe(validator *validator, messages []chain.Message, certificates ...protocol.Certificate) {
	for _, process := range slices.Concat(c.replicas, c.clones) {
		if !c.isWitness(process.index) {
			process.world.scheduleOn(&process.host, 0, func() {
				process.handleProbe(validator, messages, certificates)
			})
		}
	}
}

func (p *replicaProcess) handleProbe(
	validator *validator, messages []chain.Message, certificates []protocol.Certificate,
) {
	// A node that has reached a height knows the claims up to it. Like the probe of a scenario, this
	// one names the oldest claim that the chain still lists for any earlier height.
	world := p.world
	claims := world.ledger.getLatestState().Claims.Get(validator.publicKey)
	frame := &protocol.NodeFrame{
		Key: validator.keyID, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}, Certificates: certificates,
	}
	for index, message := range messages {
		frame.Requests = append(frame.Requests,
			protocol.VoteRequest{ID: uint64(index + 1), AcceptRequest: protocol.AcceptRequest{
				SignPayload: protocol.SignPayload{Message: message}, Sequence: claims.GetInForce(message.Height).GetSequence(),
				ProofOfLockRound: -1,
			}})
	}
	world.count(counterProbes)
	world.tracef(p.name, "is probed for %s with %v", validator.name, messages)
	world.lastID++
	connection := replication.ConnectionID(world.lastID)
	p.replica.HandleNodeFrame(p.getUptime(), connection, frame)
	p.requestFlush()
	world.scheduleOn(&p.host, maxSilence, func() {
		p.replica.CloseConnection(connection)
		p.requestFlush()
	})
}

// newConflictingMessage returns another message for the slot of signed. It never invents a
// precommit for a block, which no honest node would ask for without a polka.
func newConflictingMessage(signed chain.Message) (chain.Message, bool) {
	switch {
	case signed.Step == chain.StepProposal || (signed.Step == chain.StepPrevote && signed.Block.IsNil()):
		signed.Block = unknownBlock
	case signed.Block.IsNil():
		return signed, false
	default:
		signed.Block = chain.BlockID{}
	}
	return signed, true
}
