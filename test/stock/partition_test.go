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

func TestLoserOfSplitPrecommitKeepsTheLock(t *testing.T) {
	t.Parallel()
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
	primary, standby := n.attachProbe("cluster", "a", ""), n.attachProbe("cluster", "b", "")

	// From now on, all of b's connections pass through its own proxy.
	require.NoError(t, listeners[0].Close())
	require.NoError(t, listeners[2].Close())
	n.killReplicas("b")
	startReplica(1)
	standby.waitForSigner()
	for _, node := range []*probe{standby, primary} {
		require.NotNil(t, node.requestVote(cmtproto.PrevoteType, 5, 0, blockX))
	}
	// The standby is active, so b accepts its vote while the primary waits to take over.
	mutexes[1].Lock()
	rivals := make(chan *cmtproto.Vote, 1)
	go func() { rivals <- standby.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{}) }()
	precommit := primary.requestVote(cmtproto.PrecommitType, 5, 0, blockX)
	mutexes[1].Unlock()
	require.NotNil(t, precommit)
	require.Nil(t, <-rivals)
	standby.waitForSigner()
	require.Nil(t, standby.requestVote(cmtproto.PrecommitType, 5, 0, chain.BlockID{}))
	standby.requireLockedPrevote(1, blockY)
	require.Equal(t, precommit.Signature, standby.requestVote(cmtproto.PrecommitType, 5, 0, blockX).GetSignature())
}
