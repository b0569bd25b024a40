package scenario_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/runner"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

var (
	extensionScenario = flag.String("extension-scenario", "", "a scenario file to run with vote extensions")
	enableHeight      = flag.Int64("extension-height", 3, "the height from which block 1 enables vote extensions")
)

// oracleNetwork holds what the applications of all nodes share.
type oracleNetwork struct {
	t       *testing.T
	chainID string
	keys    map[chain.Address]chain.PublicKey
	// proposalCount counts the proposals with a valid quorum of extensions.
	proposalCount atomic.Int64
	// rejected, if set, is a validator whose extensions every application refuses.
	rejected atomic.Pointer[chain.Address]
	// rejectsProposals keeps the chain at its height, with no locked block.
	rejectsProposals atomic.Bool
	// lastSigners are those of the extensions in the last proposal.
	lastSigners atomic.Pointer[map[chain.Address]bool]
}

// oracleApplication runs the built-in application as an external one. It extends each vote differently, and checks
// what the Cosmos SDK's ValidateVoteExtensions does. The socket server serializes its calls.
type oracleApplication struct {
	*app.Application
	*oracleNetwork
	height int64
	// isUncommitted is set between FinalizeBlock and Commit.
	isUncommitted bool
	// checkedNonces has each sender's next nonce after the transactions that CheckTx has accepted since Commit.
	checkedNonces map[fastpath.Sender]uint64
}

// Info discards the state if a node has crashed in mid-block, which the built-in application cannot undo.
func (a *oracleApplication) Info(ctx context.Context, request *abci.RequestInfo) (_ *abci.ResponseInfo, err error) {
	if a.Application == nil || a.isUncommitted && request.Version != "" {
		if a.Application, err = app.Open(app.Options{FS: vfs.NewMem(), Directory: "app"}); err != nil {
			return nil, err
		}
		a.height, a.isUncommitted, a.checkedNonces = 0, false, map[fastpath.Sender]uint64{}
	}
	return a.Application.Info(ctx, request)
}

// CheckTx accepts only consecutive nonces, since the pool of an external application does not sort them.
func (a *oracleApplication) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	admission := a.CheckTransactions([][]byte{request.Tx})[0]
	if admission.Code != transaction.CodeOK {
		return &abci.ResponseCheckTx{Code: admission.Code}, nil
	}
	if admission.Nonce != max(admission.NextNonce, a.checkedNonces[admission.Sender]) {
		return &abci.ResponseCheckTx{Code: transaction.CodeNonceGap}, nil
	}
	a.checkedNonces[admission.Sender] = admission.Nonce + 1
	return &abci.ResponseCheckTx{}, nil
}

func (a *oracleApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	a.height, a.isUncommitted = request.Height, true
	response, err := a.Application.FinalizeBlock(ctx, request)
	if err == nil && request.Height == 1 {
		response.ConsensusParamUpdates = &cmtproto.ConsensusParams{
			Abci: &cmtproto.ABCIParams{VoteExtensionsEnableHeight: *enableHeight},
		}
	}
	return response, err
}

func (a *oracleApplication) Commit(ctx context.Context, request *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.isUncommitted = false
	clear(a.checkedNonces)
	return a.Application.Commit(ctx, request)
}

func (a *oracleApplication) checkHeight(height int64) {
	assert.Equal(a.t, a.height+1, height, "a call for extensions must precede FinalizeBlock")
	assert.GreaterOrEqual(a.t, height, *enableHeight)
}

func (a *oracleApplication) ExtendVote(
	_ context.Context, request *abci.RequestExtendVote,
) (*abci.ResponseExtendVote, error) {
	a.checkHeight(request.Height)
	extension := make([]byte, 2048)
	_, err := rand.Read(extension[copy(extension, request.Hash):])
	return &abci.ResponseExtendVote{VoteExtension: extension}, err
}

func (a *oracleApplication) VerifyVoteExtension(
	_ context.Context, request *abci.RequestVerifyVoteExtension,
) (*abci.ResponseVerifyVoteExtension, error) {
	a.checkHeight(request.Height)
	assert.Equal(a.t, request.Hash, request.VoteExtension[:len(request.Hash)])
	if rejected := a.rejected.Load(); rejected != nil && *rejected == chain.Address(request.ValidatorAddress) {
		return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_REJECT}, nil
	}
	return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_ACCEPT}, nil
}

func (a *oracleApplication) PrepareProposal(
	ctx context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	var power, totalPower int64
	signers := map[chain.Address]bool{}
	for _, vote := range request.LocalLastCommit.Votes {
		totalPower += vote.Validator.Power
		if request.Height <= *enableHeight || vote.BlockIdFlag != cmtproto.BlockIDFlagCommit {
			assert.Empty(a.t, vote.ExtensionSignature)
			continue
		}
		address := chain.Address(vote.Validator.Address)
		signBytes := chain.GetExtensionSignBytes(a.chainID, request.Height-1, request.LocalLastCommit.Round,
			vote.VoteExtension)
		if assert.Len(a.t, vote.ExtensionSignature, len(chain.Signature{})) &&
			assert.True(a.t, a.keys[address].Verify(signBytes, chain.Signature(vote.ExtensionSignature))) {
			power, signers[address] = power+vote.Validator.Power, true
		}
	}
	if request.Height > *enableHeight && assert.Greater(a.t, 3*power, 2*totalPower, "height %d", request.Height) {
		a.lastSigners.Store(&signers)
		a.proposalCount.Add(1)
	}
	return a.Application.PrepareProposal(ctx, request)
}

func (a *oracleApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if a.rejectsProposals.Load() {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return a.Application.ProcessProposal(ctx, request)
}

// addOracles gives each node of options an oracleApplication.
func addOracles(t *testing.T, options *localnet.Options, blockIntervalMs int64) *oracleNetwork {
	directory, err := os.MkdirTemp("", "abci") // A socket's path has at most 107 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	oracles := &oracleNetwork{t: t, keys: map[chain.Address]chain.PublicKey{}}
	options.Executable = testnettest.BuildBinary(t)
	options.EditGenesis = func(genesis *chain.Genesis) {
		oracles.chainID, genesis.Params.BlockIntervalMs = genesis.ChainID, blockIntervalMs
		for _, validator := range genesis.Validators {
			oracles.keys[validator.PublicKey.Address()] = validator.PublicKey
		}
	}
	var mutex sync.Mutex
	options.EditNode = func(process *layout.Process, config *node.Config) {
		mutex.Lock()
		defer mutex.Unlock()
		config.ProxyApp = "unix://" + filepath.Join(directory, process.Name)
		server := abciserver.NewSocketServer(config.ProxyApp, &oracleApplication{oracleNetwork: oracles})
		assert.NoError(t, server.Start())
		t.Cleanup(func() { require.NoError(t, server.Stop()) })
	}
	return oracles
}

func (o *oracleNetwork) waitForProposal(description string, isExpected func(signers map[chain.Address]bool) bool) {
	minCount := o.proposalCount.Load() + 2
	require.Eventually(o.t, func() bool { return o.proposalCount.Load() >= minCount && isExpected(*o.lastSigners.Load()) },
		waitTimeout, pollInterval, "no proposal has the extensions of %s", description)
}

func TestVoteExtensionsSurviveFailoverAndCrashOfAllNodes(t *testing.T) {
	t.Parallel()
	const validatorCount = 5
	options := localnet.Options{Scenario: scenario.NewUniform(validatorCount, 3)}
	options.Scenario.Operator.KeysPerNode = new(3)
	oracles := addOracles(t, &options, 300)
	network := testnettest.Start(t, options)
	killNodes := func(who ...string) (restart func() error) {
		restart, err := network.ApplyEvent(t.Context(), scenario.Event{Do: scenario.Kill, Who: who})
		require.NoError(t, err)
		return restart
	}
	hasAll := func(signers map[chain.Address]bool) bool { return len(signers) == validatorCount }
	oracles.waitForProposal("all validators", hasAll)

	rejected := network.Manifest.Keys[validatorCount-1].Address()
	oracles.rejected.Store(&rejected)
	oracles.waitForProposal(fmt.Sprintf("all but %v", rejected), func(signers map[chain.Address]bool) bool {
		return len(signers) == validatorCount-1 && !signers[rejected]
	})
	oracles.rejected.Store(nil)

	killNodes("primary")
	oracles.waitForProposal("all validators after a failover", hasAll)

	// The first block after the crash must be a new one, and so needs the extensions from before.
	oracles.rejectsProposals.Store(true)
	oracles.waitForProposal("any quorum", func(map[chain.Address]bool) bool { return true })
	restartNodes := killNodes("standby", "node")
	oracles.rejectsProposals.Store(false)
	require.NoError(t, restartNodes())
	oracles.waitForProposal("all validators after a crash", hasAll)
}

func TestScenarioPassesWithVoteExtensions(t *testing.T) {
	if *extensionScenario == "" {
		t.Skip("needs -extension-scenario")
	}
	plan, err := scenario.Read(*extensionScenario)
	require.NoError(t, err)
	options := runner.Options{Network: localnet.Options{Scenario: plan, Directory: t.ArtifactDir(), Keep: true}}
	options.Progress = t.Output()
	oracles := addOracles(t, &options.Network, chain.DefaultParams().BlockIntervalMs)
	report, err := runner.RunLocal(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, report.WriteText(t.Output()))
	require.Empty(t, report.Failures)
	t.Logf("%d proposals had vote extensions", oracles.proposalCount.Load())
}
