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
	// Outcomes has an entry for each valid transfer, and Committed counts those that succeeded.
	Outcomes  []Outcome
	Committed int
	// Counts is keyed by the Unix time, in nanoseconds, at which each sample began.
	Counts      map[int64]Counts
	Acceptances []Acceptance
}

// Outcome is the fate of a valid transfer. Its Latency runs to its commit, or else to the end of the load.
type Outcome struct {
	ArrivalNs   int64
	Latency     time.Duration
	IsCommitted bool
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
	rejections   []Record
	report       Report
	failureCount int
}

// NewChecker returns a checker without records.
func NewChecker() *Checker {
	return &Checker{
		transfers: map[TransactionID]Transfer{}, blocks: map[int64]Record{}, balances: map[int64][]Record{},
		report: Report{BlockHashes: map[int64]string{}, Counts: map[int64]Counts{}},
	}
}

func (c *Checker) addFailure(format string, arguments ...any) {
	if c.failureCount++; c.failureCount <= maxListedFailures {
		c.report.Failures = append(c.report.Failures, fmt.Sprintf(format, arguments...))
	}
}

// Add takes one record.
func (c *Checker) Add(record Record) {
	report := &c.report
	switch record.Type {
	case RecordStart:
		c.start = record
	case RecordTransfers:
		for _, transfer := range record.Transfers {
			c.transfers[transfer.ID] = transfer
		}
	case RecordBlock:
		record.Method = "compact_block"
		c.rejections = append(c.rejections, record)
		earlier, found := c.blocks[record.Height]
		if !found {
			c.blocks[record.Height], report.BlockHashes[record.Height] = record, record.BlockHash
		} else if earlier.BlockHash != record.BlockHash || !slices.Equal(earlier.Succeeded, record.Succeeded) {
			c.addFailure("%s and %s report different blocks or results at height %d", earlier.Endpoint, record.Endpoint,
				record.Height)
		}
	case RecordBalances:
		c.balances[record.Height] = append(c.balances[record.Height], record)
	case RecordRejection:
		c.rejections = append(c.rejections, record)
	case RecordCounts:
		report.Counts[record.ObservedNs] = record.Counts
		report.Acceptances = append(report.Acceptances, record.Acceptances...)
	case RecordSummary:
		c.endNs = record.ObservedNs
	}
}

// modelAccount holds the changes to an account since genesis.
type modelAccount struct {
	balanceChange int64
	nonce         uint64
}

// Finish returns the report, and must be called once. commitTimes holds the
// first commit of each height; a missing height counts when the load read it.
func (c *Checker) Finish(commitTimes map[int64]time.Time) Report {
	report := &c.report
	model, appliedHeights := map[int]modelAccount{}, map[TransactionID]int64{}
	heights := slices.AppendSeq(slices.Collect(maps.Keys(c.blocks)), maps.Keys(c.balances))
	slices.Sort(heights)
	for _, height := range slices.Compact(heights) {
		if block, found := c.blocks[height]; found {
			commitTime, found := commitTimes[height]
			if !found {
				commitTime = time.Unix(0, block.ObservedNs)
			}
			c.applyBlock(&block, commitTime, model, appliedHeights)
		} else if report.Committed > 0 {
			c.addFailure("balances were read at height %d, but that block was not", height)
			continue
		}
		for _, record := range c.balances[height] {
			c.compareBalances(&record, model)
		}
	}
	if report.Committed > 0 && len(c.balances) == 0 {
		c.addFailure("no node reported final balances that include the %d committed transfers", report.Committed)
	}
	c.checkRejections(appliedHeights)
	if omitted := c.failureCount - maxListedFailures; omitted > 0 {
		report.Failures = append(report.Failures, fmt.Sprintf("%d more failures of the transfer check", omitted))
	}
	for id, transfer := range c.transfers {
		if _, isApplied := appliedHeights[id]; !isApplied && transfer.Defect == "" {
			age := time.Duration(max(c.endNs-transfer.ArrivalNs, 0))
			report.Outcomes = append(report.Outcomes, Outcome{ArrivalNs: transfer.ArrivalNs, Latency: age})
		}
	}
	return *report
}

// checkRejections verifies that no transfer applied after a node had reported it as failed.
func (c *Checker) checkRejections(appliedHeights map[TransactionID]int64) {
	for _, rejection := range c.rejections {
		for _, id := range rejection.Failed {
			if height := appliedHeights[id]; height > rejection.Height {
				c.addFailure("transfer %x applied at height %d, but %s of %s had reported it as failed at height %d",
					id, height, rejection.Method, rejection.Endpoint, rejection.Height)
			}
		}
	}
}

func (c *Checker) applyBlock(
	block *Record, commitTime time.Time, model map[int]modelAccount, appliedHeights map[TransactionID]int64,
) {
	for _, id := range block.Succeeded {
		transfer, isKnown := c.transfers[id]
		sender := model[transfer.Sender]
		switch earlierHeight, isApplied := appliedHeights[id]; {
		case !isKnown:
			continue // sent by another client
		case transfer.Defect != "":
			c.addFailure("invalid transfer %x (%s) succeeded at height %d", id, transfer.Defect, block.Height)
			continue
		case isApplied:
			c.addFailure("transfer %x was applied twice, at heights %d and %d", id, earlierHeight, block.Height)
			continue
		case transfer.Nonce != sender.nonce:
			c.addFailure("transfer %x of account %d succeeded at height %d with nonce %d, expected %d", id, transfer.Sender,
				block.Height, transfer.Nonce, sender.nonce)
		}
		appliedHeights[id] = block.Height
		model[transfer.Sender] = modelAccount{sender.balanceChange - int64(transfer.Amount+transfer.Fee), transfer.Nonce + 1}
		recipient := model[transfer.Recipient]
		recipient.balanceChange += int64(transfer.Amount)
		model[transfer.Recipient] = recipient
		c.report.Committed++
		latency := commitTime.Sub(time.Unix(0, transfer.ArrivalNs))
		c.report.Outcomes = append(c.report.Outcomes, Outcome{transfer.ArrivalNs, latency, true})
	}
}

func (c *Checker) compareBalances(record *Record, model map[int]modelAccount) {
	for offset := range len(record.Values) / accountValueSize {
		account, value := record.FirstAccount+offset, record.Values[offset*accountValueSize:]
		balance, nonce := binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
		expected := model[account]
		if expectedBalance := c.start.InitialBalance + uint64(expected.balanceChange); balance != expectedBalance ||
			nonce != expected.nonce {
			c.addFailure("account %d has balance %d and nonce %d on %s at height %d, expected %d and %d "+
				"from the transfers reported as committed: a transfer was lost or moved the wrong funds",
				account, balance, nonce, record.Endpoint, record.Height, expectedBalance, expected.nonce)
		}
	}
}
