package mempool

import (
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"
)

const (
	feeSampleCount = 16
	// maxShareDoublings bounds what all nodes together send if blocks shrink for another reason than a lack of demand.
	maxShareDoublings = 4
	// extendedResendIntervalBlocks bounds the traffic for transactions that no proposer takes.
	extendedResendIntervalBlocks = 5
)

// demand tells when the next blocks would take more from this node than its share of the last ones.
type demand struct {
	// medianPriority is the median fee per byte of the last proposal, or infinity if that was not full.
	medianPriority float64
	// smallBlockCount is the number of consecutive blocks with less than half of the average size.
	smallBlockCount int
	// omittingBlockCount is the number of consecutive blocks that had room for local transactions, but took none.
	omittingBlockCount int
}

// estimateMedianPriority must precede the execution of transactions, after which the application gives no fees.
func (m *Mempool) estimateMedianPriority(transactions [][]byte) float64 {
	if m.checker == nil || len(transactions) == 0 {
		return math.Inf(1)
	}
	samples := make([][]byte, feeSampleCount)
	for index := range samples {
		samples[index] = transactions[index*len(transactions)/feeSampleCount]
	}
	priorities := slices.Repeat([]float64{math.Inf(1)}, feeSampleCount)
	for index, admission := range m.checker.RecheckTransactions(samples) {
		if admission.Code == abcitypes.CodeTypeOK {
			priorities[index] = computeFeePerByte(samples[index], &admission)
		}
	}
	slices.Sort(priorities)
	return priorities[feeSampleCount/2]
}

// requeueHigherFees queues, outside this node's share, the local entries that would displace half of a full block.
func (m *Mempool) requeueHigherFees(forwardedHeight int64) {
	if !math.IsInf(m.medianPriority, 1) {
		m.requeueAbovePriority(m.medianPriority, forwardedHeight, int(m.blockBytes/2))
	}
}

// computeMinResendBytes follows a block of blockBytes. While blocks shrink, the earlier shares say nothing about who
// still has a backlog, so each node gets at least a validator's share, doubled with each further small block.
func (m *Mempool) computeMinResendBytes(blockBytes, validatorCount int) int {
	if float64(blockBytes) >= m.blockBytes/2 {
		m.smallBlockCount = 0
		return 0
	}
	m.smallBlockCount++
	return min(int(m.blockBytes), int(m.blockBytes)/validatorCount<<min(m.smallBlockCount-1, maxShareDoublings))
}

// computeExtendedResendBytes follows each block of a plain application. If proposers refuse or omit all that
// resendBytes covers, later transactions still wait there for unseen predecessors. So one resend in each interval
// gets the budget of the whole interval, and at least a validator's share of a proposer's inbox.
func (m *Mempool) computeExtendedResendBytes(resendBytes, validatorCount int, isOmitted bool) int {
	if !isOmitted {
		m.omittingBlockCount = 0
		return resendBytes
	}
	if m.omittingBlockCount++; m.omittingBlockCount%extendedResendIntervalBlocks != 0 {
		return resendBytes
	}
	// Backup requests share the connection's queue.
	limitBytes := min(maxInboxBlocks*m.maxBlockBytes, transactionLimits.MaxQueueBytes/2)
	return max(resendBytes, limitBytes/validatorCount, min(limitBytes, extendedResendIntervalBlocks*resendBytes))
}
