package app

import (
	"slices"
	"strconv"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Attributes of events. An event debits the balance of its sender, and credits that of its
// recipient, by its amount. Nothing else changes a balance.
const (
	AttributeSender    = "sender"
	AttributeRecipient = "recipient"
	AttributeAmount    = "amount"
	AttributeDelegator = "delegator"
	AttributeValidator = "validator"
)

const eventDistribution = "distribution"

func newAddressAttribute(key string, address Address) abcitypes.EventAttribute {
	return abcitypes.EventAttribute{Key: key, Value: address.String(), Index: true}
}

func newNumberAttribute(key string, value uint64) abcitypes.EventAttribute {
	return abcitypes.EventAttribute{Key: key, Value: strconv.FormatUint(value, 10)}
}

type eventList []abcitypes.Event

func (l *eventList) addEvent(eventType string, attributes ...abcitypes.EventAttribute) {
	*l = append(*l, abcitypes.Event{Type: eventType, Attributes: attributes})
}

// addMovement adds an event unless amount is zero.
func (l *eventList) addMovement(eventType string, amount uint64, attributes ...abcitypes.EventAttribute) {
	if amount > 0 {
		l.addEvent(eventType, append(attributes, newNumberAttribute(AttributeAmount, amount))...)
	}
}

// addStakeMovement names the delegator of key in the attribute delegatorRole.
func (l *eventList) addStakeMovement(eventType, delegatorRole string, key delegationKey, amount uint64) {
	l.addMovement(eventType, amount,
		newAddressAttribute(delegatorRole, key.Delegator), newAddressAttribute(AttributeValidator, key.Validator))
}

func (l *eventList) takeEvents() []abcitypes.Event {
	events := *l
	*l = nil
	return events
}

// DeriveEvents implements fastpath.EventDeriver.
func (a *Application) DeriveEvents(encoded []byte, code uint32) []abcitypes.Event {
	decoded, err := transaction.Decode(encoded)
	if err != nil || !transaction.IsFeeCharged(code) {
		return nil
	}
	var events eventList
	key := delegationKey{transaction.DeriveAddress(decoded.SenderKey), decoded.Target}
	sender := newAddressAttribute(AttributeSender, key.Delegator)
	events.addMovement("fee", decoded.Fee, sender)
	if code != transaction.CodeOK {
		return events
	}
	switch decoded.Kind {
	case transaction.KindTransfer:
		events.addMovement("transfer", decoded.Amount, sender, newAddressAttribute(AttributeRecipient, decoded.Target))
	case transaction.KindCreateValidator:
		key.Validator = transaction.DeriveAddress(decoded.ConsensusKey)
		fallthrough
	case transaction.KindDelegate:
		events.addStakeMovement("delegate", AttributeSender, key, decoded.Amount)
	case transaction.KindUndelegate:
		events.addStakeMovement("undelegate", AttributeDelegator, key, decoded.Amount)
	}
	return events
}

// HasAllEvents implements fastpath.EventDeriver. The first release stored no event of a reward or of unbonding
// stake, of which block 1 had none.
func (a *Application) HasAllEvents(header *cmttypes.Header, results *abcitypes.ResponseFinalizeBlock) bool {
	return chain.GetNextRules(header) > chain.RulesV1 || header.Height == 1 ||
		slices.ContainsFunc(results.Events, func(event abcitypes.Event) bool { return event.Type == eventDistribution })
}
