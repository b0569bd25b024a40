package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/table"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// stateFormat versions the state encoding, in checkpoints and in snapshots.
const stateFormat = 1

// Address identifies an account or a validator.
type Address = transaction.Address

// state is the deterministic state machine. It has no lock, clock or I/O.
type state struct {
	stateHeader
	accounts    *table.Table
	validators  table.Typed[Address, validator]
	delegations table.Typed[delegationKey, delegation]
	unbondings  table.Typed[uint64, unbonding]
	// missedBlocks holds, per validator, a count and a bitmap of absences.
	missedBlocks *table.Table

	// isPowerStale is set within a block that changed a stake or a jail status.
	isPowerStale bool
	// events holds those of the transaction or block phase being executed.
	events eventList
}

func newState(header stateHeader) *state {
	return &state{
		stateHeader:  header,
		accounts:     table.New(transaction.AddressSize, accountValueSize),
		validators:   table.NewTyped[Address, validator](),
		delegations:  table.NewTyped[delegationKey, delegation](),
		unbondings:   table.NewTyped[uint64, unbonding](),
		missedBlocks: table.New(transaction.AddressSize, missedCountSize+int(header.Params.DowntimeWindowBlocks+7)/8),
	}
}

func (state *state) listTables() []*table.Table {
	return []*table.Table{state.validators.Table, state.delegations.Table, state.unbondings.Table, state.missedBlocks, state.accounts}
}

// computeHash returns the application hash.
func (state *state) computeHash() []byte {
	hasher := sha256.New()
	hasher.Write(state.encodeHeader())
	for _, stateTable := range state.listTables() {
		tableHash := stateTable.Hash()
		hasher.Write(tableHash[:])
	}
	return hasher.Sum(nil)
}

// listEncodedParts returns the state's encoding without copying it: the
// header, then each table's length and records.
func (state *state) listEncodedParts() [][]byte {
	parts := [][]byte{state.encodeHeader()}
	for _, stateTable := range state.listTables() {
		parts = append(parts, binary.BigEndian.AppendUint64(nil, uint64(len(stateTable.Records()))), stateTable.Records())
	}
	return parts
}

// decodeState parses an encoded state, takes ownership of it, and verifies
// that it has expectedHash.
func decodeState(encoded, expectedHash []byte) (*state, error) {
	reader := bytes.NewBuffer(encoded)
	header, err := readHeader(reader)
	if err != nil {
		return nil, err
	}
	decoded, rest := newState(header), reader.Bytes()
	for tableIndex, stateTable := range decoded.listTables() {
		if len(rest) < 8 || binary.BigEndian.Uint64(rest) > uint64(len(rest)-8) {
			return nil, fmt.Errorf("table %d is truncated", tableIndex)
		}
		end := 8 + binary.BigEndian.Uint64(rest)
		// Only the largest table aliases the input, so the input is freed when that one grows.
		records := rest[8:end]
		if stateTable != decoded.accounts {
			records = bytes.Clone(records)
		}
		if err := stateTable.Load(records); err != nil {
			return nil, fmt.Errorf("load table %d: %w", tableIndex, err)
		}
		rest = rest[end:]
	}
	if len(rest) != 0 {
		return nil, errors.New("state has trailing bytes")
	}
	if hash := decoded.computeHash(); !bytes.Equal(hash, expectedHash) {
		return nil, fmt.Errorf("state hash is %X, expected %X", hash, expectedHash)
	}
	return decoded, nil
}
