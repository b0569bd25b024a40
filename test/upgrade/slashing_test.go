//go:build integration

package upgrade

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// sendTransaction returns the height at which a change of stake by that transaction starts to vote.
func (n *network) sendTransaction(account, arguments string) int64 {
	var receipt client.Receipt
	output := n.Run(fmt.Sprintf("haltsafe tx %s --key-file %s.json --node $RPC --json", arguments, account))
	require.NoError(n.t, json.Unmarshal([]byte(output), &receipt))
	return receipt.Height + 2
}

// createOffender adds validator index of keys without a node, and returns its first height.
func (n *network) createOffender(keys *chaintest.Chain, index int) int64 {
	key := keys.State.Validators.At(index).PublicKey
	var owner chain.Address
	require.NoError(n.t, owner.UnmarshalText([]byte(n.Run("echo $OWNER"))))
	proof := base64.StdEncoding.EncodeToString(ed25519.Sign(keys.Keys[key], chain.GetPossessionSignBytes(owner)))
	n.Export("OFFENDER", key.Address().String())
	return n.sendTransaction("owner", fmt.Sprintf("create-validator %v 10000000 --proof %s", key, proof))
}

func (n *network) broadcastOffense(keys *chaintest.Chain, index int, height int64) {
	waitForHeight(n.t, n.getClient(0), height)
	set, position := keys.State.Validators, chain.Position{Height: height, Step: chain.StepPrevote}
	evidence, err := chain.NewEvidence(set, index, keys.Sign(set, index, chain.Message{Position: position}),
		keys.Sign(set, index, chain.Message{Position: position, Block: chaintest.NewBlockID("other")}), time.Now())
	require.NoError(n.t, err)
	_, err = n.getClient(0).BroadcastEvidence(n.t.Context(), evidence)
	require.NoError(n.t, err)
}

// requireUnbondings waits for a slash that raises the burned amount to expectedBurned.
func (n *network) requireUnbondings(expectedBurned uint64, expectedAmounts ...uint64) {
	var supply client.Supply
	shell.WaitUntil(n.t, "the slash commits", func() bool {
		output, err := n.Try("haltsafe query supply --json --node $RPC")
		return err == nil && json.Unmarshal([]byte(output), &supply) == nil && supply.Burned >= expectedBurned
	})
	var view client.Delegations
	require.NoError(n.t, json.Unmarshal([]byte(n.Run("haltsafe query delegations $CUSTOMER --json --node $RPC")), &view))
	var amounts []uint64
	for _, entry := range view.Unbondings {
		amounts = append(amounts, entry.Amount)
	}
	require.Equal(n.t, expectedAmounts, amounts)
	require.Equal(n.t, expectedBurned, supply.Burned)
}

func TestEvidenceFromBeforeTheUpgradeSparesLaterStake(t *testing.T) {
	n := newNetwork(t, thirdRelease)
	keys := chaintest.NewChain(1, 1)
	keys.Genesis.ChainID = "upgrade-1"
	n.startValidators()
	n.startNode(archiveIndex)
	shell.WaitUntil(t, "node 0 answers queries", func() bool {
		_, err := n.Try("haltsafe query account $OWNER --node $RPC")
		return err == nil && getHeight(t, n.getClient(0)) > 1
	})
	addUnbonding := func() int64 {
		startHeight := n.sendTransaction("customer", "delegate $OFFENDER 2000000")
		n.sendTransaction("customer", "undelegate $OFFENDER 2000000")
		return startHeight
	}
	n.broadcastOffense(keys, 0, n.createOffender(keys, 0))
	n.requireUnbondings(500_000)
	n.sendTransaction("owner", "transfer $CUSTOMER 50000000")
	firstHeight := n.createOffender(keys, 1)
	offenseHeight := addUnbonding()
	haltHeight, haltHash, _ := n.stopAtHaltHeight(30)

	installUpgrade(t, n.Shell)
	n.startChain()
	n.requireActivation(haltHeight, haltHash)
	n.readFunds(0) // A restarted node refuses queries at first.
	laterHeight := addUnbonding()
	// 0.3.0 did not record when the first unbonding began to vote, so any earlier offense reaches it.
	n.broadcastOffense(keys, 1, firstHeight)
	n.requireUnbondings(1_100_000, 1_900_000, 2_000_000)
	n.broadcastOffense(keys, 1, offenseHeight)
	n.broadcastOffense(keys, 1, laterHeight)
	n.requireUnbondings(1_200_000, 1_900_000, 1_900_000)
	n.initializeNode(5)
	n.Run(`sed -i 's/^retain_blocks = .*/retain_blocks = 0/' node5/config/node.toml`)
	n.startNode(5)
	waitForHeight(t, n.getClient(5), getHeight(t, n.getClient(0))+1)
}
