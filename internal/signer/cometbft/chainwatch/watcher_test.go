package chainwatch_test

import (
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/secp256k1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const chainID = "stock-1"

var (
	ownKey       = chain.PublicKey{1}
	ownValidator = rpctest.NewValidator(ownKey, 1)
	ownTimestamp = time.Unix(1_700_000_000, 123_456).UTC()
)

type recorder struct {
	*chainwatch.Watcher
	address string
	roots   chan chainwatch.TrustRoot
	// isUpgraded is the result of IsClusterUpgraded.
	isUpgraded atomic.Bool

	mutex sync.Mutex
	last  *lease.Observation
}

func (r *recorder) ObserveChain(_ string, observation *lease.Observation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.last = nil
	// The watcher updates observation after this call.
	if observation != nil {
		r.last = new(*observation)
	}
}

func (r *recorder) SaveProgress(_ string, root *chainwatch.TrustRoot) {
	if root != nil {
		r.SetTrustRoot(*root)
		r.roots <- *root
	}
}

func (r *recorder) IsClusterUpgraded() bool { return r.isUpgraded.Load() }

func startWatcher(t *testing.T, address string, root chainwatch.TrustRoot, others ...chainwatch.Source) *recorder {
	started := &recorder{address: address, roots: make(chan chainwatch.TrustRoot, 2)}
	started.Watcher = chainwatch.NewWatcher(chainwatch.Config{
		ChainID: chainID, Observer: started, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	started.SetTrustRoot(root)
	var tasks sync.WaitGroup
	started.SetSources(t.Context(), &tasks, append(others, chainwatch.Source{Address: address}), []chain.PublicKey{ownKey})
	tasks.Go(func() { started.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	return started
}

func (r *recorder) pollChain() (*lease.Observation, string) {
	<-r.Refresh(r.address)
	problem := r.GetProblem(r.address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.last, problem
}

func (r *recorder) requireHeight(t *testing.T, expected int64) *lease.Observation {
	t.Helper()
	observation, problem := r.pollChain()
	require.Empty(t, problem)
	require.Equal(t, expected, observation.Height)
	return observation
}

func TestFollowValidatorsOfAnyKeyType(t *testing.T) {
	unknown, secpKey := rpctest.NewSigner(400), secp256k1.GenPrivKey()
	unknown.HasUnknownType = true
	validators := []rpctest.Validator{unknown, {PublicKey: secpKey.PubKey(), PrivateKey: secpKey, Power: 400}}
	for range 120 {
		validators = append(validators, rpctest.NewSigner(1))
	}
	stock := rpctest.NewChain(t, chainID, 1, append(validators, ownValidator)...)
	stock.AddBlocks(20)
	stock.AddBlock(ownTimestamp)
	stock.AddBlock(ownTimestamp)

	observation := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{}).requireHeight(t, 22)
	require.EqualValues(t, 921, observation.TotalPower)
	require.Len(t, observation.Commits, lease.WindowSize)
	absent, present := observation.Commits[lease.WindowSize-2], observation.Commits[lease.WindowSize-1]
	require.EqualValues(t, 21, present.Height, "the commit of the latest block is not canonical yet")
	expected := lease.Precommit{IsPresent: true, IsNil: true, Timestamp: ownTimestamp.UnixNano()}
	require.Equal(t, expected, present.Precommits[ownKey])
	require.False(t, absent.Precommits[ownKey].IsPresent)
}

func TestRejectAlteredResults(t *testing.T) {
	for expected, alteration := range map[string][2]string{
		"is not the one that block 2 holds": {`"block_id_flag":3`, `"block_id_flag":1`},
		"valid signatures of power 0":       {`"round":0`, `"round":1`},
		"does not belong to a header":       {`"app_hash":""`, `"app_hash":"00"`},
		"do not have the hash":              {`tendermint/PubKeyEd25519`, `example/PubKeyUnverified`},
		`serves chain "other-1"`:            {`"network":"[^"]*"`, `"network":"other-1"`},
	} {
		stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9), ownValidator)
		stock.AddBlock(ownTimestamp)
		stock.AddBlocks(1)
		address := stock.StartServer(func(result string) string {
			return regexp.MustCompile(alteration[0]).ReplaceAllString(result, alteration[1])
		})
		observation, problem := startWatcher(t, address, chainwatch.TrustRoot{}).pollChain()
		require.Nil(t, observation)
		require.Contains(t, problem, expected)
	}
}

func TestStoredRootRejectsAnotherChainAndSurvivesTurnover(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9))
	stock.AddBlocks(3)
	root := <-startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{}).roots
	for range 3 {
		stock.SetValidators(rpctest.NewSigner(9))
		stock.AddBlocks(30)
	}
	startWatcher(t, stock.StartServer(nil), root).requireHeight(t, 93)

	unrelated := rpctest.NewChain(t, chainID, 1_000_000, rpctest.NewSigner(9))
	unrelated.AddBlocks(20)
	restarted := startWatcher(t, unrelated.StartServer(nil), root)
	observation, problem := restarted.pollChain()
	require.Nil(t, observation)
	require.Contains(t, problem, "--trust-rpc")
	restarted.SetTrustRoot(chainwatch.TrustRoot{Revision: 1})
	restarted.requireHeight(t, 1_000_019)
}

func TestFirstBlockIsNoLastingRoot(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(90))
	stock.AddBlocks(1)
	watcher := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{})
	require.Zero(t, (<-watcher.roots).BlockHash)
	stock.AddBlocks(1)
	root := <-watcher.roots
	require.EqualValues(t, 2, root.Height)
	require.NotZero(t, root.BlockHash)
}

func TestRootGetsBlockHashRightAfterUpgrade(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(90))
	stock.AddBlocks(2)
	watcher := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{})
	root := <-watcher.roots
	root.BlockHash = chain.Hash{} // The replica drops it beside a peer of release 0.4.0.
	watcher.SetTrustRoot(root)
	watcher.isUpgraded.Store(true)
	stock.AddBlocks(1)
	select {
	case root = <-watcher.roots:
		require.NotZero(t, root.BlockHash)
	case <-time.After(time.Minute):
		t.Fatal("the watcher waits for the regular renewal of the root")
	}
}

func TestRelaunchAboveStoredRootIsNotFollowed(t *testing.T) {
	validator := rpctest.NewSigner(9)
	former, relaunched := rpctest.NewChain(t, chainID, 1, validator), rpctest.NewChain(t, chainID, 4, validator)
	former.AddBlocks(3)
	root := <-startWatcher(t, former.StartServer(nil), chainwatch.TrustRoot{}).roots
	rootWithoutHash := chainwatch.TrustRoot{Height: root.Height, Validators: root.Validators}
	requireRefusal := func(root chainwatch.TrustRoot, edit func(string) string, expectedProblem string) {
		t.Helper()
		observation, problem := startWatcher(t, relaunched.StartServer(edit), root).pollChain()
		assert.Nil(t, observation)
		assert.Contains(t, problem, expectedProblem)
	}
	for _, blockCount := range []int{0, 2 * lease.WindowSize} {
		relaunched.AddBlocks(blockCount)
		requireRefusal(root, nil, "relaunched at height 4")
		requireRefusal(rootWithoutHash, nil, "relaunched at height 4")
	}
	requireRefusal(root, func(result string) string {
		if strings.Contains(result, `"height":"4"`) {
			return "Too Many Requests"
		}
		return result
	}, "commit")
}

func TestPrunedRPCIsNotFollowedWhileAnotherContradictsTheRoot(t *testing.T) {
	validator := rpctest.NewSigner(9)
	startServer := func(initialHeight int64, blockCount int, earliestHeight int64) string {
		stock := rpctest.NewChain(t, chainID, initialHeight, validator)
		stock.AddBlocks(blockCount)
		stock.PruneBelow(earliestHeight)
		return stock.StartServer(nil)
	}
	root := <-startWatcher(t, startServer(1, 3, 1), chainwatch.TrustRoot{}).roots
	root.BlockHash = chain.Hash{1}
	pruned := startServer(1, 20, 10)
	for other, expectedProblem := range map[string]string{
		startServer(1, 20, 1): "block 3 is not the verified one", startServer(5, 16, 5): "relaunched at height 5",
	} {
		observation, problem := startWatcher(t, pruned, root, chainwatch.Source{Address: other}).pollChain()
		assert.Nil(t, observation)
		assert.Contains(t, problem, other)
		assert.Contains(t, problem, expectedProblem)
	}
	// A server that is behind, or has pruned the block too, contradicts nothing.
	for _, other := range []string{startServer(1, 2, 1), startServer(1, 20, 10)} {
		startWatcher(t, pruned, root, chainwatch.Source{Address: other}).requireHeight(t, 20)
	}
}

func TestCheckHaltReadsVotesAndLaterBlocks(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9), ownValidator)
	stock.AddBlock(ownTimestamp)
	watcher := startWatcher(t, strings.Replace(stock.StartServer(nil), "http", "tcp", 1), chainwatch.TrustRoot{})
	for _, expected := range []chain.Position{
		{Height: 1, Step: chain.StepPrecommit}, {Height: 2, Step: chain.StepPrevote},
	} {
		reports := watcher.InspectSources(t.Context())
		require.NoError(t, chainwatch.CheckHalt(reports, 1))
		require.Equal(t, chainwatch.Positions{ownKey: expected}, reports[0].Shown)
		stock.SetPrevotes(ownKey, chain.PublicKey{2})
	}
	err := chainwatch.CheckHalt(watcher.InspectSources(t.Context()), 0)
	require.ErrorContains(t, err, "shows block 1")
	err = chainwatch.CheckHalt([]chainwatch.Report{{Error: "connection refused"}}, 1)
	require.ErrorContains(t, err, "no RPC of the chain responds")
}

func TestAbsentValidatorOfOtherKeyTypeIsOffline(t *testing.T) {
	secpKey := secp256k1.GenPrivKey()
	other, own := rpctest.NewSigner(60), rpctest.NewValidator(ownKey, 20)
	stock := rpctest.NewChain(t, chainID, 1, other, own)
	stock.AddBlocks(4)
	stock.SetValidators(other, own, rpctest.Validator{PublicKey: secpKey.PubKey(), PrivateKey: secpKey, Power: 20})
	stock.AddBlocks(1)
	watcher := startWatcher(t, stock.StartServer(nil), chainwatch.TrustRoot{})
	isOwn := map[chain.PublicKey]bool{ownKey: true}
	require.False(t, watcher.requireHeight(t, 5).IsLiveWithout(isOwn))
	stock.AddBlocks(3)
	require.True(t, watcher.requireHeight(t, 8).IsLiveWithout(isOwn))
}

func TestSearchOfSkippedHeightsRetriesAfterError(t *testing.T) {
	stock := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9), ownValidator)
	stock.AddBlocks(3)
	stock.AddBlock(ownTimestamp)
	stock.AddBlocks(15)
	var hasFailed atomic.Bool
	watcher := startWatcher(t, stock.StartServer(func(result string) string {
		if strings.Contains(result, `"height":"4"`) && !hasFailed.Swap(true) {
			return "{}"
		}
		return result
	}), chainwatch.TrustRoot{})
	require.Eventually(t, func() bool {
		stock.AddBlocks(1)
		observation, _ := watcher.pollChain()
		return observation != nil && observation.EarlierPrecommits[ownKey].Height > 0
	}, 20*time.Second, time.Second)
	require.True(t, hasFailed.Load())
}
