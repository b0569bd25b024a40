package app

import (
	"fmt"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

var _ fastpath.ResultInterpreter = (*Application)(nil)

// RecheckTransactions implements fastpath.BatchChecker.
func (a *Application) RecheckTransactions(transactions [][]byte) []fastpath.Admission {
	admissions := make([]fastpath.Admission, len(transactions))
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	for index, encoded := range transactions {
		admissions[index] = a.state.admitTransaction(encoded)
		admissions[index].Log = transaction.DescribeCode(admissions[index].Code)
	}
	return admissions
}

// VerifyTransactions implements fastpath.Verifier.
func (a *Application) VerifyTransactions(transactions [][]byte, maxBadSignatureCount int) []bool {
	domain, verdicts := a.getDomain(), make([]bool, 0, len(transactions))
	if domain == (transaction.Domain{}) {
		return nil
	}
	for _, code := range computeStaticCodes(domain, transactions, maxBadSignatureCount) {
		if code == transaction.CodeNotExecuted {
			break
		}
		verdicts = append(verdicts, code == transaction.CodeOK)
	}
	return verdicts
}

// ClassifyCode implements fastpath.ResultInterpreter.
func (a *Application) ClassifyCode(code uint32) fastpath.CodeClass {
	return transaction.ClassifyCode(code)
}

// VerifyTransaction implements fastpath.ResultInterpreter.
func (a *Application) VerifyTransaction(encoded []byte) error {
	switch code := computeStaticCodes(a.getDomain(), [][]byte{encoded}, unlimitedBadSignatures)[0]; code {
	case transaction.CodeOK:
		return nil
	case transaction.CodeWrongChain:
		return fastpath.ErrWrongChain
	default:
		return fmt.Errorf("code %d: %s", code, transaction.DescribeCode(code))
	}
}

// eventAttributes lists the attributes of each event type.
var eventAttributes = map[string][]string{
	"fee":                {AttributeSender, AttributeAmount},
	"transfer":           {AttributeSender, AttributeRecipient, AttributeAmount},
	"delegate":           {AttributeSender, AttributeValidator, AttributeAmount},
	"undelegate":         {AttributeDelegator, AttributeValidator, AttributeAmount},
	"reward":             {AttributeRecipient, AttributeValidator, AttributeAmount},
	"commission":         {AttributeRecipient, AttributeValidator, AttributeAmount},
	"complete_unbonding": {AttributeRecipient, AttributeValidator, AttributeAmount},
	"slash_delegation":   {AttributeDelegator, AttributeValidator, AttributeAmount},
	"slash_unbonding":    {AttributeDelegator, AttributeValidator, AttributeAmount},
	"slash":              {AttributeValidator, "burned"},
	"jail":               {AttributeValidator, "missed_blocks"},
	"state":              {"hash"},
	"distribution":       {"block_reward", AttributeAmount, "forfeited"},
}

// CheckEventCondition implements fastpath.ResultInterpreter.
func (a *Application) CheckEventCondition(key string, equals *string) error {
	eventType, attribute, _ := strings.Cut(key, ".")
	if !slices.Contains(eventAttributes[eventType], attribute) {
		return fmt.Errorf("no event has the attribute %q", key)
	}
	addressAttributes := []string{AttributeSender, AttributeRecipient, AttributeDelegator, AttributeValidator}
	if equals == nil || !slices.Contains(addressAttributes, attribute) {
		return nil
	}
	if address, err := transaction.ParseAddress(*equals); err != nil || address.String() != *equals {
		return fmt.Errorf("%s is %q, expected 40 uppercase hexadecimal digits", key, *equals)
	}
	return nil
}
