package app

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/haltsafe/haltsafe/internal/app/table"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// stateHeader is the part of the state that is not in a table. Its encoding is hashed, so a
// released part never changes: a new rules version appends a part.
type stateHeader struct {
	headerV1
	headerV2
	headerV3
}

type headerV1 struct {
	// Rules executed the block at Height.
	Rules  chain.RulesVersion
	Height int64
	Domain transaction.Domain
	Params Params

	TotalSupply   uint64
	RewardReserve uint64
	// FeePool holds fees and rounding remainders until the next distribution.
	FeePool uint64
	// UnclaimedRewards holds all distributed rewards and commissions.
	UnclaimedRewards uint64
	Burned           uint64

	// The unbonding queue holds the sequence numbers from FirstUnbonding up to,
	// but not including, NextUnbonding, except those of entries that moved to its end.
	FirstUnbonding uint64
	NextUnbonding  uint64
}

type headerV2 struct {
	// FrozenHeight is the block since which the validator set has no successor, or zero.
	FrozenHeight int64
	// ExcessRecordCount is the growth of the state beyond targetRecordsPerBlock.
	ExcessRecordCount uint64
}

type headerV3 struct {
	// IsSetProvisional means that the validator set may change in the next block although no stake does.
	IsSetProvisional bool
	// EventsHash covers the events of the block at Height.
	EventsHash chain.Hash
}

// listLaterParts returns the parts that follow headerV1 under h.Rules.
func (h *stateHeader) listLaterParts() []any {
	return []any{&h.headerV2, &h.headerV3}[:min(h.Rules, chain.RulesV3)-chain.RulesV1]
}

func (h *stateHeader) encodeHeader() []byte {
	encoded := table.Encode(&h.headerV1)
	for _, part := range h.listLaterParts() {
		encoded = append(encoded, table.Encode(part)...)
	}
	return encoded
}

// readHeader consumes exactly one encoded header. It returns chain.ErrUnknownRules for a newer state.
func readHeader(reader io.Reader) (stateHeader, error) {
	var header stateHeader
	if err := binary.Read(reader, binary.BigEndian, &header.headerV1); err != nil {
		return header, fmt.Errorf("decode state header: %w", err)
	}
	if err := header.Rules.Validate(); err != nil {
		return header, err
	}
	for _, part := range header.listLaterParts() {
		if err := binary.Read(reader, binary.BigEndian, part); err != nil {
			return header, fmt.Errorf("decode state header: %w", err)
		}
	}
	return header, header.Params.Validate()
}

// activateRules migrates the state before the first block under rules.
func (s *state) activateRules(rules chain.RulesVersion) {
	if s.Rules < chain.RulesV2 && rules >= chain.RulesV2 {
		s.initializeWindowIndexes()
		s.isPowerStale = true
	}
	if s.Rules < chain.RulesV3 && rules >= chain.RulesV3 {
		s.backdateFrozenHeight()
	}
	s.Rules = rules
}
