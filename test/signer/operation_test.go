package signer_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func TestRollingRestartKeepsSigningAndMarks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("one")
	for index, replica := range replicaNames {
		height, survivor := int64(index+1), replicaA
		if replica == "a" {
			survivor = replicaB
		}
		c.StopReplicas(replica)
		requireSignature(t, credential, survivor, newPrevote(height, 1))
		screen := c.runAdmin("signer", "status")
		require.Contains(t, screen, "One more failure would stop signing")
		require.Contains(t, screen, "haltsafe signer replace "+replica)
		c.startReplica(replica, c.Join(replica))
		c.waitUntilReady()
		requireRefusal(t, credential, newPrevote(height, 2), "closed|the slot holds")
	}
	require.Contains(t, c.runAdmin("signer", "status"), "survives the loss of any one replica")
}

func TestColdStartWithoutChainStaysFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("one")
	requireSignature(t, credential, replicaA, newPrevote(1, 1))
	c.StopReplicas(replicaNames...)
	c.requireAdminFailure("no replica of cluster", "signer", "status")
	for _, replica := range replicaNames {
		c.startReplica(replica, c.Join(replica))
		c.waitForHTTP(replica, "/healthz", http.StatusOK)
	}
	requireRefusal(t, credential, newPrevote(2, 1), "fenced")
	c.requireAdminFailure("NOT SIGNING", "signer", "status", "--wait", "100ms")
	require.Contains(t, c.waitForHTTP("a", "/readyz", http.StatusServiceUnavailable), "is fenced")
}

func TestAbsentReplicaLearnsChangesFromPeers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	removed := c.generateKey("removed")
	c.StopReplicas("b")
	added, revoked := c.generateKey("added"), c.issueCredential("retired-node", "added")
	c.runAdmin("signer", "credential", "revoke", "retired-node")
	c.requireAdminFailure("repeat with --yes", "key", "remove", "removed")
	c.runAdmin("signer", "backup", "--output", c.Join("removed.backup"))
	c.runAdmin("key", "remove", "removed", "--yes", "--backup", c.Join("removed.backup"))

	// No admin command runs from here on.
	c.startReplica("b", c.Join("b"))
	requireSignature(t, added, replicaB, newPrevote(1, 1))
	requireRefusal(t, revoked, newPrevote(2, 1), "is revoked")
	requireRefusal(t, removed, newPrevote(2, 1), "has no key")
	require.NoFileExists(t, c.Join("b", "keys", removed.PublicKey.Address().String()+".key.age"))
}

func TestRevocationClosesOpenConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	old, renewed := c.generateKey("one"), c.issueCredential("node-one", "one")
	connection, err := client.Dial(t.Context(), platform.NewProduction().Network, old, old.Replicas[replicaA])
	require.NoError(t, err)
	closed := make(chan error, 1)
	go func() { closed <- client.ServeFrames(t.Context(), connection, func(*protocol.ReplicaFrame) {}) }()
	certificate, err := old.ParseCertificate()
	require.NoError(t, err)
	c.runAdmin("signer", "credential", "revoke", certificate.Subject.Serial)
	require.ErrorContains(t, <-closed, "is revoked")
	require.Regexp(t, certificate.Subject.Serial+` +node +node-one +revoked +one`,
		c.runAdmin("signer", "credential", "list"))
	requireSignature(t, renewed, replicaA, newPrevote(1, 1))
}

func TestRotationShutsOutEarlierCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("one")
	c.runAdmin("signer", "backup", "--output", c.Join("admin.zip"))
	for index, name := range append([]string{"admin"}, replicaNames...) {
		c.runAdmin("signer", "credential", "rotate", name)
		requireSignature(t, credential, replicaA, newPrevote(int64(index+1), 1))
		c.waitUntilReady()
	}
	c.run("signer", "restore", c.Join("admin.zip"), "--home", c.Join("old-admin"))
	_, err := c.RunCommand(t.Context(), "signer", "status", "--home", c.Join("old-admin"))
	require.ErrorContains(t, err, "is revoked")
}

func TestRestoredReplicaRejoinsWithCurrentMark(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("one")
	c.run("signer", "backup", "--home", c.Join("a"), "--output", c.Join("a.zip"))
	requireSignature(t, credential, replicaA, newPrevote(1, 1))
	c.StopReplicas("a")
	_, err := c.RunCommand(t.Context(), "signer", "restore", c.Join("a.zip"), "--home", c.Join("a"))
	require.ErrorContains(t, err, "is not empty")
	require.NoError(t, os.RemoveAll(c.Join("a")))
	c.run("signer", "restore", c.Join("a.zip"), "--home", c.Join("a"))
	c.startReplica("a", c.Join("a"))
	c.waitUntilReady()
	c.StopReplicas("b")
	require.Regexp(t, "closed|the slot holds", requestVote(t.Context(), credential, replicaA, newPrevote(1, 2)))
	requireSignature(t, credential, replicaA, newPrevote(2, 1))
}

func TestReplacementJoinsAtNewAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	original := c.generateKey("hub")
	node := startClient(t, original)
	requireSignature(t, original, replicaB, newPrevote(1, 1))
	c.StopReplicas("b")
	c.AssignNewHost("b")
	c.runAdmin("signer", "replace", "b", "--output", c.Join("new-b"), "--address", c.GetAddress("b"))
	c.startReplica("b", c.Join("new-b"))
	c.waitUntilReady()
	require.Eventually(t, func() bool {
		replica := node.GetStatus(original.PublicKey).Replicas[replicaB]
		return replica.Connected && replica.Address == c.GetAddress("b")
	}, waitTimeout, 20*time.Millisecond, "a running node follows the new address")
	c.StopReplicas("a")
	credential := c.issueCredential("node", "hub")
	require.Regexp(t, "closed|the slot holds", requestVote(t.Context(), credential, replicaB, newPrevote(1, 2)))
	requireSignature(t, credential, replicaB, newPrevote(2, 1))
}

// startClient runs a node's signer client until the test ends.
func startClient(t *testing.T, credential client.Credential) *client.Multiplexer {
	nodeHome := t.TempDir()
	require.NoError(t, credential.Install(nodeHome))
	node, _ := runClient(t, nodeHome)
	return node
}

// waitForHTTP returns the body once the replica answers path with expectedStatus.
func (c *cluster) waitForHTTP(replica, path string, expectedStatus int) (body string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		response, err := http.Get("http://" + c.GetMetricsAddress(replica) + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		body = string(content)
		return err == nil && response.StatusCode == expectedStatus
	}, waitTimeout, 20*time.Millisecond)
	return body
}

func TestAlertRulesAndManualMatchExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("hub")
	requireSignature(t, credential, replicaA, newPrevote(42, 1))
	rpcServer := httptest.NewServer(http.NotFoundHandler())
	defer rpcServer.Close()
	c.runAdmin("signer", "attach", "--key", "hub", "--replica", "a", "--privval", "unix://"+c.Join("absent.sock"),
		"--rpc", rpcServer.URL)
	network := platform.NewProduction().Network
	connection, err := client.Dial(t.Context(), network, credential, credential.Replicas[replicaA])
	require.NoError(t, err)
	hello := protocol.NodeFrame{Key: credential.GetKeyID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}
	connection.Send(transport.KindMessage, hello.Encode())
	answered := make(chan struct{})
	closeAnswered := sync.OnceFunc(func() { close(answered) })
	go func() {
		defer closeAnswered()
		_ = client.ServeFrames(t.Context(), connection, func(*protocol.ReplicaFrame) { closeAnswered() })
	}()
	<-answered
	c.waitForHTTP("a", "/readyz", http.StatusOK)
	metrics := c.waitForHTTP("a", "/metrics", http.StatusOK)
	require.Regexp(t, `haltsafe_signer_key_mark_height\{.*key="hub"\} 42\n`, metrics)

	namePattern := regexp.MustCompile(`[^:](haltsafe_signer_[a-z_]+)`)
	for _, path := range []string{"../../deploy/prometheus/signer-alerts.yml", "../../docs/operating/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range namePattern.FindAllStringSubmatch(string(content), -1) {
			require.Regexp(t, "(?m)^"+match[1]+"(_count)?[ {]", metrics)
		}
	}
	require.NotRegexp(t, `(?m)^# HELP \w+ ?$`, metrics, "the manual relies on each metric's help text")
}
