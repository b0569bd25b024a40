//go:build integration

package stock

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/test/shell"
)

var resumeTests = map[string]func(*mockNetwork){
	"PendingFloorDelaysClaimAfterRecovery": delayClaimAfterRecovery,
	"FloorOfResumeSurvivesRestore":         restoreAfterResume,
	"ResetChainGetsNoVoteAfterLostLogs":    resetChainAndLoseLogs,
	"RecoveryWithoutBlockNeedsStatement":   recoverWithoutBlockHash,
	"RecoveryToResetChainIsRefused":        recoverToResetChain,
	"TrustRPCFollowsRelaunchAboveRoot":     relaunchAboveRoot,
	"LaunchAboveRootNeedsTrustRPC":         launchAboveRoot,
	"TrustRPCAllowsLaunchAboveRoot":        launchAboveRootWithLogs,
	"FinalStateFileCompletesLostLogs":      importAfterLostLogs,
	"ImportedMarkSurvivesLostLogs":         importMarkAboveChain,
	"ResumeNamesSeveralAffectedKeys":       resumeSeveralKeys,
	"ResumeNeedsVotesOfReference":          resumeBesideFailingReference,
	"ResumeWaitsForReplay":                 resumeDuringReplay,
	"ResumeWaitsForNodeThatIsBehind":       resumeBesideRolledBackNode,
	"TwoCopiesSignOneMessagePerSlot":       claimWithTwoCopies,
	"ResumeKeepsShownLock":                 resumeWithShownLock,
	"ShownLockKeepsLoggedBlock":            resumeWithLoggedAndShownLock,
	"ResumeKeepsImportedBurn":              resumeWithinBurn,
	"RepeatedReuseKeepsLogsComplete":       resumeAfterRepeatedReuse,
}

func resumeAfterRepeatedReuse(n *mockNetwork) {
	const reuseScript = "haltsafe key reuse validator=provider --home cluster/admin --chain-id $CHAIN_ID --stock"
	n.createChain(n.parseKey(n.Run("haltsafe key generate provider --home cluster/admin --chain-id other-1 --stock")), 1)
	n.Run(reuseScript)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.restartCluster("true")
	n.Run(reuseScript)
	n.resumeAtHeight("cluster")
}

func delayClaimAfterRecovery(n *mockNetwork) {
	n.createChain(n.generateKey("validator"), 20)
	n.startCluster("next")
	n.killReplicas(replicaNames...)
	n.Run("haltsafe signer recover --home cluster/admin --to next/admin --prepare")
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	require.Zero(n.t, n.followChain(30), "the lost cluster's first lease has no end")
	require.ErrorContains(n.t, n.resumeKeys("next"), "add --never-reset")
	require.NoError(n.t, n.resumeKeys("next", "--never-reset"))
	n.requireClaim()
}

// restoreAfterResume leaves the resumed key out of every commit, so that only the floor shows its lease.
func restoreAfterResume(n *mockNetwork) {
	n.startSigning()
	n.addBlocks(20)
	require.Nil(n.t, n.requestPrevote())
	n.resumeAtHeight("cluster")
	n.loseLogs()
	n.node.waitForSigner()
	require.Zero(n.t, n.followChain(10))
	n.requireClaim()
}

// resetChainAndLoseLogs keeps the validators, so that only the block of the trust root tells the two chains apart.
func resetChainAndLoseLogs(n *mockNetwork) {
	n.key, n.height = n.generateKey("validator"), 0
	validators := []rpctest.Validator{rpctest.NewSigner(90), rpctest.NewValidator(n.key, 10)}
	n.chain = rpctest.NewChain(n.t, chainID, 1, validators...)
	n.addBlocks(2)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.chain.StartServer(nil))
	n.waitForRegistry(`"validators"`)
	require.Equal(n.t, 3, n.followChain(3))

	n.chain = rpctest.NewChain(n.t, chainID, 3, validators...)
	n.addBlocks(1)
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	n.loseLogs()
	n.waitForStatus("relaunched at height 3")

	n.chain, n.height = rpctest.NewChain(n.t, chainID, 1, validators...), 0
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	n.node.waitForSigner()
	require.Error(n.t, n.resumeKeys("cluster", "--height 0"), "the empty chain passed for a launch")
	n.waitForStatus("below the verified block 2")
	n.addBlocks(3)
	require.NoError(n.t, n.resumeKeys("cluster", "--trust-rpc"))
	n.waitForStatus("block 2 is not the verified one")
	require.Nil(n.t, n.requestPrevote())
}

func recoverToResetChain(n *mockNetwork) {
	n.startSigning()
	n.waitForRegistry(`"validators"`)
	n.waitForReplicas("cluster")
	n.killReplicas(replicaNames...)
	n.startCluster("next")
	n.createChain(n.parseKey(n.Run("haltsafe key generate other --home next/admin --chain-id $CHAIN_ID --stock")), 5)
	n.Run("haltsafe signer attach --home next/admin --key other --replica a --privval " + n.startProbe().address +
		" --rpc " + n.rpcURL)
	shell.WaitUntil(n.t, "the target has a root", func() bool {
		return strings.Contains(n.Run("cat next/a/config/registry.json"), `"validators"`)
	})
	n.requireFailure("haltsafe signer recover --home cluster/admin --to next/admin --prepare", "is not the verified one")
}

// recoverWithoutBlockHash uses an admin home as release 0.4.0 has written it, whose claim floor is not pending.
func recoverWithoutBlockHash(n *mockNetwork) {
	n.startSigning()
	n.waitForReplicas("cluster")
	n.killReplicas(replicaNames...)
	n.startCluster("next")
	const recoverScript = "haltsafe signer recover --home cluster/admin --to next/admin --prepare"
	n.Run(`sed -i /verified_hash/d cluster/admin/config/registry.json; ` + recoverScript + "; " + recoverScript)
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	require.Zero(n.t, n.followChain(30))
	require.ErrorContains(n.t, n.resumeKeys("next"), "add --never-reset")
	require.NoError(n.t, n.resumeKeys("next", "--never-reset"))
	n.Run(recoverScript)
	n.requireClaim()
}

func relaunchAboveRoot(n *mockNetwork) {
	n.startSigning()
	n.waitForRegistry(`"validators"`)
	n.height = 20
	n.chain = rpctest.NewChain(n.t, chainID, n.height+1, rpctest.NewSigner(90), rpctest.NewValidator(n.key, 10))
	n.addBlocks(20)
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	n.node.waitForSigner()
	n.waitForStatus("--trust-rpc")
	require.ErrorContains(n.t, n.resumeKeys("cluster", "--trust-rpc --height 41"), "the trusted validators stay")
	require.NoError(n.t, n.resumeKeys("cluster", "--trust-rpc"))
	n.requireClaim()
}

// launchAboveRoot loses the logs in a halt, and relaunches the chain at the halted height, which the key has signed.
func launchAboveRoot(n *mockNetwork) {
	n.startSigning()
	n.waitForRegistry(`"validators"`)
	n.waitForReplicas("cluster")
	signedHeight := n.requestPrevote().Height
	n.loseLogs()
	n.waitForStatus("A resume is refused")
	n.chain = rpctest.NewChain(n.t, chainID, signedHeight, rpctest.NewSigner(90), rpctest.NewValidator(n.key, 10))
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	n.node.waitForSigner()
	if n.resumeKeys("cluster", "--height 0") == nil {
		require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, signedHeight, 0, blockX), "a double vote")
	}
	n.waitForStatus(fmt.Sprint("relaunched at height ", signedHeight))
}

// launchAboveRootWithLogs relaunches the chain above the key's last vote, and keeps the logs.
func launchAboveRootWithLogs(n *mockNetwork) {
	n.startSigning()
	n.waitForRegistry(`"validators"`)
	initialHeight := n.requestPrevote().Height + 1
	n.restartCluster("true")
	n.chain = rpctest.NewChain(n.t, chainID, initialHeight, rpctest.NewSigner(90), rpctest.NewValidator(n.key, 10))
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.chain.StartServer(nil))
	n.waitForStatus(fmt.Sprint("relaunched at height ", initialHeight))
	require.NoError(n.t, n.resumeKeys("cluster", "--trust-rpc"))
	n.height = 0
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, initialHeight, 0, blockX))
}

// importMarkAboveChain has a state file from before a reset, so the trust root can only be a block of the new chain.
func importMarkAboveChain(n *mockNetwork) {
	const markHeight = 70
	n.createChain(n.parseKey(n.Run(fmt.Sprintf(`$COMETBFT init --home node > /dev/null
		echo '{"height": "%d", "round": 0, "step": 3}' > state.json
		haltsafe key import validator --home cluster/admin --chain-id $CHAIN_ID --stock --format cometbft \
			--key-file node/config/priv_validator_key.json --state-file state.json`, markHeight))), 0)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.loseLogs()
	assert.ErrorContains(n.t, n.resumeKeys("cluster", "--height 0"), lease.ErrLogsIncomplete.Error())
	n.addBlocks(20)
	n.node.waitForSigner()
	require.Zero(n.t, n.followChain(markHeight-20), "the key has signed these heights for the former chain")
	n.requireClaim()
}

// importAfterLostLogs loses the logs after a resume, and lets a key file sign up to a later halt.
func importAfterLostLogs(n *mockNetwork) {
	n.startSigningWithKeyFile()
	n.loseLogs()
	n.Run(importStateScript)
	n.waitForRefusedResume(lease.ErrLogsIncomplete.Error())

	n.addBlocks(20)
	n.waitForRefusedResume(lease.ErrLogsIncomplete.Error())
	n.Run(fmt.Sprintf(`echo '{"height": "%d", "round": 0, "step": 3}' > state.json; %s`, n.height, importStateScript))
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	require.NotNil(n.t, n.requestPrevote())
}

func resumeSeveralKeys(n *mockNetwork) {
	n.startSigning()
	n.generateKey("idle")
	n.chain.AddBlock(time.Now())
	n.chain.AddBlocks(1)
	n.waitForStatus("another signer has used this key")
	n.restartReplicas("cluster", "true")
	require.ErrorContains(n.t, n.resumeKeys("cluster"), "--key idle --key validator")
	require.NoError(n.t, n.resumeKeys("cluster", "--key validator"))
	n.Run(`grep '"pending": true' cluster/admin/config/registry.json`)
}

// requireRefusedResume has a second node whose RPC results pass through edit, until the first resume has failed.
// That node then shows a prevote that the logs lack, as after a silent rollback.
func (n *mockNetwork) requireRefusedResume(flag, expectedError string, edit func(result string) string) {
	n.startSigning()
	n.restartCluster("true")
	var isRepaired atomic.Bool
	n.attachProbe("cluster", "b", flag+" "+n.chain.StartServer(func(result string) string {
		if isRepaired.Load() {
			return result
		}
		return edit(result)
	}))
	require.ErrorContains(n.t, n.resumeKeys("cluster", "--height", n.height), expectedError)
	n.chain.SetPrevotes(n.key)
	isRepaired.Store(true)
	n.waitForRefusedResume(lease.ErrLogsIncomplete.Error())
	n.node.waitForSigner()
	require.Nil(n.t, n.requestPrevote(), "a node has this prevote")
}

// waitForRefusedResume repeats the command, which must never succeed, until it fails with expectedError.
func (n *mockNetwork) waitForRefusedResume(expectedError string) {
	n.t.Helper()
	shell.WaitUntil(n.t, "the resume fails with: "+expectedError, func() bool {
		err := n.resumeKeys("cluster", "--height", n.height)
		require.Error(n.t, err)
		return strings.Contains(err.Error(), expectedError)
	})
}

func resumeBesideFailingReference(n *mockNetwork) {
	n.requireRefusedResume("--reference-rpc", "must show its votes", func(result string) string {
		return strings.Replace(result, `"round_state":`, "Too Many Requests", 1)
	})
}

func resumeDuringReplay(n *mockNetwork) {
	var round atomic.Int32
	n.requireRefusedResume("--rpc", "has only just reached", func(result string) string {
		return strings.Replace(result, `"5/0/`, fmt.Sprintf(`"5/%d/`, round.Add(1)), 1)
	})
}

func resumeBesideRolledBackNode(n *mockNetwork) {
	n.requireRefusedResume("--rpc", "it is at block 3",
		strings.NewReplacer(`"5/0/`, `"4/0/`, `"latest_block_height":"4"`, `"latest_block_height":"3"`).Replace)
}

// resumeWithShownLock imports a state file, which has only the last vote, and so not the lock of an earlier round.
func resumeWithShownLock(n *mockNetwork) {
	n.createChain(n.parseKey(n.Run(`$COMETBFT init --home node > /dev/null
		echo '{"height": "5", "round": 1, "step": 3}' > state.json
		haltsafe key import validator --home cluster/admin --chain-id $CHAIN_ID --stock --format cometbft \
			--key-file node/config/priv_validator_key.json --state-file state.json`)), 4)
	n.chain.AddPrecommit(n.key, 0, blockX)
	n.chain.AddPrecommit(n.key, 1, chain.BlockID{})
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	for _, block := range []chain.BlockID{blockY, {}} {
		require.ErrorContains(n.t, n.node.SignVote(chainID, newVote(cmtproto.PrevoteType, 5, 2, block)), "another block")
	}
	n.waitForStatus("whose ID its logs have lost")
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 2, blockX))

	// The logs now have the lock, so the next resume needs no RPC for it.
	n.attachValidator("cluster", "a", n.node.address,
		"--rpc "+n.chain.StartServer(strings.NewReplacer(`"precommits"`, `"omitted"`).Replace))
	n.restartCluster("true")
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	require.ErrorContains(n.t, n.node.SignVote(chainID, newVote(cmtproto.PrevoteType, 5, 3, blockY)), "another block")
	require.Nil(n.t, n.node.requestVote(cmtproto.PrecommitType, 5, 0, blockX))
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 3, blockY), "a locked node is exempt")
}

func resumeWithLoggedAndShownLock(n *mockNetwork) {
	n.lockBlock()
	n.chain.AddPrecommit(n.key, 0, blockX)
	n.restartCluster("true")
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	n.node.requireLockedPrevote(1, blockY)
}

func resumeWithinBurn(n *mockNetwork) {
	n.createChain(n.parseKey(n.Run(`$COMETBFT init --home node > /dev/null
		echo '{"metadata": {"interchange_format_version": "1", "chain_id": "stock-1"}, "data": [{
			"public_key": '"$(jq .pub_key.value node/config/priv_validator_key.json)"',
			"signed_messages": [{"height": "4", "round": "0", "step": "precommit"}],
			"burn": {"height": "5", "round": "3", "lock_unknown": true}}]}' > history.json
		haltsafe key import validator --home cluster/admin --chain-id $CHAIN_ID --stock --format haltsafe \
			--key-file node/config/priv_validator_key.json --state-file history.json`)), 4)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.resumeAtHeight("cluster")
	require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 3, chain.BlockID{}), "the round is burned")
	require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 4, chaintest.NewBlockID("X")), "the lock is unknown")
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 4, chain.BlockID{}))
}

func claimWithTwoCopies(n *mockNetwork) {
	n.Run("$COMETBFT init --home node0")
	n.startCluster("next")
	n.createChain(n.importFileKey("cluster"), 20)
	n.importFileKey("next")
	nodes := []*probe{n.attachProbe("cluster", "a", "--rpc "+n.rpcURL), n.attachProbe("next", "a", "--rpc "+n.rpcURL)}
	for hasLease := false; !hasLease; n.height++ {
		require.Less(n.t, n.height, int64(3*maxClaimBlockCount), "no copy has claimed a lease")
		var committed *cmtproto.Vote
		for _, n.node = range nodes {
			hasLease = n.requestPrevote() != nil || hasLease
			if vote := n.node.requestVote(cmtproto.PrecommitType, n.height+1, 0, chain.BlockID{}); vote != nil {
				require.True(n.t, committed == nil || committed.Timestamp.Equal(vote.Timestamp),
					"two precommits at %d", vote.Height)
				committed = vote
			}
		}
		n.chain.AddSignedBlock(committed.GetTimestamp(), committed.GetSignature())
	}
}
