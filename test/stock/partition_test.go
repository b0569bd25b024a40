//go:build integration

package stock

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// pausableWriter blocks while its mutex is locked.
type pausableWriter struct {
	io.Writer
	mutex *sync.RWMutex
}

func (w pausableWriter) Write(data []byte) (int, error) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.Writer.Write(data)
}

func forwardConnections(listener net.Listener, address string, mutex, inboundMutex *sync.RWMutex) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		server, err := net.Dial("tcp", address)
		if err != nil {
			_ = client.Close()
			continue
		}
		for source, destination := range map[net.Conn]net.Conn{client: server, server: client} {
			go func() {
				writer := pausableWriter{destination, mutex}
				if destination == server {
					writer.Writer = pausableWriter{server, inboundMutex}
				}
				_, _ = io.Copy(writer, source)
				_ = destination.Close()
			}()
		}
	}
}

// proxiedNetwork has a proxy in front of each replica.
type proxiedNetwork struct {
	*mockNetwork
	listeners [3]net.Listener
	// mutexes pause both directions of a proxy, and inboundMutexes only that to its replica.
	mutexes, inboundMutexes [3]sync.RWMutex
}

func (n *proxiedNetwork) getAddress(port int) string { return fmt.Sprint(n.GetHost(0), ":", port) }

func (n *proxiedNetwork) startProxy(index int) {
	listener, err := net.Listen("tcp", n.getAddress(26680+index))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	go forwardConnections(listener, n.getAddress(26600+index), &n.mutexes[index], &n.inboundMutexes[index])
	n.listeners[index] = listener
}

func (n *proxiedNetwork) startProxiedReplica(index int) {
	home := "cluster/" + replicaNames[index]
	n.killReplica[home] = n.Start("proxied", "haltsafe signer start --home "+home+" --listen "+n.getAddress(26600+index))
}

func newProxiedNetwork(t *testing.T) *proxiedNetwork {
	return startProxiedNetwork(newStoppedNetwork(t))
}

func newStoppedNetwork(t *testing.T) *network {
	n := newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)
	n.killReplicas(replicaNames...)
	return n
}

func startProxiedReplicas(stopped *network) *proxiedNetwork {
	n := &proxiedNetwork{mockNetwork: &mockNetwork{network: stopped}}
	for index := range n.listeners {
		n.startProxy(index)
		n.startProxiedReplica(index)
	}
	n.waitForReplicas("cluster")
	return n
}

func startProxiedNetwork(stopped *network) *proxiedNetwork {
	n := startProxiedReplicas(stopped)
	n.generateKey("validator")
	return n
}

// routeThroughOwnProxy restarts the replica at index, all of whose connections then pass through its own proxy. It
// returns once each of nodes has the prevote of round 0.
func (n *proxiedNetwork) routeThroughOwnProxy(index int, nodes ...*probe) {
	for offset := range 2 {
		require.NoError(n.t, n.listeners[(index+1+offset)%3].Close())
	}
	n.killReplicas(replicaNames[index])
	n.startProxiedReplica(index)
	for _, node := range nodes {
		// A replica refuses a second timestamp until it has reconnected to the restarted one, which signed the first.
		shell.WaitUntil(n.t, "the node has the prevote", func() bool {
			return node.requestVote(cmtproto.PrevoteType, 5, 0, blockX) != nil
		})
	}
}

// recordVote starts request, and returns once the log of the replica at index has changed.
func (n *proxiedNetwork) recordVote(index int, request func() *cmtproto.Vote) <-chan *cmtproto.Vote {
	script := "cksum cluster/" + replicaNames[index] + "/data/log.[01]"
	checksums, votes := n.Run(script), make(chan *cmtproto.Vote, 1)
	go func() { votes <- request() }()
	shell.WaitUntil(n.t, "the replica has recorded the vote", func() bool { return n.Run(script) != checksums })
	return votes
}

func (n *proxiedNetwork) recordPrecommit(index int, node *probe, block chain.BlockID) <-chan *cmtproto.Vote {
	return n.recordVote(index, func() *cmtproto.Vote { return node.requestVote(cmtproto.PrecommitType, 5, 0, block) })
}

// missPrecommit disconnects the key holder at loserIndex, which accepts the vote of requestRival while its peers sign
// a precommit. It returns that key holder's node, and the precommit.
func (n *proxiedNetwork) missPrecommit(
	loserIndex int, requestRival func(*probe) *cmtproto.Vote,
) (*probe, *cmtproto.Vote) {
	primary := n.attachProbe("cluster", replicaNames[1-loserIndex], "")
	standby := n.attachProbe("cluster", replicaNames[loserIndex], "")
	n.routeThroughOwnProxy(loserIndex, standby, primary)
	n.mutexes[loserIndex].Lock()
	rivals := n.recordVote(loserIndex, func() *cmtproto.Vote { return requestRival(standby) })
	precommit := primary.waitForSignature(cmtproto.PrecommitType, 0, blockX)
	n.mutexes[loserIndex].Unlock()
	require.Nil(n.t, <-rivals)
	standby.waitForSigner()
	require.Nil(n.t, requestRival(standby))
	return standby, precommit
}

// splitPrecommit returns the node of the key holder at loserIndex, and the precommit that has won against its own.
func splitPrecommit(t *testing.T, loserIndex int) (*probe, *cmtproto.Vote) {
	return newProxiedNetwork(t).missPrecommit(loserIndex, func(node *probe) *cmtproto.Vote {
		return node.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{})
	})
}

func requestRivalPrevote(node *probe) *cmtproto.Vote {
	return node.requestVote(cmtproto.PrevoteType, 5, 1, blockY)
}

func TestMigrationCarriesNoRefusedPrevote(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	n.startCluster("next")
	n.requireFailure(migrateScript, "is unsigned and conflicts with its lock")
	for _, flag := range []string{"", " --abandon-lock 4"} {
		n.requireFailure(exportScript+"cluster/admin"+flag, "add --abandon-lock 5")
		n.Run("test ! -e key.json; test ! -e state.json")
	}
	require.Contains(t, n.Run(exportScript+"cluster/admin --abandon-lock 5; cat state.json"), "signature")
}

func TestAbandonedLockYieldsToCommittedBlock(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	standby, _ := n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	n.requireFailure(exportScript+"cluster/admin", "add --abandon-lock 5")
	n.createChain(n.getClusterStatus("cluster").Keys[0].PublicKey, 5)
	n.attachValidator("cluster", "b", standby.address, "--rpc "+n.rpcURL)
	n.Run(exportScript + "cluster/admin --abandon-lock 5")
	require.NotContains(t, n.Run("cat state.json"), "signature")
}

func TestRepeatedExportChecksLockAgain(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	standby, _ := n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	const script = "rm -f key.json state.json; " + exportScript + "cluster/admin"
	require.Contains(t, n.Run(script+" --abandon-lock 5; cat state.json"), "signature")
	n.requireFailure(script, "add --abandon-lock 5")

	n.createChain(n.getClusterStatus("cluster").Keys[0].PublicKey, 5)
	failingURL := n.chain.StartServer(func(string) string { return "invalid" })
	n.attachValidator("cluster", "b", standby.address, "--rpc "+failingURL)
	n.requireFailure(script+" --abandon-lock 5", "no RPC shows whether height 5 has a block")
	n.attachValidator("cluster", "b", standby.address, "--rpc "+n.rpcURL)
	for _, flag := range []string{"", " --abandon-lock 5"} {
		require.NotContains(t, n.Run(script+flag+"; cat state.json"), "signature")
	}
}

func TestPeerProofCompletesNoRefusedPrevote(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	standby, _ := n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	n.killReplicas("w")
	n.startProxiedReplica(2)
	shell.WaitUntil(t, "the status explains the refusal", func() bool {
		require.Nil(t, requestRivalPrevote(standby), "the key has prevoted against its lock")
		status, _ := n.Try("haltsafe signer status --home cluster/admin") // fails unless it is ready
		return strings.Contains(status, "a polka that justifies")
	})
	n.waitForPeerProof(2)
	for range 10 {
		require.Nil(t, requestRivalPrevote(standby), "the key has prevoted against its lock")
		time.Sleep(100 * time.Millisecond) // the interval between two forwards of a vote
	}
	standby.waitForSigner()
	standby.requireLockedPrevote(2, blockY)
}

// TestQueryAnswerCompletesNoRefusedPrevote pauses the links until b takes its peers for dead, and queries the slot.
func TestQueryAnswerCompletesNoRefusedPrevote(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	standby, _ := n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	n.restartWithPeerProof(2)
	for _, setMutex := range []func(*sync.RWMutex){(*sync.RWMutex).Lock, (*sync.RWMutex).Unlock} {
		for index := range n.mutexes {
			setMutex(&n.mutexes[index])
		}
		// A pause of 2 s would need new peer proofs.
		for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
			require.Nil(t, requestRivalPrevote(standby), "the key has prevoted against its lock")
		}
	}
}

func (n *proxiedNetwork) restartWithPeerProof(index int) {
	n.killReplicas(replicaNames[index])
	n.startProxiedReplica(index)
	n.waitForPeerProof(index)
}

func (n *proxiedNetwork) waitForPeerProof(index int) {
	shell.WaitUntil(n.t, "replica "+replicaNames[index]+" has a peer proof", func() bool {
		status := n.getClusterStatus("cluster")
		_, isFenced := status.Keys[0].Fences[replicaNames[index]]
		return status.Replicas[index].Reachable && !isFenced
	})
}

func TestFirstKeyHolderRepeatsWinnerOfSplit(t *testing.T) {
	t.Parallel()
	standby, precommit := splitPrecommit(t, 0)
	require.Equal(t, precommit.Signature, standby.waitForSignature(cmtproto.PrecommitType, 0, blockX).Signature)
}

func TestLoserOfSplitPrecommitKeepsTheLock(t *testing.T) {
	t.Parallel()
	standby, precommit := splitPrecommit(t, 1)
	standby.requireLockedPrevote(1, blockY)
	require.Equal(t, precommit.Signature, standby.waitForSignature(cmtproto.PrecommitType, 0, blockX).Signature)
}

func TestResumeKeepsLockOfPeers(t *testing.T) {
	t.Parallel()
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.startSigning()
	standby := n.attachProbe("cluster", "b", "--rpc "+n.rpcURL)
	n.killReplicas("b")
	require.NotNil(t, n.node.requestVote(cmtproto.PrecommitType, 5, 0, blockX))
	// These votes displace the precommit from those that a resume passes on.
	for round := range int32(lease.RecentVoteCount) {
		require.NotNil(t, n.node.requestVote(cmtproto.PrevoteType, 5, round+1, blockX))
	}
	n.killReplicas("a", "w")
	// With the witness, b could get the lock from a peer proof.
	n.startReplicas("a", "b")
	n.resumeAtHeight("cluster")
	standby.waitForSigner()
	standby.requireLockedPrevote(lease.RecentVoteCount+1, blockY)
}

func TestMigrationCarriesNoRefusedPrevoteBeforeLaterLock(t *testing.T) {
	t.Parallel()
	n := newProxiedNetwork(t)
	standby, _ := n.missPrecommit(1, requestRivalPrevote)
	n.startProxy(0)
	n.startProxy(2)
	standby.waitForSigner()
	require.NotNil(t, standby.requestVote(cmtproto.PrecommitType, 5, 2, blockX))
	n.startCluster("next")
	n.Run(migrateScript)
	standby.waitForSigner()
	require.Nil(t, requestRivalPrevote(standby), "the key has prevoted against its lock")
	standby.waitForSigner()
	require.NotNil(t, standby.requestVote(cmtproto.PrecommitType, 5, 2, blockX))
}
