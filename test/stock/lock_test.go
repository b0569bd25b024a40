//go:build integration

package stock

import (
	"bytes"
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/test/shell"
)

// restartNodeInLock shows that the replay of a consensus log exempts a node from the lock again. Probes stand for three
// validators that together have over two thirds of the power.
func restartNodeInLock(n *network) {
	node, probes := n.nodes[0], map[chain.PublicKey]*probe{}
	var others []chain.PublicKey
	for index := range 3 {
		key := n.generateKey(fmt.Sprint("other", index))
		others, probes[key] = append(others, key), n.startProbe()
		n.Run(fmt.Sprintf("haltsafe signer attach --home cluster/admin --key other%d --replica b --privval %s --rpc %s",
			index, probes[key].address, node.getRPCURL()))
	}
	getAddress := func(key chain.PublicKey) []byte { return new(key.Address())[:] }
	slices.SortFunc(others, func(a, b chain.PublicKey) int { return bytes.Compare(getAddress(a), getAddress(b)) })
	n.writeGenesis(append(others, n.generateKey("validator")), 3, 3, 3, 4)

	// After a refused request, the replica sends the slot's vote to the node's peer port.
	sendVotes := func(step cmtproto.SignedMsgType, round int32, blockID cmtproto.BlockID) {
		for index, key := range others {
			vote, rival := newVote(step, 1, round, chain.BlockID{}), newVote(step, 1, round, blockY)
			vote.BlockID, rival.ValidatorAddress, rival.ValidatorIndex = blockID, getAddress(key), int32(index+1)
			shell.WaitUntil(n.t, "the vote is signed", func() bool { return probes[key].SignVote(chainID, vote) == nil })
			require.ErrorContains(n.t, probes[key].SignVote(chainID, rival), "slot is closed")
		}
	}
	n.Run("mkdir node0/data/cs.wal; touch node0/data/cs.wal/wal")
	n.startAttachedNode(node)
	n.startNode(n.nodes[1])
	blockID := n.waitForOwnVote(node, cmtproto.PrevoteType, 0).BlockID
	require.NotEmpty(n.t, blockID.Hash)
	sendVotes(cmtproto.PrevoteType, 0, blockID)
	require.Equal(n.t, blockID, n.waitForOwnVote(node, cmtproto.PrecommitType, 0).BlockID)

	node.kill()
	n.startNode(node)
	shell.WaitUntil(n.t, "the node has left block sync", func() bool {
		status, err := node.client.Status(n.t.Context())
		return err == nil && !status.SyncInfo.CatchingUp
	})
	sendVotes(cmtproto.PrecommitType, 0, cmtproto.BlockID{})
	n.waitForOwnVote(node, cmtproto.PrevoteType, 1)
	sendVotes(cmtproto.PrevoteType, 1, cmtproto.BlockID{})
	n.waitForOwnVote(node, cmtproto.PrecommitType, 1)
	sendVotes(cmtproto.PrecommitType, 1, cmtproto.BlockID{})
	require.Empty(n.t, n.waitForOwnVote(node, cmtproto.PrevoteType, 2).BlockID.Hash)
}

// waitForOwnVote returns a vote of the first height that the signer has signed as node requested it.
func (n *network) waitForOwnVote(node *node, step cmtproto.SignedMsgType, round int32) (vote *cmtproto.Vote) {
	shell.WaitUntil(n.t, fmt.Sprintf("the node has its %v of round %d", step, round), func() bool {
		for _, message := range n.readOwnMessages(node) {
			if vote = message.GetVote().GetVote(); vote.GetType() == step && vote.GetRound() == round {
				return true
			}
		}
		return false
	})
	return vote
}
