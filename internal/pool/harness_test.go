package pool

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/pool/replay/replaytest"
	"github.com/haltsafe/haltsafe/internal/stream"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const testBalance = 1000

// plainApplication refuses the transactions that start with its current prefix.
type plainApplication struct {
	refusedPrefix atomic.Value
	checkCount    atomic.Int64
}

func (a *plainApplication) isRefused(encoded []byte) bool {
	prefix, isSet := a.refusedPrefix.Load().(string)
	return isSet && strings.HasPrefix(string(encoded), prefix)
}

func (a *plainApplication) CheckTx(
	_ context.Context, request *abcitypes.RequestCheckTx,
) (*abcitypes.ResponseCheckTx, error) {
	if a.checkCount.Add(1); a.isRefused(request.Tx) {
		return &abcitypes.ResponseCheckTx{Code: 1}, nil
	}
	return &abcitypes.ResponseCheckTx{GasWanted: int64(len(request.Tx))}, nil
}

// nonceApplication reads transactions of the form "SENDER NONCE FEE PADDING". The fee is the whole cost. The padding
// "forged" stands for a bad signature.
type nonceApplication struct {
	plainApplication
	nextNonces    sync.Map
	verifiedCount atomic.Int64
}

func (*nonceApplication) ClassifyCode(code uint32) fastpath.CodeClass {
	return transaction.ClassifyCode(code)
}

func (a *nonceApplication) VerifyTransactions(transactions [][]byte, maxBadSignatureCount int) (verdicts []bool) {
	for _, encoded := range transactions {
		a.verifiedCount.Add(1)
		if verdicts = append(verdicts, !strings.Contains(string(encoded), "forged")); !verdicts[len(verdicts)-1] {
			if maxBadSignatureCount--; maxBadSignatureCount == 0 {
				break
			}
		}
	}
	return verdicts
}

func (a *nonceApplication) CheckTransactions(transactions [][]byte) []fastpath.Admission {
	admissions := a.RecheckTransactions(transactions)
	for index, isValid := range a.VerifyTransactions(transactions, -1) {
		if !isValid {
			admissions[index] = fastpath.Admission{Code: transaction.CodeBadSignature}
		}
	}
	return admissions
}

func (a *nonceApplication) RecheckTransactions(transactions [][]byte) []fastpath.Admission {
	admissions := make([]fastpath.Admission, len(transactions))
	for index, encoded := range transactions {
		a.checkCount.Add(1)
		admission := &admissions[index]
		_, err := fmt.Sscan(string(encoded[:min(len(encoded), 40)]), &admission.Sender[0], &admission.Nonce, &admission.Fee)
		admission.NextNonce = a.GetNextNonces([]fastpath.Sender{admission.Sender})[0]
		switch admission.Cost, admission.Balance = admission.Fee, testBalance; {
		case err != nil:
			*admission = fastpath.Admission{Code: transaction.CodeMalformed, Log: "malformed"}
		case admission.Nonce < admission.NextNonce:
			*admission = fastpath.Admission{Code: transaction.CodeNonceUsed}
		case a.isRefused(encoded):
			*admission = fastpath.Admission{Code: transaction.CodeInsufficientFunds}
		}
	}
	return admissions
}

func (a *nonceApplication) GetNextNonces(senders []fastpath.Sender) []uint64 {
	nonces := make([]uint64, len(senders))
	for index, sender := range senders {
		if nonce, found := a.nextNonces.Load(sender[0]); found {
			nonces[index] = nonce.(uint64)
		}
	}
	return nonces
}

func (a *nonceApplication) executeTransaction(encoded []byte) (code uint32) {
	admission := a.RecheckTransactions([][]byte{encoded})[0]
	if admission.Code == 0 && admission.Nonce > admission.NextNonce {
		return transaction.CodeNonceGap
	}
	if admission.Code == 0 {
		a.nextNonces.Store(admission.Sender[0], admission.Nonce+1)
	}
	return admission.Code
}

// testLanes is a lane.Service whose entries the test carries. Each transaction gets its own entry.
type testLanes struct {
	mutex       sync.Mutex
	origin      *stream.Origin
	incarnation uint64
	height      int64
	sealed      []stream.Entry
	minPrice    lane.Price
	err         error
	forged      []batch.LaneID
	tips        lane.SpreadTips
	// records are the pending ones of the node's log.
	records []streamlog.Record
}

func (l *testLanes) GetMinPrice() (lane.Price, error)           { return l.minPrice, l.err }
func (l *testLanes) GetSpreadTips() lane.SpreadTips             { return l.tips }
func (l *testLanes) ReportForgedBatch(id batch.LaneID)          { l.forged = append(l.forged, id) }
func (l *testLanes) RemoveTransaction(sequence stream.Sequence) { l.origin.Remove(sequence) }
func (l *testLanes) HandleCommit(commit lane.Commit)            { l.height = commit.Height }

func (l *testLanes) AppendTransaction(encoded []byte, _ lane.Price) stream.Sequence {
	sequence := l.origin.Append(encoded)
	l.sealed = append(l.sealed, l.origin.Seal(l.height)...)
	return sequence
}

func (l *testLanes) AddRecord(record streamlog.Record) { l.records = append(l.records, record) }

func (l *testLanes) RemoveRecord(key streamlog.Key) {
	l.records = slices.DeleteFunc(l.records, func(record streamlog.Record) bool { return record.Key == key })
}

func (l *testLanes) GetResendBytes() int {
	if l.minPrice > 0 {
		return 0
	}
	return 1 << 20
}

func (l *testLanes) ResendTransactions(transactions [][]byte, _ lane.Price, height int64) {
	resent := stream.NewOrigin(incarnationCount.Add(1))
	for _, encoded := range transactions {
		resent.Append(encoded)
		l.sealed = append(l.sealed, resent.Seal(height)...)
	}
}

// testNode is a pool without its background goroutines.
type testNode struct {
	*Pool
	t       testing.TB
	options Options
	lanes   *testLanes
	// events are posted to the loop. They run once the pool waits for one, or before the test reads the lanes.
	events     []func()
	eventMutex sync.Mutex
	isBehind   atomic.Bool
	// maxGas and maxBlockBytes, unless zero, are the limits after the next block.
	maxGas, maxBlockBytes int64
}

var (
	singleValidator  = chaintest.NewChain(1).State.Validators
	incarnationCount atomic.Uint64
)

func newState(height int64) *chain.State {
	return &chain.State{Height: height, Params: chain.DefaultParams(), Validators: singleValidator}
}

func newOptions(application Application) Options {
	return Options{
		Config: DefaultConfig(), Application: application, Blocks: &replaytest.Blocks{}, FS: vfs.NewCrashableMem(),
		DataDirectory: "/", Logger: slog.New(slog.DiscardHandler), HasKey: func(chain.Address) bool { return false },
	}
}

func openNode(t testing.TB, options Options) *testNode {
	return openNodeOnHost(t, options, p2ptest.NewHosts(t, 1, new(p2ptest.MemoryNetwork).Install)[0])
}

func openNodeOnHost(t testing.TB, options Options, host *p2p.Host) *testNode {
	incarnation := incarnationCount.Add(1)
	lanes := &testLanes{origin: stream.NewOrigin(incarnation), incarnation: incarnation}
	node := &testNode{t: t, options: options, lanes: lanes}
	options.IsCurrent = func() bool { return !node.isBehind.Load() }
	var err error
	node.Pool, err = Open(options, Network{
		Host: host, Post: node.postEvent, NewLanes: func(lane.Pool) lane.Service { return node.lanes },
		NewBackups:            func(lane.BackupPool) lane.BackupService { return node.lanes },
		Call:                  func(event func()) { node.useLanes(func(*testLanes) { event() }) },
		OnBatch:               func(batch.Reference, [][]byte, []chain.Hash) {},
		ScaleBackgroundPeriod: new(mesh.Self).ScaleBackgroundPeriod,
	})
	require.NoError(t, err)
	node.SkipTo(newState(node.getBlocks().GetHeight()))
	// A test's application has no check state at a start, unless it says so.
	if application, _ := options.Application.(*accountApplication); application == nil || len(application.checked) == 0 {
		if streams, isPlain := node.policy.(*streamPool); isPlain {
			streams.checkOrder, streams.hasStaleChecks = nil, false
		}
	}
	return node
}

func (n *testNode) postEvent(event func()) {
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	n.events = append(n.events, event)
	go n.useLanes(func(*testLanes) {})
}

// useLanes runs use in the loop, after the posted events.
func (n *testNode) useLanes(use func(*testLanes)) {
	n.lanes.mutex.Lock()
	defer n.lanes.mutex.Unlock()
	n.eventMutex.Lock()
	events := n.events
	n.events = nil
	n.eventMutex.Unlock()
	for _, event := range events {
		event()
	}
	use(n.lanes)
}

func (n *testNode) getBlocks() *replaytest.Blocks { return n.options.Blocks.(*replaytest.Blocks) }

// restartAfterPowerLoss keeps only what the node has synced.
func (n *testNode) restartAfterPowerLoss() *testNode {
	options := n.options
	options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	return openNode(n.t, options)
}

// takeEntries returns what the lanes have got since the last call.
func (n *testNode) takeEntries() (entries []lane.Entry) {
	n.useLanes(func(lanes *testLanes) { entries, lanes.sealed = toLaneEntries(lanes.sealed...), nil })
	return entries
}

func toLaneEntries(sealed ...stream.Entry) (entries []lane.Entry) {
	for _, entry := range sealed {
		entries = append(entries, lane.Entry{Entry: entry, ID: entry.ComputeID(), Encoded: entry.AppendEncoding(nil)})
	}
	return entries
}

func (n *testNode) deliverEntries(entries ...lane.Entry) {
	n.ledger.link.DeliverEntries(batch.Reference{}, entries)
}

// deliverTexts delivers another origin's entry in a lane of the given epoch.
func (n *testNode) deliverTexts(epoch uint64, texts ...string) {
	source := batch.Reference{Lane: batch.LaneID{Epoch: epoch}, Sequence: 1}
	n.ledger.link.DeliverEntries(source, toLaneEntries(stream.Entry{
		Incarnation: incarnationCount.Add(1), Height: n.state.Load().Height, Transactions: toBytes(texts...),
	}))
}

// echoEntries returns the node's entries to it, and reports them as replicated.
func (n *testNode) echoEntries() []lane.Entry {
	entries := n.takeEntries()
	n.deliverEntries(entries...)
	position := n.ledger.link.getLastPosition()
	n.ledger.link.AcceptTransactions(position.sequence)
	n.ledger.link.ConfirmBackups(position.key)
	return entries
}

// runWork is one iteration of Run.
func (n *testNode) runWork() {
	n.restoreBackups()
	_ = n.resumeSuspended()
	n.policy.processItems(n.t.Context(), false)
	n.resendOverdue(n.t.Context())
}

func toBytes(texts ...string) (transactions [][]byte) {
	for _, text := range texts {
		transactions = append(transactions, []byte(text))
	}
	return transactions
}

func toTexts(transactions [][]byte) []string {
	texts := []string{}
	for _, encoded := range transactions {
		texts = append(texts, string(encoded))
	}
	return texts
}

func listEntryTexts(entries []lane.Entry) []string {
	transactions, _ := listTransactions(entries)
	return toTexts(transactions)
}

func (n *testNode) submitText(text string) Result {
	return n.SubmitBatch(n.t.Context(), toBytes(text))[0]
}

// submitAny returns the texts that the pool admits.
func (n *testNode) submitAny(texts ...string) (admitted []string) {
	for index, result := range n.SubmitBatch(n.t.Context(), toBytes(texts...)) {
		if result.Err == nil && result.Response.IsOK() {
			admitted = append(admitted, texts[index])
		}
	}
	return admitted
}

func (n *testNode) submitAll(texts ...string) {
	n.t.Helper()
	for index, result := range n.SubmitBatch(n.t.Context(), toBytes(texts...)) {
		require.NoError(n.t, result.Err, texts[index])
		require.Zero(n.t, result.Response.Code, texts[index])
	}
}

// acceptAll returns the entries of texts, once their client would be answered.
func (n *testNode) acceptAll(texts ...string) []lane.Entry {
	n.t.Helper()
	n.submitAll(texts...)
	entries := n.echoEntries()
	require.NoError(n.t, n.Replicate(n.t.Context(), nil))
	return entries
}

func (n *testNode) reapTexts(maxBytes int64) []string {
	transactions, hashes := n.Reap(maxBytes)
	require.True(n.t, slices.Equal(chain.HashEachTransaction(transactions), hashes))
	return toTexts(transactions)
}

func (n *testNode) requireReap(expected ...string) {
	n.t.Helper()
	require.Equal(n.t, append([]string{}, expected...), n.reapTexts(1<<21))
}

// commitBlock executes texts in the given order, at the next height.
func (n *testNode) commitBlock(texts ...string) {
	height := n.state.Load().Height + 1
	block := Block{Transactions: n.getBlocks().AddBlock(int(height), texts...)}
	block.Hashes = chain.HashEachTransaction(block.Transactions)
	defer n.LockForCommit()()
	for _, encoded := range block.Transactions {
		result := &abcitypes.ExecTxResult{}
		if application, hasNonces := n.options.Application.(*nonceApplication); hasNonces {
			result.Code = application.executeTransaction(encoded)
		}
		block.Results = append(block.Results, result)
	}
	if application, hasSequences := n.options.Application.(*sequenceApplication); hasSequences {
		application.checkedSequence.Store(application.committedSequence.Add(int64(len(texts))))
	}
	if application, hasAccounts := n.options.Application.(*accountApplication); hasAccounts {
		application.commitBlock(n.t, texts)
	}
	state := newState(height)
	state.Params.MaxBlockBytes = cmp.Or(n.maxBlockBytes, state.Params.MaxBlockBytes)
	if n.maxGas != 0 {
		limits := &cmtproto.BlockParams{MaxBytes: state.Params.MaxBlockBytes, MaxGas: n.maxGas}
		var err error
		state.Params, err = state.Params.ApplyUpdate(&cmtproto.ConsensusParams{Block: limits}, chain.RulesV5, height)
		require.NoError(n.t, err)
	}
	n.Update(state, block)
}

func (n *testNode) commitEmptyBlocks(count int) {
	for range count {
		n.commitBlock()
	}
}

func hashText(text string) chain.Hash { return sha256.Sum256([]byte(text)) }

func (n *testNode) requireDropped(text string, reason DropReason) {
	n.t.Helper()
	drop := n.GetStatus(hashText(text)).Drop
	require.NotNil(n.t, drop, text)
	require.Equal(n.t, reason, drop.Reason)
}

func padText(size int, fields ...any) string {
	return fmt.Sprintf("%-*s", size, strings.TrimSpace(fmt.Sprintln(fields...)))
}
