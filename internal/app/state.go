package app

import (
	"crypto/sha256"

	"github.com/haltsafe/haltsafe/internal/app/table"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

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
	// rotatedKeys maps the address of each later consensus key to its validator, which keeps the address of its first.
	rotatedKeys table.Typed[Address, Address]
	rotations   table.Typed[Address, rotation]
	// exclusiveTrials holds the validators that rotated while they had no power. Their old key may be lost, and
	// would count as offline, so it never gets power again.
	exclusiveTrials table.Typed[Address, bool]
	entryBudgets    table.Typed[Address, int64]
	// offenseHeights holds the earliest offense of each validator that was first slashed under rules version 3.
	offenseHeights table.Typed[Address, int64]
	pendingSlashes table.Typed[slashKey, pendingSlash]
	// offenses holds the validators that were first slashed under later rules.
	offenses table.Typed[Address, offenseRecord]
	// offenseLists holds those of them that were first slashed under rules version 5 or later.
	offenseLists table.Typed[Address, offenseList]
	deposits     depositQueues
	// blockSizeVotes holds the max_block_bytes for which each validator has voted.
	blockSizeVotes table.Typed[Address, int64]

	sums tableSums
	// isPowerStale is set within a block that changed a stake or a jail status.
	isPowerStale bool
	// hasBlockSizeVote is set within a block that changed blockSizeVotes.
	hasBlockSizeVote bool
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
		rotatedKeys:  table.NewTyped[Address, Address](),
		rotations:    table.NewTyped[Address, rotation](),
		missedBlocks: table.New(transaction.AddressSize, missedCountSize+int(header.Params.DowntimeWindowBlocks+7)/8),

		exclusiveTrials: table.NewTyped[Address, bool](),
		entryBudgets:    table.NewTyped[Address, int64](),
		offenseHeights:  table.NewTyped[Address, int64](),
		pendingSlashes:  table.NewTyped[slashKey, pendingSlash](),
		offenses:        table.NewTyped[Address, offenseRecord](),
		offenseLists:    table.NewTyped[Address, offenseList](),
		deposits:        newDepositQueues(),
		blockSizeVotes:  table.NewTyped[Address, int64](),
	}
}

func (s *state) listTables() []*table.Table {
	tables := []*table.Table{s.validators.Table, s.delegations.Table, s.unbondings.Table, s.missedBlocks}
	if s.Rules >= chain.RulesV2 {
		tables = append(tables, s.rotatedKeys.Table, s.rotations.Table)
	}
	if s.Rules >= chain.RulesV3 {
		tables = append(tables, s.exclusiveTrials.Table, s.entryBudgets.Table, s.offenseHeights.Table,
			s.pendingSlashes.Table)
	}
	if s.Rules >= chain.RulesV4 {
		tables = append(tables, s.offenses.Table, s.deposits.entries.Table, s.deposits.ranges.Table, s.blockSizeVotes.Table)
	}
	if s.Rules >= chain.RulesV5 {
		tables = append(tables, s.offenseLists.Table)
	}
	return append(tables, s.accounts)
}

// computeHash returns the application hash.
func (s *state) computeHash() []byte {
	return computeAppHash(&s.stateHeader, s.listTables())
}

func computeAppHash[Table interface{ Hash() [sha256.Size]byte }](header *stateHeader, tables []Table) []byte {
	if header.Rules < chain.RulesV3 {
		return computeStateHash(header, tables)
	}
	return combineHashes(computeStateHash(header, tables), header.EventsHash)
}

func computeStateHash[Table interface{ Hash() [sha256.Size]byte }](header *stateHeader, tables []Table) []byte {
	hasher := sha256.New()
	hasher.Write(header.encodeHeader())
	for _, stateTable := range tables {
		tableHash := stateTable.Hash()
		hasher.Write(tableHash[:])
	}
	return hasher.Sum(nil)
}
