package mempool

import (
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

const (
	// maxNonceGap bounds how far a client's nonce may be above its first absent one. It allows for
	// requests that overtake each other.
	maxNonceGap = 64
	// maxGapTransactionBytes bounds a transaction behind a nonce gap, which may never pay its fee.
	maxGapTransactionBytes = 4 << 10
	// One sender, and all transactions behind nonce gaps together, may each take 1/shareDivisor of the local limits.
	shareDivisor = 8

	// The forwarded transactions are bounded by their number, and by the number of blocks that they would fill.
	maxRemoteTransactions = 100_000
	maxRemoteBlocks       = 3

	// A node is congested once an executable transaction has waited for overdueBlocks, and its backlog
	// would take more than maxBacklogBlocks to commit.
	overdueBlocks    = 4
	maxBacklogBlocks = 4
	// minBacklogBytes is never congestion, so that a few delayed transactions cannot close an idle node.
	minBacklogBytes = 8 << 10
	// drainSmoothingBlocks is the time constant of congestion.drainBytes.
	drainSmoothingBlocks = 4
	// fullBlockPercent of the largest block is just below the least that a healthy proposer fills.
	fullBlockPercent = 32
	// shareOffsetBytes gives a node without committed transactions a share of the resend budget.
	shareOffsetBytes = 2 << 10
	resendGrowth     = 1.25
	// A height has stalled once it has lasted stallMargin longer than a block interval.
	stallMargin = 4 * time.Second
)

// congestion is the estimate, renewed at each block, of which local transactions can commit soon.
type congestion struct {
	// drainBytes is the moving average of the local bytes that a block commits, and blockBytes that of all its bytes.
	drainBytes, blockBytes float64
	// fullBlocks has a bit per recent block, set if it may have left transactions out.
	fullBlocks uint8
	// stallTime is zero before the first block.
	stallTime time.Time
	// refusedPriority is the highest fee per byte that is refused, or negative infinity.
	refusedPriority float64
	// isBacklogged is set while overdue transactions exceed the resend budgets of the next proposers.
	isBacklogged bool
	// A plain application's transactions commit in order, so proposers have refused or omitted the local entries below
	// committedSequence. Only a later transaction can show that, so acceptsProbe admits one while none commits.
	committedSequence uint64
	acceptsProbe      bool
	// acceptedHeight is the height at which the latest entry became local.
	acceptedHeight int64
	// emptyBlockCount is the number of consecutive blocks without a transaction.
	emptyBlockCount int
}

func (c *congestion) recordBlock(blockBytes, localBytes, maxBlockBytes int) {
	if c.emptyBlockCount++; blockBytes > 0 {
		c.emptyBlockCount = 0
	}
	c.fullBlocks <<= 1
	if mayBeFull(blockBytes, maxBlockBytes) {
		c.fullBlocks |= 1
	}
	c.blockBytes += (float64(blockBytes) - c.blockBytes) / drainSmoothingBlocks
	c.drainBytes += (float64(localBytes) - c.drainBytes) / drainSmoothingBlocks
}

func mayBeFull(blockBytes, maxBlockBytes int) bool {
	return blockBytes >= maxBlockBytes*fullBlockPercent/100
}

// isChainFull distinguishes an overloaded chain from a node that has just inherited a busy sender.
func (c *congestion) isChainFull() bool { return bits.OnesCount8(c.fullBlocks) >= 5 }

// detectStall treats a stalled chain as a full one in which no holder has a share. Its backlog grows without bound, and
// would fill the link of each proposer in turn, whose vote may be needed.
func (m *Mempool) detectStall() bool {
	isStalled := !m.stallTime.IsZero() && time.Now().After(m.stallTime)
	if isStalled {
		m.fullBlocks = math.MaxUint8
		m.includedBytes = 0
	}
	return isStalled
}

// computeResendBytes returns how much a node may forward again after a block: its share of the recent blocks, applied
// to a slightly larger one. All nodes together then send about one block, however large their backlogs are.
func (c *congestion) computeResendBytes(maxBlockBytes int) int {
	totalBytes := resendGrowth * max(c.blockBytes, float64(maxBlockBytes*fullBlockPercent/100))
	return int(totalBytes * (c.drainBytes + shareOffsetBytes) / (c.blockBytes + shareOffsetBytes))
}

// isLinkCongested ignores late blocks while they are too small to fill a link.
func (m *Mempool) isLinkCongested() bool {
	if m.options.IsCongested == nil || !m.options.IsCongested() {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.blockBytes > maxBackupBatchBytes
}

// estimateCongestion follows a block that has committed localBytes of this node's transactions.
func (m *Mempool) estimateCongestion(localBytes int) {
	m.refusedPriority = math.Inf(-1)
	m.acceptsProbe = m.checker == nil && localBytes == 0 && m.height-m.acceptedHeight > overdueBlocks
	remainingBytes, isOverdue := maxBacklogBlocks*m.drainBytes, false
	isOmitted := m.checker == nil && m.emptyBlockCount >= targetProposerCount
	if isOmitted || float64(m.local.bytes) <= remainingBytes {
		return
	}
	for ranked := range m.rankExecutable() {
		if !ranked.isLocal || m.checker == nil && ranked.sequence < m.committedSequence {
			continue
		}
		remainingBytes -= float64(len(ranked.transaction))
		isOverdue = isOverdue || m.height-ranked.gapHeight >= overdueBlocks
		if isOverdue && remainingBytes < -minBacklogBytes {
			m.refusedPriority = ranked.priority
			return
		}
	}
}

func (m *Mempool) getLimit(isLocal bool) usage {
	if isLocal {
		return usage{count: m.options.MaxTransactions, bytes: m.options.MaxBytes}
	}
	return usage{count: maxRemoteTransactions, bytes: maxRemoteBlocks * m.maxBlockBytes}
}

// checkSize applies the configured limit only to clients: a proposer takes what another node has accepted.
func (m *Mempool) checkSize(transaction []byte, from source) error {
	limit := min(maxBatchBytes, m.maxBlockBytes/2)
	if from == sourceClient {
		limit = min(limit, m.options.MaxTransactionBytes)
	}
	if len(transaction) > limit {
		return fmt.Errorf("%w: %d bytes, limit is %d", ErrTooLarge, len(transaction), limit)
	}
	return nil
}

func checkAccount(owner *account, admission *fastpath.Admission) error {
	switch {
	case admission.Nonce < owner.nextNonce || owner.byNonce[admission.Nonce] != nil:
		return fmt.Errorf("%w: nonce %d", ErrNonceTaken, admission.Nonce)
	case admission.Cost > admission.Balance || owner.pendingCost > admission.Balance-admission.Cost:
		return fmt.Errorf("%w: they cost %d, this one %d, and the balance is %d",
			ErrBalanceCommitted, owner.pendingCost, admission.Cost, admission.Balance)
	}
	return nil
}

// checkSenderLimits applies only to clients. At a proposer, a gap is usually in the previous proposer's block, and
// among backups it is at another holder.
func (m *Mempool) checkSenderLimits(added *entry) error {
	owner, limit := added.account, m.getLimit(true)
	share := usage{count: limit.count / shareDivisor, bytes: limit.bytes / shareDivisor}
	switch {
	case owner == nil || added.nonce == owner.nextNonce:
		return nil
	case !(usage{len(owner.byNonce), owner.pendingBytes}).hasRoomFor(added, share):
		return fmt.Errorf("%w: %d of %d transactions and %d of %d bytes",
			ErrSenderLimit, len(owner.byNonce), share.count, owner.pendingBytes, share.bytes)
	case added.nonce <= owner.gapNonce:
		return nil
	case added.nonce-owner.gapNonce > maxNonceGap || len(added.transaction) > maxGapTransactionBytes ||
		!m.gapUsage.hasRoomFor(added, share):
		return fmt.Errorf(
			"%w: nonce is %d; submit nonce %d to this node first",
			ErrNonceGap,
			added.nonce,
			owner.gapNonce,
		)
	}
	return nil
}

func (m *Mempool) checkCongestion(added *entry) error {
	if added.feePerByte > m.refusedPriority || m.acceptsProbe {
		return nil
	}
	if m.checker == nil {
		return fmt.Errorf("%w: its backlog exceeds %d blocks", ErrCongested, maxBacklogBlocks)
	}
	return fmt.Errorf("%w: its backlog exceeds %d blocks; retry later, or with a fee of at least %.0f",
		ErrCongested, maxBacklogBlocks, math.Round(m.refusedPriority*float64(len(added.transaction)))+1)
}

// reserveSpace applies the limits of the source to added, and evicts entries of lower priority if necessary.
func (m *Mempool) reserveSpace(added *entry, from source) error {
	if from == sourceBackup {
		return nil // Its backup has reserved the space.
	}
	isLocal, ranked := from != sourcePeer, rankedEntry{added, added.feePerByte}
	if added.account != nil && added.nonce > added.account.gapNonce {
		ranked.priority = gapPriority
	}
	if from == sourceClient {
		if err := m.checkSenderLimits(added); err != nil {
			return err
		}
		if err := m.checkCongestion(added); err != nil {
			return err
		}
	}
	limit, used := m.getLimit(isLocal), m.getLimitedUsage(isLocal)
	evicted, hasRoom := m.selectEvictions(ranked, isLocal, limit)
	if !hasRoom {
		return fmt.Errorf("%w: it holds %d of %d transactions and %d of %d bytes",
			ErrFull, used.count, limit.count, used.bytes, limit.bytes)
	}
	for _, victim := range evicted {
		m.dropEntry(victim, DropEvicted, "the mempool was full, and other transactions paid more per byte")
	}
	return nil
}
