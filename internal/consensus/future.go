package consensus

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxFutureMessages bounds the messages retained per validator for rounds above the current one.
// It covers two complete rounds; the lowest position is dropped first.
const maxFutureMessages = 8

// futureMessages holds proposals and votes of later rounds. The bound is per validator, so a
// Byzantine one can displace only its own messages.
type futureMessages struct {
	byValidator [][]chain.SignedMessage
}

func (m *futureMessages) add(validators *chain.ValidatorSet, index int, message chain.SignedMessage) {
	if index >= validators.Len() {
		return
	}
	if m.byValidator == nil {
		m.byValidator = make([][]chain.SignedMessage, validators.Len())
	}
	messages := m.byValidator[index]
	offset := 0
	for ; offset < len(messages) && messages[offset].Compare(message.Position) <= 0; offset++ {
		if messages[offset].Message == message.Message {
			return
		}
	}
	messages = slices.Insert(messages, offset, message)
	if len(messages) > maxFutureMessages {
		messages = slices.Delete(messages, 0, 1)
	}
	m.byValidator[index] = messages
}

// sumVotePower returns the power of the validators that have voted in round.
func (m *futureMessages) sumVotePower(validators *chain.ValidatorSet, round int32) int64 {
	var power int64
	for index, messages := range m.byValidator {
		for offset := range messages {
			if messages[offset].Round == round && messages[offset].Step != chain.StepProposal {
				power += validators.At(index).Power
				break
			}
		}
	}
	return power
}

// takeThrough removes the messages of rounds up to lastRound. It returns those from firstRound on,
// with the votes in one group per message.
func (m *futureMessages) takeThrough(
	firstRound, lastRound int32,
) (proposals []chain.SignedMessage, groups []*chain.VoteGroup) {
	for index, messages := range m.byValidator {
		for ; len(messages) > 0 && messages[0].Round <= lastRound; messages = messages[1:] {
			message := messages[0]
			if message.Round < firstRound {
				continue
			}
			if message.Step == chain.StepProposal {
				proposals = append(proposals, message)
			} else {
				groups = addToGroups(groups, index, message)
			}
		}
		m.byValidator[index] = messages
	}
	return proposals, groups
}

// addToGroups adds the vote of validator index to the group of its message, which it appends if there is none.
func addToGroups(groups []*chain.VoteGroup, index int, vote chain.SignedMessage) []*chain.VoteGroup {
	for _, group := range groups {
		if group.Message == vote.Message {
			group.Add(index, vote.Signature)
			return groups
		}
	}
	return append(groups, chain.NewVoteGroup(index, vote))
}
