package simulator

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// replayCheckPercent is the share of releases for which the checker also recovers the cluster's disks.
const replayCheckPercent = 1

// durableKey names one key at one replica index, clones included.
type durableKey struct {
	index int
	key   protocol.KeyID
}

// noteDurable reads the marks in a log record that has just reached the disk. No rollback erases them.
func (p *replicaProcess) noteDurable(record []byte) {
	batch, err := protocol.DecodeLogBatch(record)
	p.world.requireNoError("decode log record", err)
	raiseMark := func(keyID uint64, position chain.Position, err error) {
		p.world.requireNoError("decode position in log record", err)
		if key := (durableKey{p.index, protocol.KeyID(keyID)}); position.Compare(p.cluster.durableMarks[key]) > 0 {
			p.cluster.durableMarks[key] = position
		}
	}
	for _, vote := range batch.Votes {
		message, err := chain.MessageFromProto(vote.Message)
		raiseMark(vote.Key, message.Position, err)
	}
	for _, key := range batch.Keys {
		mark, err := chain.PositionFromProto(key.Mark)
		raiseMark(key.Key, mark, err)
	}
}

// checkDurability requires that the slot of message is closed on the disks of a majority.
func (w *world) checkDurability(cluster *cluster, validator *validator, message chain.Message) {
	w.count(counterDurabilityChecks)
	replays := (cluster.exposure == exposureNone || cluster.exposure == exposureCrash) &&
		w.drawPercent(replayCheckPercent)
	durableCount := 0
	for index, process := range cluster.replicas {
		mark := cluster.durableMarks[durableKey{index, validator.keyID}]
		if replays {
			mark = process.readHistory(process.disk, validator).HighWaterMark
		}
		if mark.Compare(message.Position) >= 0 {
			durableCount++
		}
	}
	if !protocol.IsMajority(durableCount, len(cluster.replicas)) {
		w.failf(failureNotDurable, "%v of %s is durable on %d of %d replicas",
			message, validator.name, durableCount, len(cluster.replicas))
	}
}

// readHistory returns what a start from disk would know about the key.
func (p *replicaProcess) readHistory(disk replicaDisk, validator *validator) protocol.ProtectionState {
	return p.openReplica(disk, 1).GetKeyStatus(0, validator.keyID).ProtectionState
}
