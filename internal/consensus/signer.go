package consensus

import (
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ownMessage is a signature of one of the node's keys. It need not be the message that this node asked for, and the
// node that did may have died before spreading it.
type ownMessage struct {
	key    *ownKey
	signed *chain.SignedMessage
}

func (m *Machine) handleSignResults(results []KeyResult) {
	var messages []ownMessage
	for offset := range results {
		result := &results[offset]
		switch key := m.keysByPublicKey[result.Key]; {
		case key == nil: // The key has been removed.
		case result.Outcome == protocol.OutcomeSigned:
			key.isPrimarySilent = result.PrimarySilent
			messages = append(messages, ownMessage{key, &result.Signed})
		default:
			m.handleRefusal(key, &result.SignResult)
		}
	}
	m.addOwnMessages(messages)
}

func (m *Machine) handleRefusal(key *ownKey, result *protocol.SignResult) {
	requested := result.Requested
	if requested.Height != m.height.number || m.height.decision != nil || result.Outcome == protocol.OutcomeExpired {
		return
	}
	if result.Outcome == protocol.OutcomeLocked {
		m.adoptSignerLock(key, result.Lock)
	}
	if requested.Round != m.round.number {
		return
	}
	needsNil := result.Outcome == protocol.OutcomeLocked || result.Outcome == protocol.OutcomeNilOnly
	switch {
	case result.Outcome == protocol.OutcomeFencedRound:
		key.round.isBurned = true
	case requested.Step != key.round.step || requested.Step == chain.StepProposal:
	case needsNil && requested.Step == chain.StepPrevote && !requested.Block.IsNil():
		m.requestPrevote(key, chain.BlockID{})
	default:
		key.round.refusedAt.setOnce(m.now)
	}
}

// addOwnMessages counts and spreads messages in ascending position, the votes in one group per message.
func (m *Machine) addOwnMessages(messages []ownMessage) {
	getIndex := func(message ownMessage) int { return m.getIndexAt(message.key, message.signed.Height) }
	// In ascending index, VoteGroup.Add only appends.
	slices.SortFunc(messages, func(first, second ownMessage) int {
		return cmp.Or(first.signed.Compare(second.signed.Position), getIndex(first)-getIndex(second))
	})
	var groups []*chain.VoteGroup
	for offset, message := range messages {
		signed, index := message.signed, getIndex(message)
		if signed.Step == chain.StepProposal {
			m.addOwnProposal(*signed)
		} else if index != noValidator {
			if signed.Height == m.height.number && signed.Step == chain.StepPrecommit {
				m.adoptLock(message.key, signed.Round, signed.Block)
			}
			groups = addToGroups(groups, index, *signed)
		}
		if offset+1 == len(messages) || messages[offset+1].signed.Position != signed.Position {
			for _, group := range groups {
				m.recoverVotes(group)
			}
			groups = nil
		}
	}
}

func (m *Machine) recoverVotes(group *chain.VoteGroup) {
	m.emit(PublishVotes{Group: group})
	m.addVotes(group)
}

func (m *Machine) adoptSignerLock(key *ownKey, lock protocol.Lock) {
	if lock.Height == m.height.number {
		m.adoptLock(key, lock.Round, lock.Block)
	}
}

func (m *Machine) handleRecords(records []KeyRecord) {
	var keys []*ownKey
	for _, update := range records {
		if key := m.keysByPublicKey[update.Key]; key != nil {
			record := update.Record
			key.record = &record
			keys = append(keys, key)
		}
	}
	if m.height.number > 0 {
		m.applyRecords(keys)
	}
}

// applyRecords restores what the signers hold of keys for the current height. After a power loss their
// certificates can be the only proof of a commit, a round change or a polka.
func (m *Machine) applyRecords(keys []*ownKey) {
	var issued []ownMessage
	// The keys of one cluster have the same certificates.
	recovered := map[chain.Message][]chain.Bitmap{}
	for _, key := range keys {
		record := key.record
		if record == nil {
			continue
		}
		m.adoptSignerLock(key, record.Lock)
		for _, group := range append(chain.Certificate{record.Commit, record.Polka}, record.RoundCertificate...) {
			if group == nil || group.Height != m.height.number {
				continue
			}
			coversGroup := func(signers chain.Bitmap) bool { return len(group.Signers.Without(signers)) == 0 }
			if !slices.ContainsFunc(recovered[group.Message], coversGroup) {
				recovered[group.Message] = append(recovered[group.Message], group.Signers)
				m.recoverVotes(group)
			}
		}
		for offset := range record.Issued {
			if signed := &record.Issued[offset]; signed.Height == m.height.number {
				issued = append(issued, ownMessage{key, signed})
			}
		}
	}
	if m.height.decision == nil && m.round.votes.hasClosingQuorum() && m.isMarkInLaterRound() {
		m.advanceRound()
	}
	m.addOwnMessages(issued)
}
