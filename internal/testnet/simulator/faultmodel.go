package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// This file restates docs/design/fault-model.md without the production thresholds, so that an error in those cannot
// excuse itself. Every bound holds in each validator set of a plan, for the worst that the exposures allow.

// sumPower returns the power of the selected operators in epoch, and the total.
func (p *plan) sumPower(epoch epoch, isSelected func(operatorPlan) bool) (power, total int64) {
	for _, operator := range p.operators {
		for _, index := range operator.validatorIndexes {
			total += epoch.powers[index]
			if isSelected(operator) {
				power += epoch.powers[index]
			}
		}
	}
	return power, total
}

// isAlwaysBelow reports whether the selected operators hold less than thirdCount thirds in every epoch.
func (p *plan) isAlwaysBelow(thirdCount int64, isSelected func(operatorPlan) bool) bool {
	return !slices.ContainsFunc(p.epochs, func(epoch epoch) bool {
		power, total := p.sumPower(epoch, isSelected)
		return 3*power >= thirdCount*total
	})
}

// isSafe is rows 3 and 4. A cluster with one exposed replica counts as if it had oneReplicaExposure.
func (p *plan) isSafe(oneReplicaExposure exposure) bool {
	getExposure := func(operator operatorPlan) exposure {
		switch {
		case operator.isByzantine:
			return exposureNone
		case operator.exposure.isOfOneReplica():
			return oneReplicaExposure
		}
		return operator.exposure
	}
	var restoringIDs []int
	for _, operator := range p.operators {
		if getExposure(operator) >= exposureVisibleRollback && !slices.Contains(restoringIDs, operator.getID()) {
			restoringIDs = append(restoringIDs, operator.getID())
		}
	}
	return !slices.ContainsFunc(p.epochs, func(epoch epoch) bool {
		byzantine, total := p.sumPower(epoch, func(o operatorPlan) bool { return o.isByzantine })
		silent, _ := p.sumPower(epoch, func(o operatorPlan) bool { return getExposure(o) == exposureSilentRollback })
		visible, _ := p.sumPower(epoch, func(o operatorPlan) bool { return getExposure(o) == exposureVisibleRollback })
		restoring, _ := p.sumPower(epoch, func(o operatorPlan) bool { return slices.Contains(restoringIDs, o.getID()) })
		isRow3 := byzantine == 0 && len(restoringIDs) == 1 && 3*restoring < 2*total
		isRow4 := 3*(byzantine+silent+visible) <= total ||
			6*byzantine <= total && 6*(byzantine+silent)+3*visible <= 2*total
		return !isRow3 && !isRow4 && byzantine+silent > 0
	})
}

// isInFaultModel reports whether no schedule may sign twice, and whether the chain can resume once all have returned.
func (p *plan) isInFaultModel() bool {
	return p.isSafe(exposureNone) &&
		p.isAlwaysBelow(1, func(o operatorPlan) bool { return o.isByzantine || o.staysDown }) &&
		p.isAlwaysBelow(2, func(o operatorPlan) bool { return o.exposure >= exposureVisibleRollback })
}

// isWaitIntended reports whether the validators that are online meet neither threshold, in some validator set at which
// the nodes can be. A power loss may have taken the last commit from all of them.
func (w *world) isWaitIntended() bool {
	state := w.ledger.getLatestState()
	sets := []*chain.ValidatorSet{state.LastValidators, state.Validators, state.NextValidators}
	return slices.ContainsFunc(sets, func(set *chain.ValidatorSet) bool { return set != nil && !w.meetsThreshold(set) })
}

func (w *world) meetsThreshold(validators *chain.ValidatorSet) bool {
	// A weight is twice the power, with restored power counted half.
	var online, continuous, weight, largestWeight int64
	restartedWeights, absentIDs := map[int]int64{}, map[int]bool{}
	for index := range validators.Len() {
		validator, power := w.validatorsByKey[validators.At(index).PublicKey], validators.At(index).Power
		id := validator.operator.getID()
		switch w.getWorstState(validator) {
		case protocol.StateNone:
			// Only a claim tells the others whose key is absent.
			if w.ledger.getLatestState().Claims.Get(validator.publicKey).Latest == nil {
				id = -1
			}
			absentIDs[id] = true
			continue
		case protocol.StateRestored:
			restartedWeights[id] += power
		case protocol.StateIntact:
			restartedWeights[id] += 2 * power
		case protocol.StateContinuous:
			continuous += power
		}
		online += power
	}
	for id, restartedWeight := range restartedWeights {
		weight += restartedWeight
		if len(absentIDs) > 1 || len(absentIDs) == 1 && !absentIDs[id] {
			largestWeight = max(largestWeight, restartedWeight)
		}
	}
	total := validators.TotalPower()
	return 3*online > 2*total && 2*continuous >= total ||
		3*(weight+2*continuous) > 2*total+max(2*total, 3*largestWeight)
}

// getWorstState returns the worst state that the key has a reason to attest.
func (w *world) getWorstState(validator *validator) protocol.KeyState {
	for _, adversary := range w.adversaries {
		if adversary.validator == validator && !adversary.isSilent {
			return protocol.StateContinuous
		}
	}
	if validator.operator.isByzantine || validator.operator.staysDown {
		return protocol.StateNone
	}
	floor := protocol.StateIntact
	var states []protocol.KeyState
	for _, cluster := range w.clusters {
		if !slices.Contains(cluster.validators, validator) {
			continue
		}
		if cluster.exposure >= exposureVisibleRollback && (cluster.wasRolledBack || len(cluster.removedClones) > 0) {
			floor = protocol.StateRestored
		}
		states = append(states, cluster.getMajorityState(validator))
	}
	return max(floor, slices.Min(states))
}

// getMajorityState returns the best state that a majority of the replicas has. A replica whose clone the latest claim
// lists is in no majority.
func (c *cluster) getMajorityState(validator *validator) protocol.KeyState {
	states := make([]protocol.KeyState, len(c.replicas))
	claim := c.getLatestClaim(validator)
	for index, process := range c.replicas {
		isDisplaced := !c.hasConfirmedMove && slices.ContainsFunc(c.removedClones, func(clone *replicaProcess) bool {
			return clone.identity != process.identity && clone.identity == claim.GetMember(index).Identity
		})
		if process.isUp && !isDisplaced {
			states[index] = process.getKeyStatus(validator).State
		}
	}
	slices.Sort(states)
	return states[len(states)/2]
}
