//go:build integration

package stock

import (
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/test/shell"
)

var leaseTests = map[string]func(*mockNetwork){
	"LeaseEndsAfterTenHeights":           expireLease,
	"RestartNeedsAbsenceAndClaim":        claimAfterRestart,
	"LastHolderReadsMissedCommits":       claimAsIncumbent,
	"SkippedCommitsEndIncumbency":        claimAfterLongAbsence,
	"AbsenceBeforeJoiningDoesNotCount":   claimAfterJoining,
	"AlteredCommitShowsNoAbsence":        hidePrecommits,
	"NoElectionVoteBeforeNodeTime":       requestLateElectionVotes,
	"NoElectionVoteAfterStall":           requestElectionVotesAfterStalls,
	"StopSurvivesRestart":                restartStoppedKey,
	"LostClusterStopsWhenItReturns":      func(n *mockNetwork) { returnAfterRecovery(n, 1) },
	"LostClusterStopsAfterLongAbsence":   func(n *mockNetwork) { returnAfterRecovery(n, 200) },
	"ReferenceGrantsNoLease":             haltBesideReference,
	"LaunchOnLostLogsIsRefused":          launchOnLostLogs,
	"ResumeOnLostLogsIsRefused":          resumeOnLostLogs,
	"UpgradeEndsOnlyStalePendingFloor":   upgradeWithPendingFloor,
	"StandbyDoesNotPrevoteAgainstLock":   prevoteAgainstLock,
	"RestartedNodeIsBoundByLock":         prevoteAfterNodeRestart,
	"ClosedPeerPortKeepsLockedSlotOpen":  reconnectWithoutPeerPort,
	"ResumeKeepsLockedSlotOpen":          resumeWithoutPeerPort,
	"MigrationKeepsLockedSlotOpen":       migrateWithoutPeerPort,
	"LaterPolkaEndsLockAfterMigration":   prevoteAfterLaterPolka,
	"KeyWithoutRPCRefusesDistantHeights": requestDistantHeight,
}

func expireLease(n *mockNetwork) {
	n.startSigning()
	n.addBlocks(9)
	require.NotNil(n.t, n.requestPrevote())
	n.addBlocks(1)
	require.Nil(n.t, n.requestPrevote())
}

// requireNonceClaim follows the chain until the key has a lease, which must begin three heights after a claim at an odd
// height. The last precommit before that claim must be 12 heights below it. That is at lastHeight so far.
func (n *mockNetwork) requireNonceClaim(lastHeight int64) {
	for endHeight, hasClaimed := n.height+maxClaimBlockCount, false; !hasClaimed; n.height++ {
		require.Less(n.t, n.height, endHeight, "the key has claimed no lease")
		require.Nil(n.t, n.requestPrevote())
		vote := n.node.requestVote(cmtproto.PrecommitType, n.height+1, 0, chain.BlockID{})
		if vote != nil {
			require.Nil(n.t, n.node.requestVote(cmtproto.PrecommitType, vote.Height, 1, blockX), "a height has one kind")
			if hasClaimed = !isElectionVote(vote.Timestamp); hasClaimed {
				require.True(n.t, isNonceClaim(vote.Timestamp), "timestamp=%v", vote.Timestamp)
				require.True(n.t, vote.Height%2 == 1 && vote.Height == lastHeight+12, "%d after %d", vote.Height, lastHeight)
			}
			lastHeight = vote.Height
		}
		n.chain.AddSignedBlock(vote.GetTimestamp(), vote.GetSignature())
	}
	for range 2 {
		n.addBlocks(1)
		require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, n.height, 0, chain.BlockID{}))
	}
	require.NotNil(n.t, n.requestPrevote())
}

func (n *mockNetwork) restartCluster(script string) {
	n.restartReplicas("cluster", script)
	n.node.waitForSigner()
}

// requireNoPrecommit asks for both kinds, with timestamps that are clockOffset ahead, at each of blockCount heights.
func (n *mockNetwork) requireNoPrecommit(blockCount int, clockOffset time.Duration) {
	n.t.Helper()
	for range blockCount {
		for _, block := range []chain.BlockID{{}, blockX} {
			vote := newVote(cmtproto.PrecommitType, n.height+1, 0, block)
			vote.Timestamp = vote.Timestamp.Add(clockOffset)
			require.Error(n.t, n.node.SignVote(chainID, vote), "height %d", vote.Height)
		}
		n.addBlocks(1)
	}
}

func claimAfterRestart(n *mockNetwork) {
	n.startSigning()
	require.Equal(n.t, 1, n.followChain(1))
	lastHeight := n.height
	n.restartCluster("true")
	n.requireNoPrecommit(11, 0)
	n.requireNonceClaim(lastHeight)
}

// claimAfterLongAbsence has the replica miss more blocks than it reads in one poll.
func claimAfterLongAbsence(n *mockNetwork) {
	n.startSigning()
	lastHeight := n.height
	n.addBlocks(140)
	n.requireNonceClaim(lastHeight)
}

// claimAsIncumbent has a node that precommits only nil, and so waits up to 12 heights for its first election vote.
func claimAsIncumbent(n *mockNetwork) {
	n.startSigning()
	n.addBlocks(100)
	for endHeight := n.height + 25; n.requestPrevote() == nil; n.height++ {
		require.Less(n.t, n.height, endHeight, "the key has claimed no lease")
		vote := n.node.requestVote(cmtproto.PrecommitType, n.height+1, 0, chain.BlockID{})
		require.False(n.t, isNonceClaim(vote.GetTimestamp()))
		n.chain.AddBlock(vote.GetTimestamp())
	}
}

// importBesideChain imports a key, and creates a chain with blockCount blocks that lack it.
func (n *mockNetwork) importBesideChain(blockCount int) {
	n.Run("$COMETBFT init --home node0")
	n.createChain(n.importFileKey("cluster"), blockCount)
}

func claimAfterJoining(n *mockNetwork) {
	n.importBesideChain(0)
	other := rpctest.NewSigner(90)
	n.chain = rpctest.NewChain(n.t, chainID, 1, other)
	n.addBlocks(25)
	n.chain.SetValidators(other, rpctest.NewValidator(n.key, 10))
	n.addBlocks(1)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.chain.StartServer(nil))
	n.requireNoPrecommit(11, 0)
	require.Positive(n.t, n.followChain(20))
}

func hidePrecommits(n *mockNetwork) {
	n.importBesideChain(0)
	for ; n.height < 21; n.height++ {
		n.chain.AddBlock(time.Now())
	}
	precommitPattern := regexp.MustCompile(`\{"block_id_flag":3[^}]*`)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.chain.StartServer(func(result string) string {
		return precommitPattern.ReplaceAllString(result, `{"block_id_flag":1,"timestamp":"0001-01-01T00:00:00Z"`)
	}))
	n.waitForStatus("is not the one that block")
	require.Nil(n.t, n.node.requestVote(cmtproto.PrecommitType, 22, 0, blockX))
}

func requestLateElectionVotes(n *mockNetwork) {
	n.importBesideChain(20)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.requireNoPrecommit(10, time.Hour)
	require.Positive(n.t, n.followChain(20))
}

func requestElectionVotesAfterStalls(n *mockNetwork) {
	n.importBesideChain(20)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.waitForInspections("--rpc", 1)
	n.requireNoPrecommit(2, 0)
	require.Positive(n.t, n.followChain(20))
}

// waitForInspections attaches the node with a new RPC as flag, and waits until that has been asked count times for the
// votes of a halt.
func (n *mockNetwork) waitForInspections(flag string, count int32) {
	var inspectionCount atomic.Int32
	n.attachValidator("cluster", "a", n.node.address, flag+" "+n.chain.StartServer(func(result string) string {
		if strings.Contains(result, "round_state") {
			inspectionCount.Add(1)
		}
		return result
	}))
	shell.WaitUntil(n.t, "the replica has inspected the halt", func() bool { return inspectionCount.Load() >= count })
	n.node.waitForSigner()
}

func restartStoppedKey(n *mockNetwork) {
	n.startSigning()
	n.chain.AddBlock(time.Now())
	n.height++
	n.addBlocks(1)
	n.waitForStatus("another signer has used this key")
	require.Nil(n.t, n.requestPrevote(), "the stop ends the lease")
	n.addBlocks(30)
	n.chain.PruneBelow(20)
	n.restartCluster("true")
	n.requireNoPrecommit(10, 0)
	require.ErrorContains(n.t, n.resumeKeys("cluster", "--height", n.height), "stop that signer")
}

// signElsewhere stops the cluster for blocks with the key's precommit at timestamp, and absentCount without.
func (n *mockNetwork) signElsewhere(timestamp time.Time, absentCount int) {
	n.killReplicas(replicaNames...)
	for range 30 {
		n.chain.AddBlock(timestamp)
		n.height++
	}
	n.addBlocks(absentCount)
	n.startReplicas(replicaNames...)
	n.node.waitForSigner()
}

func returnAfterRecovery(n *mockNetwork, absentCount int) {
	n.startSigning()
	n.signElsewhere(time.Now(), absentCount)
	n.waitForStatus("another signer has used this key")
	n.requireNoPrecommit(20, 0)
}

// haltBesideReference restarts the cluster with intact logs, as a clone of it would start beside the original.
// Release 0.4.0 granted a lease after two inspections.
func haltBesideReference(n *mockNetwork) {
	n.startSigning()
	n.restartCluster("true")
	n.waitForInspections("--reference-rpc", 4)
	require.Nil(n.t, n.requestPrevote())
	n.resumeAtHeight("cluster")
	n.node.waitForSignature(cmtproto.PrevoteType, 0, chain.BlockID{})
}

// launchOnLostLogs loses a prevote of the first height, which no RPC shows.
func launchOnLostLogs(n *mockNetwork) {
	n.createChain(n.generateKey("validator"), 0)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.waitForRegistry(`"height": 12`)
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, 1, 0, blockX))
	n.loseLogs()
	n.waitForRefusedResume("no majority of the logs is complete")
	n.node.waitForSigner()
	require.Nil(n.t, n.requestPrevote(), "the slot has a second signature")
}

// resumeOnLostLogs loses a prevote that no RPC shows.
func resumeOnLostLogs(n *mockNetwork) {
	n.startSigning()
	n.node.waitForSignature(cmtproto.PrevoteType, 0, blockX)
	n.loseLogs()
	n.killReplicas("b")
	n.waitForRefusedResume("absent replica")
	n.startReplicas("b")
	n.waitForRefusedResume("no majority of the logs is complete")
	n.waitForStatus("A halt after lost logs")
	text, _ := n.getStatus()
	require.NotContains(n.t, text, "--height")
	n.node.waitForSigner()
	require.Nil(n.t, n.requestPrevote(), "the slot has a second signature")
	n.requireClaim()
}

func upgradeWithPendingFloor(n *mockNetwork) {
	n.startSigning()
	editRegistries := func(filter string) {
		n.restartCluster(`rm -f cluster/$r/config/relayed.json; for f in cluster/{$r,admin}/config/registry.json; do ` +
			`jq '` + filter + `' $f > edited; cat edited > $f; done`)
	}
	editRegistries(`.claim_floors[] = {pending: true}`)
	n.waitForStatus("may still hold one without an end")
	n.requireNoPrecommit(20, 0)
	editRegistries(`.version = 2`)
	n.waitForRegistry(`"height": 16`)
	n.requireClaim()
}

func (n *mockNetwork) lockBlock() {
	n.startSigning()
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrecommitType, 5, 0, blockX))
}

// requireLockedPrevote asks for a prevote for block, and expects the slot to get the locked one.
func (p *probe) requireLockedPrevote(round int32, block chain.BlockID) {
	p.network.t.Helper()
	p.waitForRefusal(cmtproto.PrevoteType, round, block)
	p.waitForSignature(cmtproto.PrevoteType, round, blockX)
}

func prevoteAgainstLock(n *mockNetwork) {
	n.lockBlock()
	standby := n.attachProbe("cluster", "b", "")
	standby.requireLockedPrevote(1, blockY)
	standby.requireLockedPrevote(2, chain.BlockID{})

	n.killReplicas("a")
	n.startReplicas("a")
	n.node.waitForSigner()
	n.node.requireExemptionAfterReplay(3)
}

// requireExemptionAfterReplay expects a node on a new connection to be bound by the lock, until it repeats its request.
func (p *probe) requireExemptionAfterReplay(round int32) {
	p.network.t.Helper()
	p.requireLockedPrevote(round, blockY)
	p.requestVote(cmtproto.PrecommitType, 5, 0, blockX) // counts even if the slot is closed
	require.NotNil(p.network.t, p.requestVote(cmtproto.PrevoteType, 5, round+1, blockY))
}

func prevoteAfterNodeRestart(n *mockNetwork) {
	n.startSigning()
	// The first RPC server stands for the node's peer port.
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.startRPCWithPeerPort(strings.TrimPrefix(n.rpcURL, "http://")))
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrecommitType, 5, 0, blockX))
	n.node.restartListener()
	require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 1, blockY), "the key has prevoted against its lock")
	shell.WaitUntil(n.t, "the status explains the halt", func() bool {
		text, _ := n.getStatus()
		// The mock takes no vote as a peer, so the node learns of the substitute by asking again.
		require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 1, blockY))
		return strings.Contains(text, "the key prevotes its locked block")
	})
	// In a halt, the replica repeats the first connection's precommit. That must not exempt the second.
	n.waitForRelayedPrecommit()
	n.node.requireExemptionAfterReplay(2)
}

func (n *mockNetwork) startRPCWithPeerPort(peerAddress string) (url string) {
	return n.chain.StartServer(strings.NewReplacer(`"network"`, `"listen_addr":"`+peerAddress+`","network"`).Replace)
}

// waitForRelayedPrecommit attaches a node that asks for nothing, so that only a relay dials its peer port.
func (n *mockNetwork) waitForRelayedPrecommit() {
	peerPort, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	defer peerPort.Close()
	var isDialed atomic.Bool
	go func() {
		if socket, err := peerPort.Accept(); err == nil {
			isDialed.Store(true)
			_ = socket.Close()
		}
	}()
	n.attachValidator("cluster", "b", n.startProbe().address, "--rpc "+n.startRPCWithPeerPort(peerPort.Addr().String()))
	shell.WaitUntil(n.t, "the replica has relayed the precommit", isDialed.Load)
}

func reconnectWithoutPeerPort(n *mockNetwork) {
	n.lockBlock()
	n.node.restartListener()
	n.requireOpenSlotAfterRefusal("cluster")
}

func resumeWithoutPeerPort(n *mockNetwork) {
	n.lockBlock()
	n.restartCluster("true")
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	n.requireOpenSlotAfterRefusal("cluster")
}

func migrateWithoutPeerPort(n *mockNetwork) {
	n.lockBlock()
	n.startCluster("next")
	n.migrateKey()
	n.requireOpenSlotAfterRefusal("next")
}

// requireOpenSlotAfterRefusal expects the locked node, which has no peer port, to get its nil prevote after a restart.
func (n *mockNetwork) requireOpenSlotAfterRefusal(directory string) {
	shell.WaitUntil(n.t, "the status asks for a restart", func() bool {
		n.node.waitForRefusal(cmtproto.PrevoteType, 1, chain.BlockID{})
		status, _ := n.Try("haltsafe signer status --home " + directory + "/admin") // fails unless it is ready
		return strings.Contains(status, "Restart the node")
	})
	n.node.restartListener()
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrecommitType, 5, 0, blockX))
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrevoteType, 5, 1, chain.BlockID{}))
}

func prevoteAfterLaterPolka(n *mockNetwork) {
	n.lockBlock()
	n.chain.SetPolka(1, blockX)
	n.waitForInspections("--rpc", 2)
	n.attachProbe("cluster", "a", "").requireLockedPrevote(2, blockY)
	n.startCluster("next")
	n.migrateKey()
	n.node.requireLockedPrevote(3, blockY)
	n.chain.SetPolka(3, blockY)
	round := int32(3)
	shell.WaitUntil(n.t, "the key prevotes the polka's block", func() bool {
		round++
		return n.node.requestVote(cmtproto.PrevoteType, 5, round, blockY) != nil
	})
}

func requestDistantHeight(n *mockNetwork) {
	n.generateKey("validator")
	n.node = n.attachProbe("cluster", "a", "")
	require.NotNil(n.t, n.requestPrevote())
	require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 20_000, 0, blockX))
	n.restartCluster("true")
	require.Nil(n.t, n.node.requestVote(cmtproto.PrevoteType, 2, 0, blockX), "the first lease ends with its processes")
}
