package simulator

import (
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

// counter counts a fault or a protocol path. A sweep in which one stays zero has tested less than it claims.
type counter int

const (
	counterTasks counter = iota
	counterSignatures
	counterCommits
	counterDurabilityChecks

	counterCrashes
	counterPowerLosses
	counterPauses
	counterPartitions
	counterNodeRestores
	counterVisibleRollbacks
	counterSilentRollbacks
	counterClones
	counterFailovers
	counterProbes
	counterByzantineMessages
	counterFalseAttestations
	counterValidatorSetChanges
	counterForgedFrames
	counterKeyRemovals

	counterLaterRoundCommits
	counterRoundSkips
	counterSkips
	counterLatePrecommits
	counterLocksAdopted
	counterLockRefusals
	counterNilOnlyRefusals
	counterClosedRefusals
	counterLostRaces
	counterPeerProofs
	counterHaltProofs
	counterClaims
	counterSupersededReplicas
	counterRepairedRecords
	counterRecoveryMessages
	counterMigrations
	counterReturnMigrations
	counterHandovers
	counterVetoes
	counterIntendedWaits
	counterDeferredCommits
	counterCount
)

var counterNames = [counterCount]string{
	counterTasks:               "tasks",
	counterSignatures:          "signatures",
	counterCommits:             "commits",
	counterDurabilityChecks:    "durability_checks",
	counterCrashes:             "crashes",
	counterPowerLosses:         "power_losses",
	counterPauses:              "pauses",
	counterPartitions:          "partitions",
	counterNodeRestores:        "node_restores",
	counterVisibleRollbacks:    "visible_rollbacks",
	counterSilentRollbacks:     "silent_rollbacks",
	counterClones:              "clones",
	counterFailovers:           "failovers",
	counterProbes:              "probes",
	counterByzantineMessages:   "byzantine_messages",
	counterFalseAttestations:   "false_attestations",
	counterValidatorSetChanges: "validator_set_changes",
	counterLaterRoundCommits:   "later_round_commits",
	counterRoundSkips:          "round_skips",
	counterSkips:               "skips",
	counterLatePrecommits:      "late_precommits",
	counterLocksAdopted:        "locks_adopted",
	counterLockRefusals:        "lock_refusals",
	counterNilOnlyRefusals:     "nil_only_refusals",
	counterClosedRefusals:      "closed_refusals",
	counterLostRaces:           "lost_races",
	counterPeerProofs:          "peer_proofs",
	counterHaltProofs:          "halt_proofs",
	counterClaims:              "claims",
	counterSupersededReplicas:  "superseded_replicas",
	counterRepairedRecords:     "repaired_records",
	counterRecoveryMessages:    "recovery_messages",
	counterMigrations:          "migrations",
	counterHandovers:           "halt_handovers",
	counterReturnMigrations:    "return_migrations",
	counterForgedFrames:        "forged_frames",
	counterKeyRemovals:         "key_removals",
	counterVetoes:              "vetoes",
	counterIntendedWaits:       "intended_waits",
	counterDeferredCommits:     "deferred_commits",
}

// proofCounters maps the start of an unfenced event's detail to its counter.
var proofCounters = []struct {
	prefix  string
	counter counter
}{{"peer proof", counterPeerProofs}, {"halt proof", counterHaltProofs}, {"handover", counterHandovers}}

var refusalCounters = map[protocol.Outcome]counter{
	protocol.OutcomeNilOnly: counterNilOnlyRefusals, protocol.OutcomeClosed: counterClosedRefusals,
}

func (w *world) count(counter counter) { w.counters[counter]++ }

func (w *world) observeSignerEvent(process *replicaProcess, event replication.Event) {
	for _, validator := range process.cluster.validators {
		if validator.keyID != event.Key {
			continue
		}
		w.tracef(process.name, "%s is %s: %s", validator.name, event.Kind, event.Detail)
		if event.Kind == replication.EventUnfenced && strings.HasPrefix(event.Detail, "halt proof") {
			process.noteHaltProof(validator)
		}
		if event.Kind == replication.EventUnfenced && len(w.migrations) > 0 && !w.plan.awaitsVetoes {
			w.checkCustody(validator)
		}
	}
	if event.Kind == replication.EventFenced && strings.Contains(event.Detail, "incarnation") {
		w.count(counterSupersededReplicas)
	}
	if event.Kind == replication.EventVetoed {
		w.count(counterVetoes)
	}
	if event.Kind == replication.EventRepaired {
		w.count(counterRepairedRecords)
	}
	for _, proof := range proofCounters {
		if event.Kind == replication.EventUnfenced && strings.HasPrefix(event.Detail, proof.prefix) {
			w.count(proof.counter)
		}
	}
}

func (w *world) observeSignResult(node *nodeProcess, result protocol.SignResult) {
	if result.Outcome == protocol.OutcomeSigned {
		if result.Signed.Message != result.Requested {
			w.count(counterLostRaces)
		}
		return
	}
	w.tracef(node.name, "is refused %v: %v %s", result.Requested, result.Outcome, result.Reason)
	if counter, isCounted := refusalCounters[result.Outcome]; isCounted {
		w.count(counter)
	}
}

func (w *world) observeRecord(node *nodeProcess, record session.KeyRecord) {
	w.tracef(node.name, "reads back %v with %d votes for %s", record.ProtectionState, len(record.Issued),
		w.validatorsByKey[record.Key].name)
	if record.Lock.Height == node.driver.GetConsensusStatus().Height &&
		record.Lock.Round > node.driver.GetKeyStatus(record.Key).LockedRound {
		w.count(counterLocksAdopted)
	}
}
