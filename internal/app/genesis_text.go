package app

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

// checkGenesisText refuses an app_state that ParseGenesisState accepts, but would not read as written. Chains that
// began before rules version 3 may have such a file.
func checkGenesisText(encoded []byte) error {
	if len(bytes.TrimSpace(encoded)) == 0 {
		return nil
	}
	// A missing address would be read as the zero address, which an exported state may also name.
	var holders struct {
		Accounts   []struct{ Address *Address }
		Validators []struct {
			Delegations []struct{ Delegator *Address }
		}
		Unbondings []struct{ Delegator, Validator *Address }
	}
	if err := json.Unmarshal(encoded, &holders); err != nil {
		return err
	}
	for index, account := range holders.Accounts {
		if account.Address == nil {
			return fmt.Errorf("accounts[%d] has no address", index)
		}
	}
	for index, entry := range holders.Validators {
		for _, delegation := range entry.Delegations {
			if delegation.Delegator == nil {
				return fmt.Errorf("validators[%d] has a delegation with no delegator", index)
			}
		}
	}
	for index, entry := range holders.Unbondings {
		if entry.Delegator == nil || entry.Validator == nil {
			return fmt.Errorf("unbondings[%d] needs a delegator and a validator", index)
		}
	}
	return configfile.CheckUnambiguousJSON(encoded)
}
