//go:build integration

package promises_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/service"
	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	signerclient "github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const (
	accountCount = 16
	// markCount is for two keys on three replicas, and four on one.
	markCount = 2*3 + 4
	// haltLength leaves time after haltReportTime for nodes to report the halt.
	haltLength = haltReportTime + 4*time.Second
)

// run is a localnet under recorded load. It has six equal validators, of which 1 and 2 are the operator's,
// so no block commits without an operator key.
type run struct {
	t       *testing.T
	network *localnet.Network
	record  *record
	nodes   []endpoint
	// idleAccounts are funded, and no recorder sends from them.
	idleAccounts []*client.Key
	// applicationServers is set in a run with external applications.
	applicationServers []service.Service
	// stopWriters and stopReaders end the recorders.
	stopWriters, stopReaders func() error
}

func fundAccounts(t *testing.T, genesis *chain.Genesis, count int) (accounts []*client.Key) {
	state, err := app.ParseGenesisState(genesis.AppState)
	require.NoError(t, err)
	for index := range count {
		accounts = append(accounts, client.GenerateKey())
		state.Accounts = append(state.Accounts, app.GenesisAccount{
			Address: accounts[index].Address(), Balance: initialBalance,
		})
	}
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
	return accounts
}

func newEndpoint(t *testing.T, member *localnet.Member) endpoint {
	comet, err := cmthttp.New(member.GetURL(), "/websocket")
	require.NoError(t, err)
	return endpoint{member.Name, comet, client.New(member.GetURL()), rpcclient.New(member.GetURL())}
}

func startRun(t *testing.T) *run {
	var accounts []*client.Key
	network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(6, 2), Edits: homes.Edits{
		EditGenesis: func(genesis *chain.Genesis) { accounts = fundAccounts(t, genesis, 2*accountCount) },
	}})
	record := &record{
		chainID: network.Manifest.ChainID, transfers: map[string]transfer{}, refusalCounts: map[string]int{},
		marks: map[string]map[string]chain.Position{},
	}
	for _, key := range network.Manifest.Keys {
		record.marks[string(key[:])] = map[string]chain.Position{}
	}
	var nodes []endpoint
	for _, member := range network.FilterMembers(func(member *localnet.Member) bool { return member.IsNode() }) {
		nodes = append(nodes, newEndpoint(t, member))
	}

	run := &run{t: t, network: network, record: record, nodes: nodes, idleAccounts: accounts[accountCount:]}
	accounts = accounts[:accountCount]
	var startReader, startWriter func(func(context.Context) error)
	startReader, run.stopReaders = newTaskGroup(t)
	startWriter, run.stopWriters = newTaskGroup(t)
	startWriter(network.RunLoad)
	for _, node := range nodes {
		startReader(func(ctx context.Context) error { record.recordStatuses(ctx, node); return nil })
		startReader(func(ctx context.Context) error { record.recordQueries(ctx, node, accounts); return nil })
	}
	for _, sender := range accounts {
		startWriter(func(ctx context.Context) error { return record.recordTransfers(ctx, nodes, sender, accounts) })
	}
	for _, member := range network.FilterMembers(func(member *localnet.Member) bool {
		return member.Role == layout.RoleStandby || member.Role == layout.RoleOutsiderNode
	}) {
		credential, err := signerclient.ReadCredential(signerclient.CredentialPath(member.Home, member.Cluster))
		require.NoError(t, err)
		recorder := &signerRecorder{record: record, credential: credential, votes: map[chain.Position]chain.Message{}}
		for _, replica := range credential.Replicas {
			startWriter(func(ctx context.Context) error { recorder.recordReplica(ctx, replica); return nil })
		}
	}
	run.expectCommits()
	return run
}

// newTaskGroup returns a function that starts a task, and one that ends all tasks. The end of the test also does.
func newTaskGroup(t *testing.T) (start func(func(context.Context) error), stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	stop = func() error {
		cancel()
		return group.Wait()
	}
	t.Cleanup(func() { _ = stop() })
	return func(task func(context.Context) error) { group.Go(func() error { return task(ctx) }) }, stop
}

// applyEvent starts event, and returns the function that ends it.
func (run *run) applyEvent(event scenario.Event) (end func()) {
	endEvent, err := run.network.ApplyEvent(run.t.Context(), event)
	require.NoError(run.t, err)
	return func() { require.NoError(run.t, endEvent()) }
}

// applyFault takes selectors that are separated by spaces.
func (run *run) applyFault(action scenario.Action, who string) (end func()) {
	return run.applyEvent(scenario.Event{Do: action, Who: strings.Fields(who)})
}

func (run *run) cutLinks(sideA, sideB string) (end func()) {
	return run.applyEvent(scenario.Event{Do: scenario.Cut, A: strings.Fields(sideA), B: strings.Fields(sideB)})
}

func (run *run) saveSnapshot() {
	run.applyEvent(scenario.Event{Do: scenario.Snapshot, Who: []string{"all"}, ID: "backup"})
}

func (run *run) restoreSnapshot(who string, isSilent bool) {
	run.applyEvent(scenario.Event{Do: scenario.Restore, Who: strings.Fields(who), ID: "backup", Silent: isSilent})
}

func (run *run) wipeData(who string) { run.applyFault(scenario.Wipe, who) }

// waitForNewMarks discards the recorded marks, and waits until every replica has reported its own again.
func (run *run) waitForNewMarks() {
	run.record.update(func() {
		for _, marks := range run.record.marks {
			clear(marks)
		}
	})
	require.Eventually(run.t, func() bool {
		count := 0
		run.record.update(func() {
			for _, marks := range run.record.marks {
				count += len(marks)
			}
		})
		return count == markCount
	}, maxCommitGap, pollInterval)
}

// expectHalt records an interval without a quorum.
func (run *run) expectHalt() {
	start := time.Now()
	time.Sleep(haltLength)
	run.record.halts = append(run.record.halts, interval{start, time.Now()})
}

// expectCommits records an interval with a quorum. It lasts for four blocks, or until the chain has stalled for too
// long.
func (run *run) expectCommits() {
	start, height := time.Now(), run.record.getHeight()
	for targetHeight, lastCommit := height+4, start; height < targetHeight &&
		time.Since(lastCommit) <= maxCommitGap; time.Sleep(pollInterval) {
		if current := run.record.getHeight(); current > height {
			height, lastCommit = current, time.Now()
		}
	}
	run.record.liveWindows = append(run.record.liveWindows, interval{start, time.Now()})
}

// recordRemainingBlocks fetches the blocks that the readers have not, up to the last one that an answer can depend on.
func (run *run) recordRemainingBlocks() {
	lastHeight := run.network.GetHeight()
	for height := int64(1); height <= lastHeight; height++ {
		if !slices.ContainsFunc(run.record.blocks, func(answer blockAnswer) bool { return answer.block.Height == height }) {
			require.Eventually(run.t, func() bool {
				return run.record.recordBlock(run.t.Context(), drawElement(run.nodes), height)
			},
				maxCommitGap, pollInterval, "no node serves block %d", height)
		}
	}
}

// finish stops the recorders and requires that the record is substantial and breaks no promise.
func (run *run) finish() *record {
	t, record := run.t, run.record
	require.NoError(t, run.stopWriters())
	require.NoError(t, run.stopReaders())
	run.recordRemainingBlocks()
	t.Logf("%d signatures, refusals %v, %d blocks, %d statuses, %d balances, %d receipts, height %d",
		len(record.signatures), record.refusalCounts, len(record.blocks), len(record.statuses), len(record.balances),
		len(record.receipts), record.getHeight())
	requireNoViolation(t, checkPromises(record))
	require.NotEmpty(t, record.signatures)
	require.Positive(t, record.refusalCounts["closed"])
	require.Greater(t, len(record.receipts), accountCount)
	return record
}

func requireNoViolation(t *testing.T, found violations) {
	if len(found) > 0 {
		t.Fatalf("%d violations:\n%s", len(found), strings.Join(found[:min(len(found), 20)], "\n"))
	}
}
