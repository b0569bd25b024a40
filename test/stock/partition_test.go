//go:build integration

package stock

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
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

func forwardConnections(listener net.Listener, address string, mutex *sync.RWMutex) {
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		server, err := net.Dial("tcp", address)
		if err != nil {
			_ = client.Close()
			continue
		}
		for source, destination := range map[net.Conn]net.Conn{client: server, server: client} {
			go func() {
				_, _ = io.Copy(pausableWriter{destination, mutex}, source)
				_ = destination.Close()
			}()
		}
	}
}

// splitPrecommit returns the node of the key holder at loserIndex, and the precommit that has won against its own.
func splitPrecommit(t *testing.T, loserIndex int) (*probe, *cmtproto.Vote) {
	n := &mockNetwork{network: newNetwork(t, testnettest.BuildBinary(t), "v0.38.27", 0)}
	n.killReplicas(replicaNames...)
	var listeners [3]net.Listener
	var mutexes [3]sync.RWMutex
	getAddress := func(port int) string { return fmt.Sprint(n.GetHost(0), ":", port) }
	startReplica := func(index int) {
		home := "cluster/" + replicaNames[index]
		n.killReplica[home] = n.Start("proxied", "haltsafe signer start --home "+home+" --listen "+getAddress(26600+index))
	}
	for index := range listeners {
		listener, err := net.Listen("tcp", getAddress(26680+index))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go forwardConnections(listener, getAddress(26600+index), &mutexes[index])
		listeners[index] = listener
		startReplica(index)
	}
	n.waitForReplicas("cluster")
	n.generateKey("validator")
	primary := n.attachProbe("cluster", replicaNames[1-loserIndex], "")
	standby := n.attachProbe("cluster", replicaNames[loserIndex], "")

	// From now on, all of the loser's connections pass through its own proxy.
	require.NoError(t, listeners[1-loserIndex].Close())
	require.NoError(t, listeners[2].Close())
	n.killReplicas(replicaNames[loserIndex])
	startReplica(loserIndex)
	standby.waitForSigner()
	for _, node := range []*probe{standby, primary} {
		require.NotNil(t, node.requestVote(cmtproto.PrevoteType, 5, 0, blockX))
	}
	// The standby is active, so the loser accepts its vote while the primary waits to take over.
	mutexes[loserIndex].Lock()
	rivals := make(chan *cmtproto.Vote, 1)
	go func() { rivals <- standby.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{}) }()
	precommit := primary.requestVote(cmtproto.PrecommitType, 5, 0, blockX)
	mutexes[loserIndex].Unlock()
	require.NotNil(t, precommit)
	require.Nil(t, <-rivals)
	standby.waitForSigner()
	require.Nil(t, standby.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{}))
	return standby, precommit
}

func TestFirstKeyHolderSignsNoRivalOfItsLoggedVote(t *testing.T) {
	t.Parallel()
	standby, _ := splitPrecommit(t, 0)
	require.Nil(t, standby.requestVote(cmtproto.PrecommitType, 5, 0, blockX), "a resume could choose the logged nil vote")
}

func TestLoserOfSplitPrecommitKeepsTheLock(t *testing.T) {
	t.Parallel()
	standby, precommit := splitPrecommit(t, 1)
	standby.requireLockedPrevote(1, blockY)
	require.Equal(t, precommit.Signature, standby.requestVote(cmtproto.PrecommitType, 5, 0, blockX).GetSignature())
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
