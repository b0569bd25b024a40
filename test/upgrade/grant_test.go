//go:build integration

package upgrade

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/test/shell"
)

// A signer of 0.4.0 requests no grant and refuses none, as an attester and as a peer.
func TestSignersOfPreviousReleaseDoNotHaltChainWithWindows(t *testing.T) {
	n := newNetwork(t, fourthRelease)
	for _, home := range replicaHomes[1:] {
		n.startReplica(home)
	}
	installUpgrade(t, n.Shell)
	n.startReplica("signer0/a")
	for index := range validatorCount {
		n.startNode(index)
	}
	client := n.getClient(0)
	waitForHeight(t, client, 5)
	block, err := client.Block(t.Context(), nil)
	require.NoError(t, err)
	require.True(t, protocol.HasWindows(chain.GetNextRules(&block.Block.Header)))
	n.Run("haltsafe signer status --wait 120s --home signer0/admin")

	// The chain now needs the first key, and that needs its upgraded replica, which has only a halt proof.
	for _, home := range []string{"node3", "signer0/a", "signer0/b"} {
		n.kill[home]()
	}
	haltHeight := n.getLastSignedHeight()
	n.startReplica("signer0/a")
	waitForHeight(t, client, haltHeight+5)
	shell.WaitUntil(t, "the first key has precommitted a block with a grant", func() bool {
		return slices.ContainsFunc(n.readSignatures(), func(record signatureRecord) bool {
			round, _ := strconv.Atoi(record.round)
			return record.key == n.keys[0].String() && record.height >= haltHeight && record.step == "precommit" &&
				round >= protocol.FirstWindowRoundCount
		})
	})
	n.requireNoConflictingSignature()
}
