package mempool

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A local transaction expires after localLifetimeBlocks, which takes lasting competition from higher
	// fees, or after gapLifetimeBlocks behind a nonce gap. The gap of an adopted one may be at another holder.
	localLifetimeBlocks = 600
	gapLifetimeBlocks   = 60
	// A forwarded transaction expires once this node's turn has passed. Its origin still has it.
	remoteLifetimeBlocks = 4
	// slowStartDivisor shrinks the resend budget for the small blocks that follow a stall.
	slowStartDivisor = 8
)

// Update removes what the block of state has committed or made obsolete. Its cost is a map lookup per
// committed transaction, and otherwise grows only with this node's own pool.
func (m *Mempool) Update(state *chain.State, committed [][]byte) {
	m.advanceHeight(state, committed, false)
}

// SkipTo is Update for a state whose blocks Update has not seen: the first one, and that of a snapshot.
func (m *Mempool) SkipTo(state *chain.State) { m.advanceHeight(state, nil, true) }

func (m *Mempool) advanceHeight(state *chain.State, committed [][]byte, isSkip bool) {
	isCurrent := !isSkip && m.options.IsCurrent()
	index, isValidator := state.Validators.IndexOf(m.host.GetValidator())
	m.hasOwnQuorum.Store(isValidator && state.Validators.HasQuorum(state.Validators.At(index).Power))
	m.history.SetState(state)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isSkip {
		m.skippedHeight = state.Height
		if m.checker == nil {
			m.suspendPending(state.Height)
		}
	}
	// No proposer could get a transaction from a node that was cut off or behind, so those blocks age none.
	var missedBlocks int64
	if !isCurrent {
		missedBlocks = state.Height - m.height
	}
	m.height, m.rules = state.Height, state.Rules
	m.backups.removeCommitted(committed, m.isStillValid)
	m.expireBackups(missedBlocks)
	if m.backups.origins[orphanOrigin] != nil {
		sendSignal(m.orphanSignal)
	}
	m.blockInterval = state.Params.BlockInterval()
	wasStalled := m.detectStall()
	m.stallTime = time.Now().Add(m.blockInterval + stallMargin)
	m.maxBlockBytes = int(state.Params.MaxBlockBytes)
	m.maxBlockGas = state.Params.ToComet().Block.MaxGas
	if m.maxBlockGas < 0 {
		m.maxBlockGas = math.MaxInt64
	}
	m.refreshNonces()
	m.pruneTransit(committed, true)
	blockBytes, localBytes := m.removeCommitted(committed)
	m.receiver.ExpireBelow(m.height - remoteLifetimeBlocks)
	m.dropObsolete(missedBlocks)
	m.dropInvalid()
	m.compactEntries()
	m.advanceLog(isCurrent)
	m.logDrops()
	m.releaseBackups()
	m.recordBlock(blockBytes, localBytes, m.maxBlockBytes)
	m.estimateCongestion(localBytes)
	m.replication.isCutOff.Store(false)
	if len(m.received) > 0 {
		sendSignal(m.receivedSignal)
	}
	hasMissed, resendBytes := m.hasMissedProposers(), m.computeResendBytes(m.maxBlockBytes)
	if wasStalled {
		resendBytes /= slowStartDivisor
		m.smallBlockCount = 0
	} else {
		resendBytes = max(resendBytes, m.computeMinResendBytes(blockBytes, state.Validators.Len()))
	}
	m.isBacklogged = hasMissed && m.local.bytes > targetProposerCount*resendBytes && m.isChainFull()
	// The holder may confirm what it cannot or will not forward. A large pool is not worth moving on that suspicion.
	if m.local.bytes <= maxBackupBatchBytes && hasMissed {
		m.replication.releaseHolder()
	}

	forwardedHeight := m.height - targetProposerCount
	if m.checker == nil {
		m.rememberCommits(committed)
		m.startRecheck()
		// A proposer's CheckTx may refuse a transaction until it has seen all earlier ones.
		forwardedHeight = m.height
		// New transactions wait for the old ones, so a backlog that is never congestion must fit.
		resendBytes += minBacklogBytes
		hadRoom := isCurrent && !wasStalled && !mayBeFull(blockBytes, m.maxBlockBytes)
		isOmitted := hadRoom && localBytes == 0 && m.local.count > 0
		resendBytes = m.computeExtendedResendBytes(resendBytes, state.Validators.Len(), isOmitted)
	}
	m.requeueForwardedUpTo(forwardedHeight, resendBytes)
	m.requeueHigherFees(forwardedHeight)
}

// isStillValid reports whether a transaction of the last block could execute in a later one.
func (m *Mempool) isStillValid(transaction []byte) bool {
	return m.checker != nil && m.checker.RecheckTransactions([][]byte{transaction})[0].Code == abcitypes.CodeTypeOK
}

func (m *Mempool) refreshNonces() {
	if len(m.accounts) == 0 {
		return
	}
	senders := slices.Collect(maps.Keys(m.accounts))
	for index, nextNonce := range m.checker.GetNextNonces(senders) {
		m.advanceNonce(m.accounts[senders[index]], nextNonce)
	}
}

// removeCommitted keeps a transaction whose nonce the block has not used, for example because the
// proposer put it before its predecessor.
func (m *Mempool) removeCommitted(committed [][]byte) (blockBytes, localBytes int) {
	for _, transaction := range committed {
		blockBytes += len(transaction)
		found := m.findEntry(transaction)
		// Clients give a waiting transaction to further nodes, which must not all count it toward their share.
		if found != nil && found.isLocal && m.height-found.forwardedHeight <= remoteLifetimeBlocks {
			localBytes += len(transaction)
		}
		if found != nil && found.isLocal {
			m.committedSequence = max(m.committedSequence, found.sequence)
		}
		if found != nil && found.account == nil {
			m.removeEntry(found)
		}
	}
	return blockBytes, localBytes
}

func (m *Mempool) dropObsolete(missedBlocks int64) {
	for _, pending := range m.entries {
		if pending.isLocal {
			pending.addedHeight += missedBlocks
			pending.executableHeight += missedBlocks
		}
		if pending.holder != nil && m.height-pending.backupHeight > localLifetimeBlocks {
			pending.holder, m.streamHolder = nil, nil
			sendSignal(m.replication.repairSignal)
		}
		switch age := m.height - pending.addedHeight; {
		case pending.isRemoved:
		case !pending.isLocal && m.hasExpired(pending.addedHeight):
			m.removeEntry(pending)
		case pending.isNonceUsed:
			m.dropEntry(pending, DropNonceUsed, "the sender's next nonce is higher")
		case pending.gas > m.maxBlockGas || m.checkSize(pending.transaction, sourcePeer) != nil:
			m.dropWithSuccessors(pending, DropInvalid, "it exceeds the chain's new block limits")
		case age > localLifetimeBlocks:
			m.dropWithSuccessors(
				pending,
				DropExpired,
				fmt.Sprintf("not committed within %d blocks", localLifetimeBlocks),
			)
		case pending.isExecutable():
			pending.executableHeight = m.height
		case pending.isAdopted && m.getAdoptedBytes() > maxBackupBytes*3/2:
			// Only peers that reconnect to reuse their reserve get here. They must not take the space for free.
			m.dropEntry(pending, DropEvicted, "the space for backups was full, and a lower nonce was missing")
		case !pending.isAdopted && m.height-pending.executableHeight > gapLifetimeBlocks:
			m.dropEntry(pending, DropNonceGap,
				fmt.Sprintf("nonce %d did not arrive within %d blocks", pending.account.gapNonce, gapLifetimeBlocks))
		case pending.isLocal:
			pending.gapHeight = m.height
		}
		m.updateGapUsage(pending)
	}
}

// dropInvalid rechecks each sender's next local transaction. No proposer accepts one that has become
// invalid, and it would block the sender until it expired.
func (m *Mempool) dropInvalid() {
	var heads []*entry
	var transactions [][]byte
	for _, owner := range m.accounts {
		if head := owner.byNonce[owner.nextNonce]; head != nil && head.isLocal {
			heads = append(heads, head)
			transactions = append(transactions, head.transaction)
		}
	}
	if len(heads) == 0 {
		return
	}
	for index, admission := range m.checker.RecheckTransactions(transactions) {
		if admission.Code != abcitypes.CodeTypeOK {
			m.dropWithSuccessors(heads[index], DropInvalid, fmt.Sprintf("code %d: %s", admission.Code, admission.Log))
		}
	}
}
