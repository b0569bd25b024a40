package simulator

import (
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// After the faults, the simulated operators do only what a status tells them to, and only after a fault
// that explains it.

// showsFence reports whether the status of any key on process has a fence or a lock wait that matches.
func (p *replicaProcess) showsFence(matches func(*protocol.Fence) bool) bool {
	return p.isUp && slices.ContainsFunc(p.cluster.validators, func(validator *validator) bool {
		status := p.getKeyStatus(validator)
		return status.Fence != nil && matches(status.Fence) || status.LockWait != nil && matches(status.LockWait)
	})
}

func (p *replicaProcess) namesCommand(command string) bool {
	return p.showsFence(func(fence *protocol.Fence) bool { return strings.HasPrefix(fence.Command, command) })
}

// returnAbsentPower starts the validators that stayed away if the thresholds need them, and reports whether it did.
func (w *world) returnAbsentPower() bool {
	if w.hasEverybodyReturned || !w.isWaitIntended() {
		return false
	}
	asksForPower := func(fence *protocol.Fence) bool { return strings.Contains(fence.Remedy, "more must return") }
	if !slices.ContainsFunc(w.processes, func(candidate process) bool {
		replica, isReplica := candidate.(*replicaProcess)
		return isReplica && replica.showsFence(asksForPower)
	}) {
		return false
	}
	w.count(counterIntendedWaits)
	w.hasEverybodyReturned = true
	for index := range w.plan.operators {
		w.plan.operators[index].staysDown = false
	}
	w.heal()
	return true
}

// confirmClonesAreDead runs the command that a replica asks for after a clone has vetoed or displaced it, and
// reports whether any did.
func (w *world) confirmClonesAreDead() (hasConfirmed bool) {
	for _, cluster := range w.clusters {
		isAsking := func(process *replicaProcess) bool { return process.namesCommand("signer confirm-moved") }
		if !cluster.mayConfirmMove() || !slices.ContainsFunc(cluster.replicas, isAsking) {
			continue
		}
		cluster.confirmMove()
		hasConfirmed = true
	}
	return hasConfirmed
}

// mayConfirmMove allows one statement after a clone. A statement ends with the key's next claim, so it allows another
// if a key asks for it, and the ledger has a later claim of that key whose majority needs a stopped machine.
func (c *cluster) mayConfirmMove() bool {
	if !c.hasConfirmedMove {
		return len(c.removedClones) > 0
	}
	return slices.ContainsFunc(c.validators, func(validator *validator) bool {
		claim := c.getLatestClaim(validator)
		isAsking := func(process *replicaProcess) bool {
			if !process.isUp {
				return false
			}
			fence := process.getKeyStatus(validator).Fence
			return fence != nil && strings.HasPrefix(fence.Command, "signer confirm-moved")
		}
		return claim.GetSequence() > c.confirmedSequences[validator] && !c.hasListedMajority(claim) &&
			c.hasListedFormerMachine(claim) && slices.ContainsFunc(c.replicas, isAsking)
	})
}

// hasListedFormerMachine reports whether claim lists a stopped machine of the cluster that another has replaced.
func (c *cluster) hasListedFormerMachine(claim *chain.Claim) bool {
	return slices.ContainsFunc(c.replicas[0].world.processes, func(candidate process) bool {
		former, isReplica := candidate.(*replicaProcess)
		return isReplica && former.cluster == c && !former.isUp && former.identity != c.replicas[former.index].identity &&
			claim.GetMember(former.index).Identity == former.identity
	})
}

func (c *cluster) getLatestClaim(validator *validator) *chain.Claim {
	return c.replicas[0].world.ledger.getLatestState().Claims.Get(validator.publicKey).Latest
}

// hasListedMajority reports whether claim lists the machines of a majority of the replicas.
func (c *cluster) hasListedMajority(claim *chain.Claim) bool {
	listedCount := 0
	for _, process := range c.replicas {
		if claim.GetMember(process.index).Identity == process.identity {
			listedCount++
		}
	}
	return protocol.IsMajority(listedCount, len(c.replicas))
}

func (c *cluster) confirmMove() {
	c.hasConfirmedMove, c.confirmedSequences = true, map[*validator]uint64{}
	for _, validator := range c.validators {
		c.confirmedSequences[validator] = c.getLatestClaim(validator).GetSequence()
	}
	statement := &protocol.ConfirmMoved{Members: c.listMembers()}
	for _, process := range c.replicas {
		for _, validator := range c.validators {
			status := process.getKeyStatus(validator)
			scope := protocol.StatementScope{ClusterID: status.Replica.ClusterID, Sequence: status.Claims.Latest.GetSequence()}
			process.handleCommand(protocol.Command{Key: validator.keyID, ConfirmMoved: statement, Scope: scope})
		}
	}
}

// listMembers requires that every replica is up.
func (c *cluster) listMembers() (members []chain.ClaimMember) {
	for _, process := range c.replicas {
		members = append(members, process.replica.GetStatus(process.getUptime()).Replica.Member)
	}
	return members
}
