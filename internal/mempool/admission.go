package mempool

import (
	"context"
	"fmt"
	"math"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
)

const (
	// checkBatchSize is large enough for batch verification, and holds checkSlot for about 10 ms.
	checkBatchSize = 512
	// maxWaitingTransactions bounds the submissions that wait for checkSlot.
	maxWaitingTransactions = 20_000
)

// source is where a transaction comes from.
type source uint8

const (
	sourceClient source = iota
	// sourcePeer is a node that forwards the transaction to this proposer, and keeps it.
	sourcePeer
	// sourceBackup is an orphan: a transaction that was accepted by a peer that has disconnected, or
	// earlier by this node.
	sourceBackup
)

var admittedResponse = &abcitypes.ResponseCheckTx{}

// SubmitBatch checks a client's transactions in order, and forwards each admitted one until it is
// committed. Call Replicate before telling the client that they are accepted.
func (m *Mempool) SubmitBatch(ctx context.Context, transactions [][]byte) []Result {
	count := int64(len(transactions))
	defer m.waitingCount.Add(-count)
	if m.waitingCount.Add(count) > max(count, maxWaitingTransactions) {
		return slices.Repeat([]Result{{Err: ErrBusy}}, len(transactions))
	}
	if err := m.checkLinks(); err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(transactions))
	}
	if err := m.checkLog(); err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(transactions))
	}
	m.retryUncheckedOrphans()
	if m.hasOwnOrphans.Load() && m.adoptOrphans(ctx) {
		err := fmt.Errorf("%w: those accepted earlier wait until the node has caught up", ErrBusy)
		return slices.Repeat([]Result{{Err: err}}, len(transactions))
	}
	return m.admitTransactions(ctx, transactions, sourceClient, m.getHeight())
}

// checkLinks fails if a client is better served by another node.
func (m *Mempool) checkLinks() error {
	switch {
	case m.hasOwnQuorum.Load():
	case len(m.host.Peers()) == 0:
		return ErrNoPeers
	case m.replication.isCutOff.Load():
		return fmt.Errorf("%w that answer", ErrNoPeers)
	case m.isLinkCongested():
		return fmt.Errorf("%w: blocks reach it late; use another node", ErrCongested)
	}
	return nil
}

// admitTransactions checks transactions and stores a copy of each valid one. Unless they come from a client, no
// block up to height holds them.
func (m *Mempool) admitTransactions(ctx context.Context, transactions [][]byte, from source, height int64) []Result {
	results := make([]Result, 0, len(transactions))
	for batch := range slices.Chunk(transactions, checkBatchSize) {
		results = append(results, m.admitBatch(ctx, batch, from, height)...)
	}
	return results
}

func (m *Mempool) admitBatch(ctx context.Context, transactions [][]byte, from source, height int64) []Result {
	select {
	case m.checkSlot <- struct{}{}:
		defer func() { <-m.checkSlot }()
	case <-ctx.Done():
		return slices.Repeat([]Result{{Err: ctx.Err()}}, len(transactions))
	}
	results := make([]Result, len(transactions))
	if m.checker == nil {
		for index, transaction := range transactions {
			results[index] = m.admitWithCheckTx(ctx, uncheckedTransaction{transaction, height}, from, height)
		}
		return results
	}

	var unchecked [][]byte
	var indexes []int
	m.mutex.Lock()
	for index, transaction := range transactions {
		results[index].Err = m.precheckTransaction(transaction, from)
		if results[index].Err == nil && from == sourceClient {
			results[index].Err = m.precheckFee(transaction)
		}
		if results[index].Err == nil {
			unchecked = append(unchecked, transaction)
			indexes = append(indexes, index)
		}
	}
	checkedHeight := m.height
	m.mutex.Unlock()

	admissions := m.checker.CheckTransactions(unchecked)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	for offset, admission := range admissions {
		if admission.Code == abcitypes.CodeTypeOK && m.height != checkedHeight {
			admission = m.checker.RecheckTransactions(unchecked[offset : offset+1])[0]
		}
		results[indexes[offset]] = m.insertAdmitted(unchecked[offset], &admission, from)
	}
	m.releaseBackups()
	return results
}

// precheckFee saves a congested node the signature check of what it would refuse anyway.
func (m *Mempool) precheckFee(transaction []byte) error {
	if math.IsInf(m.refusedPriority, -1) {
		return nil
	}
	admission := m.checker.RecheckTransactions([][]byte{transaction})[0]
	if admission.Code != abcitypes.CodeTypeOK {
		return nil
	}
	return m.checkCongestion(&entry{transaction: transaction, feePerByte: computeFeePerByte(transaction, &admission)})
}

func computeFeePerByte(transaction []byte, admission *fastpath.Admission) float64 {
	return float64(admission.Fee) / float64(len(transaction))
}

// precheckTransaction applies the checks that need no application.
func (m *Mempool) precheckTransaction(transaction []byte, from source) error {
	if err := m.checkSize(transaction, from); err != nil {
		return err
	}
	known := m.findEntry(transaction)
	if known == nil {
		return nil
	}
	if !known.isLocal && from != sourcePeer {
		// The origin may have failed, so this node takes over.
		if err := m.reserveSpace(known, from); err != nil {
			return err
		}
		m.startForwarding(known, from)
		m.rankEntry(known)
	}
	return ErrDuplicate
}

func (m *Mempool) insertAdmitted(transaction []byte, admission *fastpath.Admission, from source) Result {
	if admission.Code != abcitypes.CodeTypeOK {
		return Result{Response: &abcitypes.ResponseCheckTx{Code: admission.Code, Log: admission.Log}}
	}
	// An earlier entry of the same batch may be equal.
	if err := m.precheckTransaction(transaction, from); err != nil {
		return Result{Err: err}
	}
	added := &entry{
		transaction: transaction, account: m.getAccount(admission.Sender, admission.NextNonce),
		nonce: admission.Nonce, cost: admission.Cost, feePerByte: computeFeePerByte(transaction, admission),
	}
	if from != sourceClient {
		m.releaseGapBalance(added.account, admission)
	}
	if err := checkAccount(added.account, admission); err != nil {
		return Result{Err: err}
	}
	if err := m.reserveSpace(added, from); err != nil {
		return Result{Err: err}
	}
	m.insertEntry(added, from)
	return Result{Response: admittedResponse}
}

func (m *Mempool) insertEntry(added *entry, from source) {
	added.transaction = append([]byte{}, added.transaction...)
	added.addedHeight = m.height
	added.gapHeight = m.height
	added.executableHeight = m.height
	added.mayLackPredecessor = from != sourceClient || len(m.entries) > 0 && m.entries[len(m.entries)-1].mayLackPredecessor
	m.addEntry(added)
	if from != sourcePeer {
		m.startForwarding(added, from)
	}
	m.rankWithSuccessors(added)
}

// startForwarding leaves accepted to its holder and the resend budget if the chain is full.
func (m *Mempool) startForwarding(accepted *entry, from source) {
	accepted.addedHeight = m.height
	m.markLocal(accepted, from == sourceBackup)
	m.recentDrops.Remove(accepted.hash)
	accepted.logKey = m.log.Add(accepted.transaction, m.height)
	if m.checker == nil {
		accepted.streamSequence = m.origin.Append(accepted.transaction)
	}
	m.acceptsProbe, m.acceptedHeight = false, m.height
	if !m.detectStall() && !m.isChainFull() {
		m.queueForForwarding(accepted)
	}
}

func (m *Mempool) removeEntry(removed *entry) {
	if removed.isLocal {
		m.log.Remove(removed.logKey)
		if m.checker == nil {
			m.origin.Remove(removed.streamSequence)
		}
	}
	m.deleteEntry(removed)
}
