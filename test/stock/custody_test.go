//go:build integration

package stock

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// custodyTests each get two nodes.
var custodyTests = map[string]func(*network){
	"RestoredSourceOfMigration":     restoreSourceOfMigration,
	"ImportBesideRunningSigner":     importBesideRunningSigner,
	"RollbackOfLargeValidator":      func(n *network) { rollBackBehindStaleNode(n, 40, 5*time.Second) },
	"RollbackBehindIsolatedSentry":  func(n *network) { rollBackBehindStaleNode(n, 10, 35*time.Second) },
	"ColdStartsDuringHalt":          coldStartDuringHalt,
	"RefusedVoteDuringHalt":         refuseVoteDuringHalt,
	"RestoreBehindNodeWithLastVote": restoreBehindNodeWithLastVote,
	"SilentRollbackWithinHalt":      rollBackWithinHalt,
	"ResumeWithoutLostSite":         resumeWithoutLostSite,
	"LaunchWithKeyOfAnotherChainID": launchWithKeyOfAnotherChainID,
}

func restoreSourceOfMigration(n *network) {
	keys, standby := n.startTwoValidators(1, 3), n.startProbe()
	n.attachValidator("cluster", "b", standby.address, "--rpc "+n.nodes[1].getRPCURL())
	n.Run("for r in a b w; do haltsafe signer backup --home cluster/$r --output $r.zip; done")
	n.startCluster("next")
	n.Run("haltsafe key migrate --home cluster/admin --to next/admin")
	n.waitForSignatures("the target signs", keys...)
	n.Run("haltsafe signer detach --home next/admin --key validator --replica b")

	n.killReplicas(replicaNames...)
	n.Run("for r in a b w; do rm -r cluster/$r; haltsafe signer restore $r.zip --home cluster/$r; done")
	n.startReplicas(replicaNames...)
	standby.requireFencedOnLiveChain()
	n.waitForSignatures("the target still signs", keys...)
}

func importBesideRunningSigner(n *network) {
	old, standby := n.nodes[0], n.startProbe()
	keys := []chain.PublicKey{n.importFileKey("cluster"), n.getFileKey(n.nodes[1])}
	n.writeGenesis(keys, 1, 1)
	n.startNode(old)
	n.startNode(n.nodes[1])
	n.waitForSignatures("the key file signs", keys...)
	n.attachValidator("cluster", "b", standby.address, "--rpc "+old.getRPCURL())
	standby.requireFencedOnLiveChain()
	n.waitForStatus("another signer has used this key")

	old.kill()
	n.Run("haltsafe signer detach --home cluster/admin --key validator")
	n.Run("haltsafe key import validator --home cluster/admin --chain-id $CHAIN_ID --stock --format cometbft " +
		"--key-file node0/config/priv_validator_key.json --state-file node0/data/priv_validator_state.json")
	n.startAttachedNode(old)
	n.followStatus("the signer takes over", keys...)
	n.requireOneSignaturePerSlot()
}

func importIntoTwoClusters(n *network) {
	key := n.importFileKey("cluster")
	n.startCluster("next")
	n.importFileKey("next")
	second := n.startProbe()
	n.attachValidator("next", "a", second.address, "--rpc "+n.nodes[1].getRPCURL())
	keys := n.startOtherValidators(key)
	n.startAttachedNode(n.nodes[0])
	second.requireFencedOnLiveChain()
	n.waitForSignatures("one cluster signs", keys...)
}

// rollBackBehindStaleNode shows a rolled-back cluster, for duration, a chain that seems halted where it left off.
func rollBackBehindStaleNode(n *network, power int, duration time.Duration) {
	keys := n.startTwoValidators(power, 100-power)
	height := n.getHeight() - 1
	n.Run("cp -r cluster snapshot")
	signedHeight := n.getHeight() + 2
	n.waitForSignatures("the snapshot is stale", keys...)
	n.nodes[0].kill()
	n.killReplicas(replicaNames...)
	n.Run("for r in a b w; do cp -r snapshot/$r/data/. cluster/$r/data; done")
	n.startReplicas(replicaNames...)

	restored := n.startProbe()
	n.attachValidator("cluster", "b", restored.address, "--rpc "+n.startStaleRPC(n.nodes[1], height))
	restored.waitForSigner()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		restored.requireNoNilPrevote(signedHeight)
	}
	n.attachValidator("cluster", "b", restored.address, "--reference-rpc "+n.nodes[1].getRPCURL())
	_, err := n.Try(fmt.Sprint("haltsafe signer resume --home cluster/admin --chain-id $CHAIN_ID --height ", height))
	require.ErrorContains(n.t, err, "is not halted")
}

func coldStartDuringHalt(n *network) {
	keys := n.startTwoValidators(2, 3)
	for description, damage := range map[string]string{
		"the witness's log is empty": "truncate -s 0 cluster/w/data/log.*",
		"a key holder is a copy":     "mv cluster/a original && cp -a original cluster/a",
	} {
		n.killReplicas(replicaNames...)
		n.Run(damage)
		n.startReplicas(replicaNames...)
		n.followStatus("the chain resumes although "+description, keys...)
	}
	n.requireOneSignaturePerSlot()
}

// refuseVoteDuringHalt has a chain that needs a key with a quarter of the power, because another quarter is absent.
func refuseVoteDuringHalt(n *network) {
	keys := []chain.PublicKey{n.importFileKey("cluster"), n.getFileKey(n.nodes[1])}
	n.writeGenesis(append(keys, n.generateKey("absent")), 1, 2, 1)
	// The signer cannot send the vote as a peer.
	n.Export("CMT_P2P_MAX_NUM_INBOUND_PEERS", "0")
	n.startAttachedNode(n.nodes[0])
	n.Export("CMT_P2P_MAX_NUM_INBOUND_PEERS", "1")
	n.startNode(n.nodes[1])
	shell.WaitUntil(n.t, "the node is refused its prevote", func() bool {
		return strings.Contains(n.Run("cat logs/*-node0"), "failed signing vote")
	})
	n.waitForStatus("--height 0")
	output := n.Run("haltsafe signer resume --home cluster/admin --chain-id $CHAIN_ID --height 0")
	require.Contains(n.t, output, "Restart the node at "+n.nodes[0].privvalAddress)
	require.Positive(n.t, n.followStatus("the restarted node votes", keys...))
}

func restoreBehindNodeWithLastVote(n *network) {
	keys := n.startTwoValidators(2, 3)
	n.Run("cp -a cluster backup")
	n.waitForSignatures("the backup is stale", keys...)
	// Around the first node's precommit, either node may have committed a block that the other lacks.
	for {
		status, err := n.nodes[1].client.Status(n.t.Context())
		require.NoError(n.t, err)
		n.nodes[1].kill()
		vote := n.waitForUndecidedVote(n.nodes[0])
		if vote.Type == cmtproto.PrevoteType && vote.Height == status.SyncInfo.LatestBlockHeight+1 {
			break
		}
		n.startNode(n.nodes[1])
		n.waitForSignatures("the chain continues", keys...)
	}
	n.loseLogsOfLastVote("rm -r cluster/$r/data; cp -a backup/$r/data cluster/$r")
}

// waitForUndecidedVote returns the last vote of node, once that is above every running node's last block.
func (n *network) waitForUndecidedVote(node *node) (last *cmtproto.Vote) {
	shell.WaitUntil(n.t, "the node has voted at the halted height", func() bool {
		for _, message := range n.readOwnMessages(node) {
			last = cmp.Or(message.GetVote().GetVote(), last)
		}
		return last.GetHeight() == n.getHeight()+1
	})
	return last
}

// rollBackWithinHalt leaves logs that look intact, and that no commit contradicts.
func rollBackWithinHalt(n *network) {
	keys := []chain.PublicKey{n.generateKey("validator"), n.getFileKey(n.nodes[1])}
	n.writeGenesis(keys, 2, 3)
	n.nodes[0].privvalAddress = "tcp://" + n.nodes[0].host + ":26659"
	n.attachValidator("cluster", "a", n.nodes[0].privvalAddress, "--rpc "+n.nodes[0].getRPCURL())
	n.Run("cp -a cluster backup")
	n.Run("mkdir node0/data/cs.wal; touch node0/data/cs.wal/wal")
	n.startNode(n.nodes[0])
	n.loseLogsOfLastVote(
		"rm -f state/*/* cluster/$r/data{.position,/POSITION-*}; cp backup/$r/data/log.? cluster/$r/data")
}

// loseLogsOfLastVote runs restoreScript for each replica r, once the first node has a prevote in its consensus log. The
// restarted node asks for that vote again before it replays it.
func (n *network) loseLogsOfLastVote(restoreScript string) {
	haltedHeight := n.waitForUndecidedVote(n.nodes[0]).Height - 1
	n.killReplicas(replicaNames...)
	n.nodes[0].kill()
	n.Run("for r in a b w; do " + restoreScript + "; done")
	n.startReplicas(replicaNames...)
	n.startNode(n.nodes[1])
	n.attachValidator("cluster", "a", n.nodes[0].privvalAddress,
		"--rpc "+n.nodes[0].getRPCURL()+" --reference-rpc "+n.nodes[1].getRPCURL())
	isRefusedFor := func(reason string) bool {
		_, err := n.Try(fmt.Sprint("haltsafe signer resume --home cluster/admin --chain-id $CHAIN_ID --height ",
			haltedHeight))
		require.Error(n.t, err)
		return strings.Contains(err.Error(), reason)
	}
	// The node that has the vote is still stopped.
	shell.WaitUntil(n.t, "the resume distrusts the logs", func() bool { return isRefusedFor("logs") })
	n.startNode(n.nodes[0])
	// The vote that the node replays can complete a polka, but the block needs the key's precommit.
	shell.WaitUntil(n.t, "the resume finds the loss", func() bool {
		return isRefusedFor("no majority of the logs is complete")
	})
	require.Equal(n.t, haltedHeight, n.getHeight())
	n.hasExtensions = n.hasExtensions && haltedHeight > 0 // only a precommit for a block has one
	n.requireOneSignaturePerSlot()
}

// resumeWithoutLostSite loses a replica together with its node, and restarts the others.
func resumeWithoutLostSite(n *network) {
	keys := n.startTwoValidators(2, 3)
	n.attachValidator("cluster", "b", "unix://"+n.Join("lost.sock"), "--rpc unix://"+n.Join("lost-rpc.sock"))
	n.killReplicas(replicaNames...)
	n.startReplicas("a", "w")
	shell.WaitUntil(n.t, "the resume names the lost node", func() bool {
		_, err := n.Try(fmt.Sprint("haltsafe signer resume --home cluster/admin --chain-id $CHAIN_ID --height ",
			n.getHeight()))
		require.Error(n.t, err)
		return strings.Contains(err.Error(), "detach the nodes")
	})
	n.Run("haltsafe signer detach --home cluster/admin --key validator --replica b")
	n.followStatus("the chain resumes", keys...)
}

// recordVoteForLostBlock has a node prevote a block that no other node has, and disappear with the signature.
func recordVoteForLostBlock(n *network) {
	keys, lost := []chain.PublicKey{n.generateKey("validator"), n.getFileKey(n.nodes[1])}, n.startProbe()
	n.writeGenesis(keys, 2, 3)
	n.attachValidator("cluster", "b", lost.address, "")
	lost.waitForSigner()
	block := chaintest.NewBlockID("lost").ToComet()
	vote := cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, BlockID: block.ToProto(), Timestamp: time.Now()}
	require.NoError(n.t, lost.SignVote(chainID, &vote))
	n.startAttachedNode(n.nodes[0])
	n.startNode(n.nodes[1])
	n.waitForSignatures("the chain gets the recorded prevote", keys...)
}

// relayPrecommitOfLostNode has a round that can end only with a precommit whose extension no running node knows.
func relayPrecommitOfLostNode(n *network, hasLaterVote bool) {
	key := n.generateKey("validator")
	n.writeGenesis([]chain.PublicKey{key, n.getFileKey(n.nodes[1])}, 2, 3)
	lost := n.attachProbe("cluster", "b", "")
	require.NotNil(n.t, lost.requestVote(cmtproto.PrevoteType, 1, 0, blockX))
	precommit := newVote(cmtproto.PrecommitType, 1, 0, blockX)
	address := key.Address()
	precommit.ValidatorAddress, precommit.ValidatorIndex = address[:], 1
	if n.hasExtensions {
		precommit.Extension = make([]byte, extensionSize)
	}
	require.NoError(n.t, lost.SignVote(chainID, precommit))
	if hasLaterVote {
		require.NotNil(n.t, lost.requestVote(cmtproto.PrevoteType, 1, 1, blockX))
	}
	n.Run("mkdir node1/data/cs.wal; touch node1/data/cs.wal/wal")
	n.startAttachedNode(n.nodes[0])
	n.startNode(n.nodes[1])
	shell.WaitUntil(n.t, "the other validator has left round 0", func() bool {
		return slices.ContainsFunc(n.readOwnMessages(n.nodes[1]), func(message consensusproto.Message) bool {
			return message.GetVote().GetVote().GetRound() > 0
		})
	})
}

func launchWithKeyOfAnotherChainID(n *network) {
	n.Run(`echo '{"height": "100", "round": 0, "step": 3}' > state.json
		haltsafe key import earlier --home cluster/admin --chain-id stock-0 --stock --format cometbft \
			--key-file node0/config/priv_validator_key.json --state-file state.json`)
	key := n.importFileKey("cluster")
	n.writeGenesis([]chain.PublicKey{key}, 1)
	n.startAttachedNode(n.nodes[0])
	n.startNode(n.nodes[1])
	n.followStatus("the chain starts", key)
}

// claimBesideOtherKeyType reads the signer's status, because this test's RPC client cannot decode the other key.
func claimBesideOtherKeyType(n *network) {
	n.hasExtensions = false // the application cannot decode it either
	placeholder := n.getFileKey(n.nodes[1])
	n.writeGenesis([]chain.PublicKey{n.importFileKey("cluster"), placeholder, n.getFileKey(n.nodes[2])}, 2, 3, 3)
	n.Run(`echo '{"priv_key": {"type": "tendermint/PrivKeySecp256k1eth",
		"value": "AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE="}}' > node1/config/priv_validator_key.json`)
	n.editGenesis(func(genesis object) {
		genesis["validators"].([]any)[1].(object)["pub_key"] = json.RawMessage(n.Run("$COMETBFT show-validator --home node1"))
		genesis["consensus_params"].(object)["validator"] = object{"pub_key_types": []string{"ed25519", "secp256k1eth"}}
	})
	n.startAttachedNode(n.nodes[0])
	n.startNode(n.nodes[1])
	n.startNode(n.nodes[2])
	n.waitForClaim("the key has claimed a lease", func() bool {
		_, status := n.getStatus()
		return status.Ready && status.Keys[0].HighWaterMark.Height > 0
	})
}
