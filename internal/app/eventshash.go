package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// combineHashes returns the application hash from rules version 3 on.
func combineHashes(stateHash []byte, eventsHash chain.Hash) []byte {
	return new(sha256.Sum256(slices.Concat(stateHash, eventsHash[:])))[:]
}

func newStateHashEvent(stateHash []byte) abcitypes.Event {
	return abcitypes.Event{
		Type: "state", Attributes: []abcitypes.EventAttribute{{Key: "hash", Value: hex.EncodeToString(stateHash)}},
	}
}

// setResponseHash completes the response of a block. From rules version 3 on, its last event has the state hash, so
// that the application hash proves all others.
func (s *state) setResponseHash(response *abcitypes.ResponseFinalizeBlock) {
	if s.Rules < chain.RulesV3 {
		response.AppHash = s.computeHash()
		return
	}
	s.EventsHash = chain.HashEvents(response.Events, response.TxResults)
	stateHash := computeStateHash(&s.stateHeader, s.listTables())
	response.Events = append(response.Events, newStateHashEvent(stateHash))
	response.AppHash = combineHashes(stateHash, s.EventsHash)
}

// VerifyEvents implements fastpath.EventDeriver.
func (a *Application) VerifyEvents(results *abcitypes.ResponseFinalizeBlock) error {
	if last := len(results.Events) - 1; last >= 0 && len(results.Events[last].Attributes) == 1 {
		stateHash, _ := hex.DecodeString(results.Events[last].Attributes[0].Value) // The comparison detects an error.
		appHash := combineHashes(stateHash, chain.HashEvents(results.Events[:last], results.TxResults))
		if reflect.DeepEqual(results.Events[last], newStateHashEvent(stateHash)) && bytes.Equal(appHash, results.AppHash) {
			return nil
		}
	}
	return errors.New("the application hash covers different events")
}
