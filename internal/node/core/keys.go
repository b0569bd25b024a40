package core

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ownKey is what the driver knows about one key of the node. A key's statement depends on no other key.
type ownKey struct {
	publicKey chain.PublicKey
	address   chain.Address
	keyRecord
	signer SignerCondition
	// answerTime is the latest time at which the signer is known to have run.
	answerTime time.Duration
	// precommits holds, by the parity of their height, those that the node received while the gate was open.
	precommits [2]datedSignature
}

type datedSignature struct {
	signature chain.Signature
	time      time.Duration
}

// keyRecord merges the records that the signer has returned with this node's own precommit requests.
type keyRecord struct {
	isKnown bool
	// markHeight is that of the high-water mark. The key had precommitted no block above precommitHeight at readTime.
	markHeight, precommitHeight int64
	readTime                    time.Duration
	// unknownLockHeight is the highest at which an earlier signer process may have precommitted without a record.
	unknownLockHeight int64
}

func (k *keyRecord) mergeRecord(record protocol.Record) {
	history := record.ProtectionState
	k.isKnown = true
	k.markHeight = max(k.markHeight, history.HighWaterMark.Height)
	k.precommitHeight = max(k.precommitHeight, history.Lock.Height)
	if history.FencedRounds.LockUnknown {
		k.unknownLockHeight = max(k.unknownLockHeight, history.FencedRounds.Height)
	}
	// The signer pushes the votes of the key's other node between reads.
	for _, issued := range record.Issued {
		k.observeVote(issued.Message)
	}
}

func (k *keyRecord) observeVote(vote chain.Message) {
	if vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
		k.precommitHeight = max(k.precommitHeight, vote.Height)
	}
}

// setKeys keeps the state of the keys that stay. A new key counts as disconnected until the next Condition.
func (d *Driver) setKeys(publicKeys []chain.PublicKey) {
	previous := d.keysByPublicKey
	d.keys, d.keysByPublicKey = nil, make(map[chain.PublicKey]*ownKey, len(publicKeys))
	for _, publicKey := range publicKeys {
		key := previous[publicKey]
		if key == nil {
			key = &ownKey{publicKey: publicKey, address: publicKey.Address()}
		}
		d.keys, d.keysByPublicKey[publicKey] = append(d.keys, key), key
	}
}

func (d *Driver) setCondition(condition Condition) {
	d.condition = condition
	for _, key := range d.keys {
		key.signer = condition.Signers[key.publicKey]
		key.answerTime = d.now - key.signer.AnswerAge
		key.readTime = d.now - key.signer.RecordAge
		if key.signer.Record != nil {
			key.mergeRecord(*key.signer.Record)
		}
	}
}

func (d *Driver) mergeRecords(records []consensus.KeyRecord) {
	for _, update := range records {
		if key := d.keysByPublicKey[update.Key]; key != nil {
			key.mergeRecord(update.Record)
		}
	}
}

// getMarkHeight returns the highest height at which any key has signed.
func (d *Driver) getMarkHeight() (height int64) {
	for _, key := range d.keys {
		height = max(height, key.markHeight)
	}
	return height
}

// observeRequests raises the bound of each key that is about to precommit a block.
func (d *Driver) observeRequests(requests []consensus.KeyRequest) {
	hasPrecommit := false
	for _, request := range requests {
		if vote := request.Message; vote.Step == chain.StepPrecommit && !vote.Block.IsNil() {
			d.keysByPublicKey[request.Key].observeVote(vote)
			hasPrecommit = true
		}
	}
	if hasPrecommit {
		d.updateOwnStatements()
	}
}

func (d *Driver) observeResults(results []consensus.KeyResult) {
	if !d.gate.isOpen(d.now, d.halt.interval) {
		return
	}
	for _, result := range results {
		key, vote := d.keysByPublicKey[result.Key], result.Signed
		if key != nil && result.Outcome == protocol.OutcomeSigned && vote.Step == chain.StepPrecommit {
			key.precommits[vote.Height%2] = datedSignature{vote.Signature, d.now}
		}
	}
}

// observeRecordedCommit looks for the node's own precommits in the commit that a block records, which may be nil.
func (d *Driver) observeRecordedCommit(recorded *chain.VoteGroup, interval time.Duration) {
	if recorded == nil {
		return
	}
	keysBySignature := make(map[chain.Signature]*ownKey, len(d.keys))
	for _, key := range d.keys {
		if own := key.precommits[recorded.Height%2]; own.time != 0 {
			keysBySignature[own.signature] = key
		}
	}
	for _, signature := range recorded.Signatures {
		if key := keysBySignature[signature]; key != nil {
			d.gate.observeRecordedPrecommit(d.now, key.precommits[recorded.Height%2].time, interval)
			// A block that records a precommit from after the node's start is itself from after it.
			if recorded.Height > d.statements.getSummary(key.address).minPrecommitBound {
				d.freshness.isConfirmed = true
			}
		}
	}
}
