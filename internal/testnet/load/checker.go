package load

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// maxListedFailures keeps the report readable when one fault affects every account.
	maxListedFailures = 20
	accountValueSize  = 16
)

// Report is the outcome of a Checker.
type Report struct {
	Failures []string
	// BlockHashes holds the uppercase hexadecimal hash that a node reported for each height.
	BlockHashes map[int64]string
	// Latencies holds the time from arrival to commit of each valid transfer, or else to the end of the load.
	Latencies []time.Duration
	// Submitted, Committed and Uncommitted count valid transfers; Invalid counts the others.
	Submitted, Committed, Uncommitted, Invalid int
	Counts
}

// Checker replays the recorded transfers on a model of the accounts that
// shares no code with the application, and compares it with the balances that
// nodes reported. It accepts records in any order.
type Checker struct {
	start        Record
	endNs        int64
	transfers    map[TransactionID]Transfer
	blocks       map[int64]Record
	balances     map[int64][]Record
	report       Report
	failureCount int
}

// NewChecker returns a checker without records.
func NewChecker() *Checker {
	return &Checker{
		transfers: map[TransactionID]Transfer{}, blocks: map[int64]Record{}, balances: map[int64][]Record{},
		report: Report{BlockHashes: map[int64]string{}},
	}
}

func (checker *Checker) addFailure(format string, arguments ...any) {
	if checker.failureCount++; checker.failureCount <= maxListedFailures {
		checker.report.Failures = append(checker.report.Failures, fmt.Sprintf(format, arguments...))
	}
}

// Add takes one record.
func (checker *Checker) Add(record Record) {
	report := &checker.report
	switch record.Type {
	case RecordStart:
		checker.start = record
	case RecordTransfers:
		for _, transfer := range record.Transfers {
			checker.transfers[transfer.ID] = transfer
			if transfer.Defect == "" {
				report.Submitted++
			} else {
				report.Invalid++
			}
		}
	case RecordBlock:
		earlier, found := checker.blocks[record.Height]
		if !found {
			checker.blocks[record.Height], report.BlockHashes[record.Height] = record, record.BlockHash
		} else if earlier.BlockHash != record.BlockHash || !slices.Equal(earlier.Succeeded, record.Succeeded) {
			checker.addFailure("%s and %s report different blocks or results at height %d", earlier.Endpoint, record.Endpoint, record.Height)
		}
	case RecordBalances:
		checker.balances[record.Height] = append(checker.balances[record.Height], record)
	case RecordSummary:
		checker.endNs = record.ObservedNs
		if counts := record.Counts; counts != nil {
			report.Counts = Counts{report.Refused + counts.Refused, report.Unanswered + counts.Unanswered, report.Resubmitted + counts.Resubmitted, report.Duplicates + counts.Duplicates}
		}
	}
}

// modelAccount holds the changes to an account since genesis.
type modelAccount struct {
	balanceChange int64
	nonce         uint64
}

// Finish returns the report, and must be called once. commitTimes holds the
// first commit of each height; a missing height counts when the load read it.
func (checker *Checker) Finish(commitTimes map[int64]time.Time) Report {
	report := &checker.report
	model, appliedHeights := map[int]modelAccount{}, map[TransactionID]int64{}
	heights := slices.AppendSeq(slices.Collect(maps.Keys(checker.blocks)), maps.Keys(checker.balances))
	slices.Sort(heights)
	for _, height := range slices.Compact(heights) {
		if block, found := checker.blocks[height]; found {
			commitTime, found := commitTimes[height]
			if !found {
				commitTime = time.Unix(0, block.ObservedNs)
			}
			checker.applyBlock(&block, commitTime, model, appliedHeights)
		} else if report.Committed > 0 {
			checker.addFailure("balances were read at height %d, but that block was not", height)
			continue
		}
		for _, record := range checker.balances[height] {
			checker.compareBalances(&record, model)
		}
	}
	if report.Committed > 0 && len(checker.balances) == 0 {
		checker.addFailure("no node reported final balances that include the %d committed transfers", report.Committed)
	}
	if omitted := checker.failureCount - maxListedFailures; omitted > 0 {
		report.Failures = append(report.Failures, fmt.Sprintf("%d more failures of the transfer check", omitted))
	}
	for id, transfer := range checker.transfers {
		if _, isApplied := appliedHeights[id]; !isApplied && transfer.Defect == "" {
			report.Uncommitted++
			report.Latencies = append(report.Latencies, time.Duration(max(checker.endNs-transfer.ArrivalNs, 0)))
		}
	}
	return *report
}

func (checker *Checker) applyBlock(block *Record, commitTime time.Time, model map[int]modelAccount, appliedHeights map[TransactionID]int64) {
	for _, id := range block.Succeeded {
		transfer, isKnown := checker.transfers[id]
		sender := model[transfer.Sender]
		switch earlierHeight, isApplied := appliedHeights[id]; {
		case !isKnown:
			continue // sent by another client
		case transfer.Defect != "":
			checker.addFailure("invalid transfer %x (%s) succeeded at height %d", id, transfer.Defect, block.Height)
			continue
		case isApplied:
			checker.addFailure("transfer %x was applied twice, at heights %d and %d", id, earlierHeight, block.Height)
			continue
		case transfer.Nonce != sender.nonce:
			checker.addFailure("transfer %x of account %d succeeded at height %d with nonce %d, expected %d", id, transfer.Sender, block.Height, transfer.Nonce, sender.nonce)
		}
		appliedHeights[id] = block.Height
		model[transfer.Sender] = modelAccount{sender.balanceChange - int64(transfer.Amount+transfer.Fee), transfer.Nonce + 1}
		recipient := model[transfer.Recipient]
		recipient.balanceChange += int64(transfer.Amount)
		model[transfer.Recipient] = recipient
		checker.report.Committed++
		checker.report.Latencies = append(checker.report.Latencies, commitTime.Sub(time.Unix(0, transfer.ArrivalNs)))
	}
}

func (checker *Checker) compareBalances(record *Record, model map[int]modelAccount) {
	for offset := range len(record.Values) / accountValueSize {
		account, value := record.FirstAccount+offset, record.Values[offset*accountValueSize:]
		balance, nonce := binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
		expected := model[account]
		if expectedBalance := checker.start.InitialBalance + uint64(expected.balanceChange); balance != expectedBalance || nonce != expected.nonce {
			checker.addFailure("account %d has balance %d and nonce %d on %s at height %d, expected %d and %d from the transfers reported as committed: a transfer was lost or moved the wrong funds",
				account, balance, nonce, record.Endpoint, record.Height, expectedBalance, expected.nonce)
		}
	}
}
