package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// role is what happens to a validator in a scripted halt.
type role uint8

const (
	roleContinuous role = iota
	roleRestarted
	roleRestored
	roleSilentlyRestored
	roleByzantine
	roleAbsent
	// roleLate is absent until the others have shown that they wait.
	roleLate
)

type participant struct {
	power              int64
	role               role
	joinsFirstOperator bool
}

// startParticipants returns the validators by role, once every key is continuous.
func (w *world) startParticipants(participants []participant) map[role][]*validator {
	plan := newPlan()
	for index, member := range participants {
		plan.epochs[0].powers = append(plan.epochs[0].powers, member.power)
		plan.operators = append(plan.operators, operatorPlan{
			validatorIndexes: []int{index}, replicaCount: 1, exposure: exposureSilentRollback,
			isByzantine: member.role == roleByzantine, joinsFirstOperator: member.joinsFirstOperator,
		})
	}
	w.startNetwork(plan)
	byRole := map[role][]*validator{}
	for index, member := range participants {
		byRole[member.role] = append(byRole[member.role], w.validators[index])
	}
	return byRole
}

// restartByRole restarts the validators whose role says so, the restored ones from their disks at moment.
func (w *world) restartByRole(byRole map[role][]*validator, moment time.Duration) {
	restarted := slices.Concat(byRole[roleRestarted], byRole[roleRestored], byRole[roleSilentlyRestored])
	w.stopValidators(stopPowerLoss, restarted...)
	for _, validator := range byRole[roleRestored] {
		validator.rollBackSigner(moment, wal.SignCopied)
		validator.nodes[0].rollBack(moment)
	}
	for _, validator := range byRole[roleSilentlyRestored] {
		validator.rollBackSigner(moment, wal.SignNone)
		validator.nodes[0].rollBack(moment)
	}
	w.startValidators(restarted...)
}

// requireRefusal probes the first validator for 20 s, and returns the remedy in its status.
func (w *world) requireRefusal(t *testing.T) string {
	first := w.validators[0]
	for range 20 {
		first.cluster.probeReplicas()
		w.runFor(time.Second)
		require.NotNil(t, first.cluster.replicas[0].getKeyStatus(first).Fence)
	}
	return first.cluster.replicas[0].getKeyStatus(first).Fence.Remedy
}

// The continuous validator is cut off and lags. The others go on, are rolled back to its position, and form a quorum
// with it. Only the absent validator has the later blocks.
func TestStaleQuorumIsRefusedUntilAbsentPowerReturns(t *testing.T) {
	lagging, absent := participant{power: 30}, participant{power: 30, role: roleAbsent}
	for name, participants := range map[string][]participant{
		"silent rollback of a large operator": {{power: 40, role: roleSilentlyRestored}, lagging, absent},
		"restore with a false attester": {
			{power: 30, role: roleRestored}, {power: 10, role: roleByzantine}, lagging, absent,
		},
		"two clusters of one operator": {
			{power: 20, role: roleSilentlyRestored}, {20, roleSilentlyRestored, true}, lagging, absent,
		},
		"nine tenths online": {
			{power: 30, role: roleSilentlyRestored}, {30, roleRestored, true}, lagging, {power: 10, role: roleAbsent},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(w *world) {
				byRole := w.startParticipants(participants)
				moment := w.now
				w.isolate(byRole[roleContinuous]...)
				for range 5 {
					w.requireProgress()
				}
				w.cuts = nil
				w.isolate(byRole[roleAbsent]...)
				w.restartByRole(byRole, moment)
				require.Contains(t, w.requireRefusal(t), "from validators "+byRole[roleAbsent][0].address.String())
				w.heal()
				w.requireRecovery()
			})
		})
	}
}

// Each late validator has a thousandth of the power, so these are the boundaries in docs/design/fault-model.md.
func TestHaltEndsAtThreshold(t *testing.T) {
	newGroup := func(role role, powers ...int64) (group []participant) {
		for _, power := range powers {
			group = append(group, participant{power: power, role: role})
		}
		return group
	}
	late := newGroup(roleLate, 1)
	for name, online := range map[string][][]participant{
		"35% restored, 32% restarted": {
			newGroup(roleRestored, 300, 50), newGroup(roleRestarted, 320), {{power: 330}},
		},
		"36% restored, 56% restarted":   {newGroup(roleRestored, 180, 180), newGroup(roleRestarted, 280, 280)},
		"30% restored, 66% restarted":   {newGroup(roleRestored, 300), newGroup(roleRestarted, 330, 330)},
		"cold start":                    {newGroup(roleRestarted, 333, 333), late},
		"cold start, operator of 40%":   {newGroup(roleRestarted, 400, 333), late},
		"28.6% restored":                {newGroup(roleRestored, 286), newGroup(roleContinuous, 250, 250)},
		"28.6% restored in cold start":  {newGroup(roleRestored, 286), newGroup(roleRestarted, 262, 261), late},
		"60% restored, 36.7% restarted": {newGroup(roleRestored, 300, 300), newGroup(roleRestarted, 183, 183), late},
	} {
		t.Run(name, func(t *testing.T) {
			participants, absent := slices.Concat(online...), participant{power: 1000, role: roleAbsent}
			for _, member := range participants {
				absent.power -= member.power
			}
			runScript(t, func(w *world) {
				byRole := w.startParticipants(append(participants, absent))
				moment := w.now
				w.runFor(3 * time.Second)
				w.stopValidators(stopPowerLoss, append(byRole[roleLate], byRole[roleAbsent]...)...)
				byRole[roleAbsent][0].operator.staysDown = true
				w.restartByRole(byRole, moment)
				if len(byRole[roleLate]) > 0 {
					remedy := w.requireRefusal(t)
					require.Contains(t, remedy, byRole[roleLate][0].address.String()+" (0.1%)")
					// Without a quorum the commit gate can hold nodes at different heights, where they
					// cannot attest to each other.
					require.True(t, absent.power >= 333 || strings.Contains(remedy, " 0.1% more must return"), remedy)
				}
				w.heal()
				w.requireRecovery()
				require.Zero(t, w.counters[counterIntendedWaits])
			})
		})
	}
}

func TestClaimsNameOperatorAcrossMigration(t *testing.T) {
	runScript(t, func(w *world) {
		w.startParticipants([]participant{{power: 1}, {power: 1, joinsFirstOperator: true}, {power: 1}})
		for _, validator := range w.validators[1:] {
			w.counters[counterMigrations] = 0
			w.migrateAndWait(t, validator)
		}
		w.requireRecovery()
		for index, owner := range []*cluster{w.clusters[0], w.clusters[0], w.clusters[2]} {
			claim := w.ledger.getLatestState().Claims.Get(w.validators[index].publicKey).Latest
			require.Equal(t, w.validators[index].cluster.id, claim.ClusterID)
			require.Equal(t, owner.id, claim.GetOperatorID())
		}
	})
}

func TestColdStartUnderFirstRules(t *testing.T) {
	runScript(t, func(w *world) {
		plan := newExposedPlan(exposureCrash, false, 1, 1, 1, 1)
		plan.rules = chain.RulesV1
		plan.operators[1].joinsFirstOperator = true
		w.startNetwork(plan)
		w.stopValidators(stopPowerLoss, w.validators...)
		w.heal()
		w.waitUntilContinuous()
		require.Zero(t, w.ledger.getLatestState().Claims.Get(w.validators[1].publicKey).Latest.OperatorID)
	})
}

// The validators of the signer's trust root all leave while it is down, except its own.
func TestOutdatedTrustRootFollowsLinks(t *testing.T) {
	runScript(t, func(w *world) {
		plan := newExposedPlan(exposureCrash, false, 1, 5, 5, 0, 0, 0, 0)
		plan.epochs = append(plan.epochs,
			epoch{10, []int64{1, 0, 0, 5, 5, 0, 0}}, epoch{20, []int64{1, 0, 0, 0, 0, 5, 5}})
		plan.operators[0].replicaCount = 3
		w.build(plan)
		w.requireProgress()
		w.stopValidators(stopKill, w.validators[0])
		for w.ledger.getHeight() < 30 {
			w.requireProgress()
		}
		w.heal()
		w.requireRecovery()
	})
}
