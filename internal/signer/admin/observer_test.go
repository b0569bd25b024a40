package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func (c *testCluster) createObserver(name string) *Admin {
	require.NoError(c.t, c.admin.CreateObserverHome(c.t.Context(), name, c.join(name)))
	options := c.getOptions(adminHost)
	options.IsReadOnly = true
	observer, err := Open(c.join(name), options)
	require.NoError(c.t, err)
	return observer
}

func TestObserverWithUnwritableHomeSeesLaterKeys(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	observer, other := c.createObserver("on-call"), c.createObserver("other")
	c.generateKey("later")
	c.failDisk("on-call")
	require.Len(t, observer.GetStatus(t.Context()).Keys, 2)
	_, err := other.SearchJournal(t.Context(), journal.Query{Key: "later", Limit: 1})
	require.NoError(t, err)
}

func TestObserverStoresAddressOfReplacedReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	running := c.createObserver("running")
	c.createObserver("idle")
	c.stopReplicas("w")
	spec := ReplicaSpec{Name: "w", Address: c.allocateAddress("w")}
	require.NoError(t, c.admin.ReplaceReplica(t.Context(), spec, c.join("new-w")))

	running.GetStatus(t.Context())
	c.createObserver("idle")
	for _, name := range []string{"running", "idle"} {
		require.Equal(t, spec.Address, c.readRegistry(name).Cluster.Members[2].Address, name)
	}
}

func TestObserverReadsNoRPCPassword(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	const password = "test-password"
	require.NoError(t, c.admin.Attach(t.Context(), AttachmentSpec{
		Key: "key", Replica: "a", Address: "tcp://" + c.allocateAddress(""),
		RPCAddress:          "user:" + password + "@" + c.allocateAddress(""),
		ReferenceRPCAddress: "https://" + password + "@" + c.allocateAddress("") + "/" + password + "?key=" + password,
	}))
	c.waitUntil("the status names an RPC", func() bool {
		replica := c.admin.GetStatus(t.Context()).Replicas[0]
		return replica.Reachable && len(replica.Attachments) > 0 && replica.Attachments[0].Problem != ""
	})
	observer := c.createObserver("on-call")
	for index := range testReplicaNames {
		request := control.Request{Update: &home.Update{Registry: observer.GetRegistry()}, Status: true}
		response, err := observer.callReplica(t.Context(), index, request)
		require.NoError(t, err)
		require.NotContains(t, string(protocol.EncodeJSON(response)), password)
		require.Nil(t, response.Update.Signed)
	}
	observer.GetStatus(t.Context())
	stored, err := os.ReadFile(observer.home.Join(home.RegistryFile))
	require.NoError(t, err)
	require.NotContains(t, string(stored), password)
}

func TestObserverReadsNoRPCPasswordInUnredactedJournalEntry(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	observer := c.createObserver("on-call")
	c.admin.options.Invocation.CommandLine = "signer attach --rpc user:secret@node:1 --reference-rpc=user:secret@other:2"
	require.NoError(t, c.admin.sendCommands(t.Context(), nil, noKeys).joinErrors())
	response, err := observer.callReplica(t.Context(), 0, control.Request{Journal: &journal.Query{Limit: 100}})
	require.NoError(t, err)
	require.Contains(t, string(protocol.EncodeJSON(response)), "signer attach --rpc node:1 --reference-rpc=other:2")
}
