package catchup_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func waitForStatus(t *testing.T, member *localnet.Member, matches func(*rpcclient.Status) bool) rpcclient.Liveness {
	var status *rpcclient.Status
	require.Eventually(t, func() bool {
		var err error
		status, err = rpcclient.New(member.GetURL()).GetStatus(t.Context())
		return err == nil && matches(status)
	}, waitTimeout, 20*time.Millisecond)
	return status.Liveness
}

// waitUntilApplied returns once the nodes of who have applied the block that is the latest now.
func waitUntilApplied(t *testing.T, network *localnet.Network, who string) {
	height := network.GetHeight()
	members, err := network.SelectMembers([]string{who})
	require.NoError(t, err)
	for _, member := range members {
		waitForStatus(t, member, func(status *rpcclient.Status) bool { return status.Liveness.Height >= height })
	}
}

// The restarted signers can vote at once, but need a halt proof before the next block.
func TestNodeThatDecidesLastBlockLateReportsItsAge(t *testing.T) {
	t.Parallel()
	network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(4, 0)})
	running, _ := selectNode(t, network, "node:1")
	paused, _ := selectNode(t, network, "node:4")
	waitForBlocks(t, network, 6)
	waitUntilApplied(t, network, "node")
	resume := applyEvent(t, network, scenario.Pause, "node:4")
	waitForBlocks(t, network, 1)
	waitUntilApplied(t, network, "node:1-3")
	restart := applyEvent(t, network, scenario.Kill, "validator:2-3")
	halt := waitForStatus(t, running, func(status *rpcclient.Status) bool { return status.Liveness.Halted })
	waitForStatus(t, running, func(status *rpcclient.Status) bool {
		return status.Liveness.SecondsSinceCommit >= halt.SecondsSinceCommit+2
	})
	require.NoError(t, restart())
	require.NoError(t, resume())
	actual := waitForStatus(t, paused, func(status *rpcclient.Status) bool {
		return status.Liveness.Height >= halt.Height && !status.SyncInfo.CatchingUp
	})
	require.True(t, actual.Height > halt.Height || actual.Slow || actual.Halted, "%+v", actual)
}

// With this interval, as in an overload, a node counts a validator as reachable after its statements have expired.
func TestValidatorThatDiesInHaltIsMissing(t *testing.T) {
	t.Parallel()
	network := testnettest.Start(t, localnet.Options{Scenario: scenario.NewUniform(3, 0), Edits: homes.Edits{
		EditGenesis: func(genesis *chain.Genesis) { genesis.Params.BlockIntervalMs = 2000 },
	}})
	running, _ := selectNode(t, network, "node:1")
	waitForBlocks(t, network, 3)
	applyEvent(t, network, scenario.Kill, "node:3")
	waitForStatus(t, running, func(status *rpcclient.Status) bool {
		return status.Liveness.Halted && len(status.Liveness.Missing) == 1 && len(status.Liveness.NotVoting) == 0
	})
	applyEvent(t, network, scenario.Kill, "node:2")
	actual := waitForStatus(t, running, func(status *rpcclient.Status) bool {
		return len(status.Liveness.Missing)+len(status.Liveness.NotVoting) > 1
	})
	require.Len(t, actual.Missing, 2)
}

// The gauge counts the statements that a key can vote, which also keep the commit gate open.
func TestFormerSourceDoesNotHideOutageOfSigner(t *testing.T) {
	t.Parallel()
	layout := scenario.NewUniform(2, 1)
	layout.Operator.Signers = scenario.Clusters{
		{Name: "main", Sites: []string{scenario.SiteA}}, {Name: "next", Sites: []string{scenario.SiteA}},
	}
	network := testnettest.Start(t, localnet.Options{Scenario: layout})
	waitForBlocks(t, network, 4)
	startEvent(t, network, scenario.Event{
		Do: scenario.Migrate, ID: "move", Source: "main", Target: "next", Tell: []string{"primary", "standby"},
	})
	require.Eventually(t, func() bool {
		target, err := network.OpenAdmin("next")
		if err != nil {
			return false
		}
		keys := target.GetStatus(t.Context()).Keys
		return len(keys) == 1 && keys[0].Signing
	}, waitTimeout, 200*time.Millisecond)
	waitForBlocks(t, network, 3)
	applyEvent(t, network, scenario.Kill, "signer:next")
	outsider, _ := selectNode(t, network, "node:2")
	waitForStatus(t, outsider, func(status *rpcclient.Status) bool { return status.Liveness.SecondsSinceCommit > 6 })
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := http.Get(outsider.GetURL() + "/metrics")
		require.NoError(collect, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(collect, err)
		require.True(collect, strings.Contains(string(metrics), "reachable_power 100\n"), "expected 100 of 200 to vote")
	}, 30*time.Second, 200*time.Millisecond)
}
