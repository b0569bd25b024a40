package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// exposure is the worst that may happen to a cluster's replicas. Pauses, slow disks and network
// faults may happen to all.
type exposure uint8

const (
	// exposureNone keeps every replica running, and so continuous.
	exposureNone exposure = iota
	// exposureOneReplica allows anything for one replica of three, and keeps the others running.
	exposureOneReplica
	// exposureCrash allows crashes and power losses.
	exposureCrash
	// exposureCrashAndOneReplica also allows anything for one replica of three: all of row 1 of the fault model.
	exposureCrashAndOneReplica
	// exposureVisibleRollback also allows restores that leave a sign, wipes and damaged logs.
	exposureVisibleRollback
	// exposureSilentRollback also allows restores that leave none, and clones.
	exposureSilentRollback
)

var exposureNames = []string{
	"none", "one-replica", "crash", "crash-and-one-replica", "visible-rollback", "silent-rollback",
}

func (e exposure) isOfOneReplica() bool {
	return e == exposureOneReplica || e == exposureCrashAndOneReplica
}

// operatorPlan describes validators that share a signer cluster.
type operatorPlan struct {
	validatorIndexes []int
	replicaCount     int
	hasStandby       bool
	exposure         exposure
	// A Byzantine operator has no signer. One that stays down is not restarted when the faults end.
	isByzantine, staysDown bool
	// joinsFirstOperator makes this a further cluster of the operator of validator 0.
	joinsFirstOperator bool
}

// getID is equal for the clusters of one operator.
func (o operatorPlan) getID() int {
	if o.joinsFirstOperator {
		return 0
	}
	return o.validatorIndexes[0]
}

// epoch is a validator set. The block at updateHeight announces it; a power of zero is no member.
type epoch struct {
	updateHeight int64
	powers       []int64
}

// plan is everything about a run that is fixed before it starts.
type plan struct {
	epochs    []epoch
	operators []operatorPlan
	rules     chain.RulesVersion
	// generatesKeysOnline adds the keys to running replicas, and not to their first log.
	generatesKeysOnline bool
	// staysLive confines the faults to the first operator's clusters.
	staysLive bool
	// sameIdentityPercent is the share of clones that have the identity of their original.
	sameIdentityPercent int
	// awaitsVetoes allows two signers of a key until their vetoes have had time to arrive.
	awaitsVetoes  bool
	encodesFrames bool
	batchesInput  bool
	replaysClaims bool
	// maxWorkTime bounds each step of handling a block, and maxSyncTime a replica's flush.
	maxWorkTime, maxSyncTime time.Duration
}

// newPlan returns the plan of a quiet network with the given powers, and no operators yet.
func newPlan(powers ...int64) *plan {
	return &plan{
		epochs: []epoch{{powers: powers}}, rules: chain.NewestRules, maxWorkTime: 20 * time.Millisecond,
		maxSyncTime: time.Millisecond,
	}
}

// addSingleOperators gives each validator that has no operator its own node and one-replica signer.
func (p *plan) addSingleOperators() *plan {
	for index := range p.epochs[0].powers {
		if !slices.ContainsFunc(p.operators, func(operator operatorPlan) bool {
			return slices.Contains(operator.validatorIndexes, index)
		}) {
			p.operators = append(p.operators, operatorPlan{validatorIndexes: []int{index}, replicaCount: 1})
		}
	}
	return p
}

// drawPlan returns a random network in which no operator is exposed to anything yet.
func (s *scheduler) drawPlan(validatorCount int, changesValidators bool) *plan {
	if validatorCount == 0 {
		validatorCount = drawElement(s, []int{1, 2, 3, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 7, 7})
	}
	maxPower := drawElement(s, []int64{1, 1, 3, 10})
	powers := make([]int64, validatorCount)
	for index := range powers {
		powers[index] = 1 + s.random.Int64N(maxPower)
	}
	plan := newPlan(powers...)
	plan.generatesKeysOnline = s.drawPercent(60)
	plan.batchesInput = s.drawPercent(30)
	plan.replaysClaims = s.drawPercent(30)
	plan.encodesFrames = s.drawPercent(5)
	plan.maxWorkTime = s.drawMilliseconds(5, 20, 20, 300)
	plan.maxSyncTime = s.drawMilliseconds(1, 1, 10, 60)
	for updateHeight := int64(0); changesValidators && validatorCount > 1 && len(plan.epochs) < 4; {
		updateHeight += 1 + s.random.Int64N(6)
		powers = slices.Clone(powers)
		// Validator 0 never leaves, so that the set is never empty.
		powers[1+s.random.IntN(validatorCount-1)] = s.random.Int64N(maxPower + 2)
		plan.epochs = append(plan.epochs, epoch{updateHeight: updateHeight, powers: powers})
	}
	if len(plan.epochs) > 1 && s.drawPercent(50) {
		// In reverse, a validator that would have left joins.
		for first, last := 0, len(plan.epochs)-1; first < last; first, last = first+1, last-1 {
			plan.epochs[first].powers, plan.epochs[last].powers = plan.epochs[last].powers, plan.epochs[first].powers
		}
	}
	for index := 0; index < validatorCount; index++ {
		operator := operatorPlan{validatorIndexes: []int{index}, replicaCount: 1, hasStandby: s.drawPercent(10)}
		operator.joinsFirstOperator = index > 0 && s.drawPercent(15)
		if index == 0 || s.drawPercent(15) {
			operator.replicaCount = 3
			operator.hasStandby = s.drawPercent(75)
		}
		if index+1 < validatorCount && s.drawPercent(15) {
			index++
			operator.validatorIndexes = append(operator.validatorIndexes, index)
		}
		plan.operators = append(plan.operators, operator)
	}
	// Claims under the first rules have no operator ID, so there an operator's keys must never be in two clusters.
	hasSeveralKeys := func(o operatorPlan) bool { return o.joinsFirstOperator || len(o.validatorIndexes) > 1 }
	if !slices.ContainsFunc(plan.operators, hasSeveralKeys) && s.drawPercent(20) {
		plan.rules = chain.RulesV1
	}
	return plan
}

// exposeOperators tries one random change per operator, and keeps those that stay in the fault model.
func (s *scheduler) exposeOperators(plan *plan, isInFaultModel func() bool, changes []func(*operatorPlan)) {
	for _, index := range s.random.Perm(len(plan.operators)) {
		operator := &plan.operators[index]
		unchanged := *operator
		for range 3 {
			drawElement(s, changes)(operator)
			if isInFaultModel() && (!operator.exposure.isOfOneReplica() || operator.replicaCount > 1) {
				break
			}
			*operator = unchanged
		}
	}
}

func exposeTo(exposure exposure) func(*operatorPlan) {
	return func(operator *operatorPlan) { operator.exposure = exposure }
}
