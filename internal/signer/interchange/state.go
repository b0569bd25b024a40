package interchange

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"strings"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Unknown fields are errors in these three decoders, so a file given under
// another signer's format is refused instead of being misread.

// decodeCometState reads priv_validator_state.json.
func decodeCometState(text []byte, chainID string, publicKey chain.PublicKey) (Record, error) {
	var state struct {
		roundFields
		Step      json.Number       `json:"step"`
		Signature []byte            `json:"signature"`
		SignBytes cmtbytes.HexBytes `json:"signbytes"`
	}
	if err := configfile.DecodeJSON(text, &state); err != nil {
		return Record{}, err
	}
	position, err := state.parseNumberedPosition(state.Step)
	if err != nil {
		return Record{}, err
	}
	return newSignedRecord(position, state.SignBytes, state.Signature, chainID, publicKey)
}

// newCometState omits the sign bytes unless it has their signature, without
// which FilePV panics. FilePV then refuses every message at the mark.
func newCometState(chainID string, record Record) any {
	position := getClosedPosition(record.ProtectionState)
	state := struct {
		Height    int64             `json:"height,string"`
		Round     int32             `json:"round"`
		Step      chain.Step        `json:"step"`
		Signature *chain.Signature  `json:"signature,omitempty"`
		SignBytes cmtbytes.HexBytes `json:"signbytes,omitempty"`
	}{Height: position.Height, Round: position.Round, Step: position.Step}
	if record.Signature != nil && record.LastIssued != nil && record.LastIssued.Position == position {
		state.Signature, state.SignBytes = record.Signature, record.LastIssued.SignBytes(chainID)
	}
	return state
}

// decodeTmkmsState reads a tmkms state file. It has no timestamp, so nothing is repeatable.
func decodeTmkmsState(text []byte) (Record, error) {
	var state struct {
		roundFields
		Step    json.Number     `json:"step"`
		BlockID json.RawMessage `json:"block_id"`
	}
	if err := configfile.DecodeJSON(text, &state); err != nil {
		return Record{}, err
	}
	step, stepErr := parseInteger("step", state.Step, math.MaxInt8)
	// tmkms counts from 0. Releases 0.5 and 0.6 wrote larger numbers, which close the round.
	position, err := state.parsePosition(min(chain.Step(step)+1, chain.StepPrecommit))
	return Record{ProtectionState: protocol.ProtectionState{HighWaterMark: position}}, errors.Join(err, stepErr)
}

// newTmkmsState writes the slot after the mark, because tmkms signs its stored
// position again with a new timestamp.
func newTmkmsState(record Record) any {
	position := getNextPosition(getClosedPosition(record.ProtectionState))
	return struct {
		Height  int64      `json:"height,string"`
		Round   int32      `json:"round,string"`
		Step    chain.Step `json:"step"`
		BlockID *struct{}  `json:"block_id"`
	}{Height: position.Height, Round: position.Round, Step: position.Step - 1}
}

// FindClosedVote returns the slot of a vote above the mark of record that a state file in format would close.
func FindClosedVote(format Format, record Record) (chain.Position, bool) {
	slot := getNextPosition(getClosedPosition(record.ProtectionState))
	return slot, format == FormatTmkms && slot.Height > 0 && slot.Step != chain.StepProposal
}

// decodeHorcruxState reads either state file of a cosigner, or that of
// single-signer mode. Cosigners can hold shares of several messages for one
// slot, so nothing is repeatable.
func decodeHorcruxState(text []byte, chainID string) (Record, error) {
	var state struct {
		roundFields
		Step               json.Number     `json:"step"`
		SignBytes          string          `json:"signbytes"`
		Signature          json.RawMessage `json:"signature"`
		ExtensionSignature json.RawMessage `json:"vote_ext_signature"`
		NoncePublic        json.RawMessage `json:"nonce_public"`
		EphemeralPublic    json.RawMessage `json:"ephemeral_public"`
	}
	if err := configfile.DecodeJSON(text, &state); err != nil {
		return Record{}, err
	}
	position, err := state.parseNumberedPosition(state.Step)
	if err != nil {
		return Record{}, err
	}
	signBytes, err := hex.DecodeString(state.SignBytes)
	if err != nil {
		if signBytes, err = base64.StdEncoding.DecodeString(state.SignBytes); err != nil {
			return Record{}, errors.New(`field "signbytes" is neither hexadecimal nor base64`)
		}
	}
	record, err := newSignedRecord(position, signBytes, nil, chainID, chain.PublicKey{})
	return Record{ProtectionState: record.ProtectionState}, err
}

// stateFileNamePattern matches the names of Horcrux, of tmkms's default and example, and of `tmkms init`.
var stateFileNamePattern = regexp.MustCompile(`^(.+)(_priv_validator_state|_share_sign_state|-consensus)\.json$`)

// revisionPattern matches the end of cosmoshub-4 and of evmos_9001-2, and an empty string.
var revisionPattern = regexp.MustCompile(`^([-_]\d+)*$`)

// checkFileName compares the chain ID that tmkms and Horcrux put in a file's
// name. For tmkms, that is the only record of it.
func checkFileName(format Format, path, chainID string) error {
	match := stateFileNamePattern.FindStringSubmatch(filepath.Base(path))
	if match == nil || format == FormatCometBFT {
		return nil
	}
	// tmkms's example leaves out the revision: cosmoshub for cosmoshub-4.
	name := match[1]
	if revision, found := strings.CutPrefix(chainID, name); found && revisionPattern.MatchString(revision) {
		return nil
	}
	return fmt.Errorf("the file name is that of chain %q, expected %q; rename the file if it does belong to %[2]q",
		name, chainID)
}
