package catchup_test

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	cmtclient "github.com/cometbft/cometbft/rpc/client"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// observationTime is how long something that must not happen is given to happen.
const observationTime = 5 * time.Second

var (
	precommitStepPattern = regexp.MustCompile(`"height/round/step": ?"\d+/\d+/6"`)
	twoPrecommitsPattern = regexp.MustCompile(`"precommits_bit_array": ?"BA\{3:(_xx|x_x|xx_)\}`)
)

// waitForTwoPrecommits returns once slow has requested its precommit, and observer has the other two of that round.
func waitForTwoPrecommits(t *testing.T, slow, observer cmtclient.Client) {
	require.Eventually(t, func() bool {
		requested, slowErr := slow.ConsensusState(t.Context())
		observed, observerErr := observer.ConsensusState(t.Context())
		if slowErr != nil || observerErr != nil {
			return false
		}
		step := precommitStepPattern.Find(requested.RoundState)
		return step != nil && bytes.Contains(observed.RoundState, step) && twoPrecommitsPattern.Match(observed.RoundState)
	}, waitTimeout, 10*time.Millisecond)
}

func startNetwork(t *testing.T, validatorCount, operatorCount int) *localnet.Network {
	t.Parallel()
	return testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(validatorCount, operatorCount),
		LogLevel: "info", Edits: homes.Edits{
			EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 200 },
		}})
}

func startEvent(t *testing.T, network *localnet.Network, event scenario.Event) (end func()) {
	endEvent, err := network.ApplyEvent(t.Context(), event)
	require.NoError(t, err)
	return func() { require.NoError(t, endEvent()) }
}

func waitForHalt(t *testing.T, member *localnet.Member) {
	require.Eventually(t, func() bool {
		status, err := rpcclient.New(member.GetURL()).GetStatus(t.Context())
		return err == nil && status.Liveness.Halted
	}, waitTimeout, 50*time.Millisecond)
}

func queryState(t *testing.T, member *localnet.Member) error {
	_, err := client.New(member.GetURL()).GetSupply(t.Context())
	return err
}

// Every block needs all three validators. Validator 2 and the operator's nodes stop while the operator's
// precommit, the last one, waits for the signer's slow disks. Only the operator's nodes return.
func TestOldPrecommitsCommitNothingDuringOutage(t *testing.T) {
	network := startNetwork(t, 3, 1)
	survivor, survivorRPC := selectNode(t, network, "node:3")
	_, primary := selectNode(t, network, "primary")
	// On a starved machine the precommit can outrun the kill. That attempt proves nothing and is repeated.
	for range 5 {
		waitForBlocks(t, network, 4)
		endSlowDisk := startEvent(t, network, scenario.Event{
			Do: scenario.SlowDisk, Who: []string{"signer"}, FlushTime: new(scenario.Milliseconds(500)),
		})
		waitForBlocks(t, network, 1)
		waitForTwoPrecommits(t, primary, survivorRPC)
		restartOperator := startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"primary", "standby"}})
		restartOutsider := startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"validator:2"}})
		endSlowDisk()
		waitForHalt(t, survivor)
		haltedHeight := network.GetHeight()
		time.Sleep(3 * time.Second) // Validator 2 stops counting as reachable.

		restartOperator()
		require.Never(t, func() bool { return network.GetHeight() > haltedHeight }, observationTime, 50*time.Millisecond,
			"a block committed with a third of the power down")
		restartOutsider()
		waitForBlocks(t, network, 3)
		log, err := os.ReadFile(network.Directory.Join("logs", survivor.Name+".log"))
		require.NoError(t, err)
		if strings.Contains(string(log), "deferring a commit") {
			return
		}
	}
	require.Fail(t, "no attempt left a complete commit in the signers")
}

// Three validators of five return from a backup, and are cut off from the other two.
func TestRolledBackMajorityGivesNoStaleAnswer(t *testing.T) {
	for name, who := range map[string]string{"nodes": "node:1-3", "nodes and signers": "validator:1-3"} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, 5, 0)
			waitForBlocks(t, network, 4)
			applyEvent(t, network, scenario.Snapshot, who)
			waitForBlocks(t, network, 5)
			restart := applyEvent(t, network, scenario.Kill, who)
			startEvent(t, network, scenario.Event{Do: scenario.Restore, Who: []string{who}, ID: "early", Silent: true})
			heal := startEvent(t, network, scenario.Event{
				Do: scenario.Cut, A: []string{"validator:1-3"}, B: []string{"validator:4-5"},
			})
			require.NoError(t, restart())
			restored, _ := selectNode(t, network, "node:1")
			waitForHalt(t, restored)
			require.Never(t, func() bool { return queryState(t, restored) == nil }, observationTime, 50*time.Millisecond,
				"a rolled-back node answered")
			require.ErrorContains(t, queryState(t, restored), "too few validators")
			heal()
			require.Eventually(t, func() bool { return queryState(t, restored) == nil }, waitTimeout, 50*time.Millisecond)
		})
	}
}

// Half of the power stops between two blocks, and the other half could include a liar.
func TestRestartedNodeAnswersOnlyForItsHeightDuringHalt(t *testing.T) {
	t.Parallel()
	network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(4, 0), Edits: homes.Edits{
		EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 1500 },
	}})
	waitForBlocks(t, network, 3)
	endHalt := applyEvent(t, network, scenario.Kill, "validator:3-4")
	restarted, rpc := selectNode(t, network, "node:1")
	require.NoError(t, applyEvent(t, network, scenario.Kill, "node:1")())
	waitForHalt(t, restarted)
	running, _ := selectNode(t, network, "node:2")
	require.Eventually(t, func() bool { return queryState(t, running) == nil }, waitTimeout, 50*time.Millisecond)
	require.Never(t, func() bool { return queryState(t, restarted) == nil }, observationTime, 50*time.Millisecond)
	status, err := rpcclient.New(restarted.GetURL()).GetStatus(t.Context())
	require.NoError(t, err)
	require.True(t, status.Liveness.Halted && status.Liveness.MayBeIsolated)
	answer, err := rpc.ABCIQueryWithOptions(t.Context(), "/supply", nil,
		cmtclient.ABCIQueryOptions{Height: status.Liveness.Height})
	require.NoError(t, err)
	require.Zero(t, answer.Response.Code, answer.Response.Log)
	require.NoError(t, endHalt())
	require.Eventually(t, func() bool { return queryState(t, restarted) == nil }, waitTimeout, 50*time.Millisecond)
}
