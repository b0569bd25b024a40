package load

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func newTestConfig() Config {
	return Config{ChainID: "load-1", Seed: 7, Accounts: NewAccounts(7, 100), Traffic: Traffic{
		PerSecond: 400, Accounts: 100, Zipf: 1, Hot: scenario.HotAccounts{Accounts: 2, Share: 0.1},
		Bytes: [][]float64{{200, 0.75}, {1000, 0.25}}, Invalid: 0.1, Duplicate: 0.05,
	}}
}

func startApplication(t *testing.T, config *Config) *app.Application {
	application, err := app.Open(app.Options{FS: vfs.NewMem(), Directory: "/app"})
	require.NoError(t, err)
	genesis, err := json.Marshal(config.Accounts.NewGenesisState())
	require.NoError(t, err)
	_, err = application.InitChain(t.Context(), &abcitypes.RequestInitChain{
		ChainId: config.ChainID, AppStateBytes: genesis,
	})
	require.NoError(t, err)
	return application
}

func generateArrivals(config Config, duration time.Duration) (arrivals, duplicates []arrival) {
	for generator := newGenerator(&config); generator.getNextOffset() < duration; {
		added, repeated := generator.generateTick(time.Unix(0, 0))
		arrivals, duplicates = append(arrivals, added...), append(duplicates, repeated...)
	}
	return arrivals, duplicates
}

func TestGenerateTheScenarioTraffic(t *testing.T) {
	config := newTestConfig()
	config.Traffic.Bursts = []scenario.Burst{{At: 2, For: 1, PerSecond: 2400}, {At: 5, For: 100, PerSecond: 0}}
	arrivals, duplicates := generateArrivals(config, 36*time.Second)
	application := startApplication(t, &config)
	expectedCodes := map[Defect]uint32{
		DefectBadSignature: transaction.CodeBadSignature, DefectOverdraft: transaction.CodeInsufficientFunds,
		DefectTruncated: transaction.CodeMalformed, DefectWrongChain: transaction.CodeWrongChain,
	}
	counts, encoded := map[any]int{}, make([][]byte, len(arrivals))
	for index := range arrivals {
		encoded[index] = arrivals[index].encoded
	}
	for index, admission := range application.CheckTransactions(encoded) {
		added := arrivals[index]
		require.Equal(t, expectedCodes[added.Defect], admission.Code)
		if counts[added.Defect]++; added.Defect == "" {
			counts[fmt.Sprint("size", len(added.encoded))]++
			counts[fmt.Sprint("sender", added.Sender)]++
		}
	}
	require.Equal(t, 4*400+2400, counts[Defect("")])
	for _, defect := range defects {
		require.InDelta(t, 100, counts[defect], 1)
	}
	require.InDelta(t, 200, len(duplicates), 1)
	require.InDelta(t, 1000, counts["size1000"], 100)
	// The 100th harmonic number is 5.187.
	require.InEpsilon(t, 4000*(0.05+0.9/5.187), counts["sender0"], 0.1)
	require.InEpsilon(t, 4000*0.9/5.187/3, counts["sender2"], 0.2)
}

func takeRequests(dispatcher *dispatcher) (requests []*request) {
	for endpoint := range dispatcher.queues {
		if taken := dispatcher.takeRequest(endpoint); taken != nil {
			requests = append(requests, taken)
		}
	}
	return requests
}

func TestSubmitEachArrivalAtOnceDespiteRefusalsOfOthers(t *testing.T) {
	const accountCount = 2000
	now := time.Unix(0, 0)
	dispatcher := newDispatcher(1, accountCount, 260)
	for account := range accountCount {
		dispatcher.addArrival(now, arrival{Transfer{Sender: account}, []byte{0}})
		requests := takeRequests(dispatcher)
		require.Len(t, requests, 1)
		require.Len(t, requests[0].submissions, 1)
		requests[0].codes = []uint32{uint32(account%2) * rpcclient.CodeRetry}
		dispatcher.handleResponse(now, requests[0])
	}
}

func TestSlowResponseDelaysOnlyItsOwnSenders(t *testing.T) {
	now := time.Unix(0, 0)
	dispatcher := newDispatcher(1, 2, 1)
	dispatcher.addArrival(now, arrival{Transfer{Sender: 0}, []byte{0}})
	slow := dispatcher.takeRequest(0)
	dispatcher.addArrival(now, arrival{Transfer{Sender: 0}, []byte{1}})
	dispatcher.addArrival(now, arrival{Transfer{Sender: 1}, []byte{2}})
	require.Equal(t, dispatcher.senders[1].pending, dispatcher.takeRequest(0).submissions)
	slow.codes = []uint32{0}
	dispatcher.handleResponse(now, slow)
	require.Equal(t, dispatcher.senders[0].pending[1:], dispatcher.takeRequest(0).submissions)
}

func TestSenderLeavesAnUnavailableNodeAtOnceAndThenBacksOff(t *testing.T) {
	now := time.Unix(0, 0)
	dispatcher := newDispatcher(1, 1, 3)
	dispatcher.addArrival(now, arrival{encoded: []byte{0}})
	var times []time.Duration
	for previousEndpoint := -1; len(times) < 4; {
		requests := takeRequests(dispatcher)
		if len(requests) == 0 {
			now = now.Add(retryDelay)
			dispatcher.resubmitOverdue(now)
			continue
		}
		require.NotEqual(t, previousEndpoint, requests[0].endpoint)
		previousEndpoint = requests[0].endpoint
		times = append(times, time.Duration(now.UnixNano()))
		requests[0].codes = []uint32{rpcclient.CodeUnavailable}
		dispatcher.handleResponse(now, requests[0])
	}
	require.Equal(t, []time.Duration{0, 0, 2 * retryDelay, 6 * retryDelay}, times)
}

func TestUncommittedTransferCountsWithItsAgeAtTheEnd(t *testing.T) {
	report := checkRecords([]Record{
		{Type: RecordTransfers, Transfers: []Transfer{{ArrivalNs: 2e9}, {ID: TransactionID{1}, Defect: DefectOverdraft}}},
		{Type: RecordSummary, ObservedNs: 9e9},
	})
	require.Equal(t, []Outcome{{ArrivalNs: 2e9, Latency: 7 * time.Second}}, report.Outcomes)
}

func TestRetryAndResubmitInOrder(t *testing.T) {
	now := time.Unix(0, 0)
	dispatcher := newDispatcher(1, 1, 3)
	add := func(nonce byte) {
		dispatcher.addArrival(now, arrival{Transfer{ID: TransactionID{nonce}}, []byte{nonce}})
	}
	send := func(delay time.Duration, err error, codes ...uint32) (endpoint int, nonces []byte) {
		now = now.Add(delay)
		dispatcher.resubmitOverdue(now)
		requests := takeRequests(dispatcher)
		require.Len(t, requests, 1)
		for _, queued := range requests[0].submissions {
			nonces = append(nonces, queued.encoded[0])
		}
		requests[0].codes, requests[0].err = codes, err
		dispatcher.handleResponse(now, requests[0])
		return requests[0].endpoint, nonces
	}
	add(0)
	add(1)
	first, _ := send(time.Second, nil, 0, rpcclient.CodeRetry)
	add(2)
	endpoint, nonces := send(time.Second, nil, 0, 0)
	require.Equal(t, first, endpoint)
	require.Equal(t, []byte{1, 2}, nonces, "the refused transfer comes first")

	dispatcher.markCommitted(TransactionID{0})
	dispatcher.resubmitOverdue(now.Add(2900 * time.Millisecond))
	require.Zero(t, dispatcher.counts.Resubmitted)
	second, nonces := send(3*time.Second, errors.New("connection refused"))
	require.NotEqual(t, first, second)
	require.Equal(t, []byte{1, 2}, nonces)
	third, nonces := send(time.Second, nil, 0, 0)
	require.NotEqual(t, second, third)
	require.Equal(t, []byte{1, 2}, nonces, "a failed node is replaced at once")
}

// fakeChain serves the RPC methods of the load from a real application. It
// commits a block for each batch, and puts invalid transactions in it too.
type fakeChain struct {
	t           *testing.T
	application *app.Application
	mutex       sync.Mutex
	blocks      []rpcclient.CompactBlock
}

func (c *fakeChain) commitBlock(transactions [][]byte) (codes []uint32) {
	var included [][]byte
	for index, admission := range c.application.CheckTransactions(transactions) {
		// An authentic overdraft would use up the nonce of the sender's next transfer.
		if codes = append(codes, admission.Code); admission.Code != transaction.CodeInsufficientFunds {
			included = append(included, transactions[index])
		}
	}
	block := rpcclient.CompactBlock{Height: int64(len(c.blocks) + 1)}
	response, err := c.application.FinalizeBlock(context.Background(), &abcitypes.RequestFinalizeBlock{
		Height: block.Height, Txs: included,
	})
	assert.NoError(c.t, err)
	for index, result := range response.TxResults {
		hash := sha256.Sum256(included[index])
		if block.TransactionHashes = append(block.TransactionHashes, hash[:]...); result.IsErr() {
			block.Failures = append(block.Failures, rpcclient.Failure{Index: index, Code: result.Code})
		}
	}
	c.blocks = append(c.blocks, block)
	return codes
}

func (c *fakeChain) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var call struct {
		Method string
		Params struct {
			Txs    [][]byte
			Height int
			Path   string
			Data   cmtbytes.HexBytes
		}
	}
	if json.NewDecoder(request.Body).Decode(&call) != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var result any
	switch call.Method {
	case "status":
		result = map[string]string{}
	case "broadcast_tx_batch":
		result = rpcclient.BatchResult{Codes: c.commitBlock(call.Params.Txs)}
	case "abci_query":
		response, _ := c.application.Query(request.Context(), &abcitypes.RequestQuery{
			Path: call.Params.Path, Data: call.Params.Data,
		})
		result = coretypes.ResultABCIQuery{Response: *response}
	case "compact_block":
		if call.Params.Height > len(c.blocks) {
			return
		}
		result = c.blocks[call.Params.Height-1]
	}
	_ = json.NewEncoder(writer).Encode(rpctypes.NewRPCSuccessResponse(rpctypes.JSONRPCIntID(1), result))
}

// recordRun returns the history, after a JSON round trip, of a run in which one of three nodes is down.
func recordRun(t *testing.T) (records []Record) {
	config := newTestConfig()
	server, stopped := httptest.NewServer(&fakeChain{t: t, application: startApplication(t, &config)}),
		httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	defer stopped.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var committedCount int
	config.Endpoints = []string{stopped.URL, server.URL, server.URL}
	config.Record = func(record Record) {
		var decoded Record
		encoded, err := json.Marshal(record)
		assert.NoError(t, errors.Join(err, json.Unmarshal(encoded, &decoded)))
		records = append(records, decoded)
		if committedCount += len(record.Succeeded); committedCount > 300 {
			cancel()
		}
	}
	require.NoError(t, Run(ctx, config))
	return records
}

func checkRecords(records []Record) Report {
	checker := NewChecker()
	for _, record := range records {
		checker.Add(record)
	}
	return checker.Finish(nil)
}

func TestCheckerPassesARunAndFindsPlantedFaults(t *testing.T) {
	records := recordRun(t)
	report := checkRecords(records)
	require.Empty(t, report.Failures)
	require.Greater(t, report.Committed, 300)
	require.GreaterOrEqual(t, len(report.Outcomes), report.Committed)
	require.True(t, slices.ContainsFunc(records, func(record Record) bool { return record.Counts.Unanswered > 0 }))

	findRecord := func(match func(Record) bool) int {
		index := slices.IndexFunc(records, match)
		require.GreaterOrEqual(t, index, 0)
		return index
	}
	block := findRecord(func(record Record) bool { return len(record.Succeeded) > 0 && len(record.Failed) > 0 })
	balances := findRecord(func(record Record) bool { return record.Type == RecordBalances })
	invalid := records[findRecord(func(record Record) bool {
		return slices.ContainsFunc(record.Transfers,
			isInvalid)
	})].Transfers
	for expected, plant := range map[string]func([]Record) []Record{
		"applied twice": func(planted []Record) []Record {
			planted[block].Succeeded = slices.Repeat(planted[block].Succeeded, 2)
			return planted
		},
		"invalid transfer": func(planted []Record) []Record {
			planted[block].Succeeded = append(slices.Clone(planted[block].Succeeded),
				invalid[slices.IndexFunc(invalid, isInvalid)].ID)
			return planted
		},
		"had reported it as failed": func(planted []Record) []Record {
			applied := planted[block]
			return append(planted, Record{Type: RecordRejection, Height: applied.Height - 1, Failed: applied.Succeeded})
		},
		"was lost": func(planted []Record) []Record {
			// The node's state lacks the last transfer of account 0.
			values := slices.Clone(planted[balances].Values)
			binary.BigEndian.PutUint64(values, binary.BigEndian.Uint64(values)+5)
			binary.BigEndian.PutUint64(values[8:], binary.BigEndian.Uint64(values[8:])-1)
			planted[balances].Values = values
			return planted
		},
		"no node reported final balances": func(planted []Record) []Record {
			return slices.DeleteFunc(planted, func(record Record) bool { return record.Type == RecordBalances })
		},
	} {
		require.Contains(t, fmt.Sprint(checkRecords(plant(slices.Clone(records))).Failures), expected)
	}
}

func isInvalid(transfer Transfer) bool { return transfer.Defect != "" }

func FuzzChecker(f *testing.F) {
	f.Add(
		[]byte(
			`[{"type":"load_transfers","transfers":[{"id":"0000000000000001"}]},` +
				`{"type":"load_block","height":1,"succeeded":["0000000000000001"]},` +
				`{"type":"load_balances","height":1,"values":"AAAA"}]`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var records []Record
		if json.Unmarshal(encoded, &records) == nil {
			report := checkRecords(records)
			require.LessOrEqual(t, report.Committed, len(report.Outcomes))
		}
	})
}
