package signer_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
)

func (c *cluster) getTransferFlags() []string {
	return []string{
		"hub", "--format", "cometbft", "--key-file", c.Join("priv_validator_key.json"), "--state-file",
		c.Join("priv_validator_state.json"),
	}
}

func TestExportRetiresKeyAndImportKeepsMark(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, "source"), startCluster(t, "target")
	original := source.generateKey("hub")
	requireSignature(t, original, replicaA, newPrevote(7, 1))
	export := append([]string{"key", "export"}, source.getTransferFlags()...)
	for range 2 {
		require.Contains(t, source.runAdmin(export...), "retired at mark 7/0/prevote")
		requireRefusal(t, original, newPrevote(8, 1), "retired")
	}
	source.requireAdminFailure("was exported to a file", target.GetMigrationArguments()...)

	importKey := append([]string{"key", "import", "--chain-id", chainID, "--stock"}, source.getTransferFlags()...)
	target.runAdmin(importKey...)
	imported := target.issueCredential("node", "hub")
	requireRefusal(t, imported, newPrevote(8, 1), "fenced")
	halted := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9), rpctest.NewValidator(imported.PublicKey, 1))
	halted.AddBlocks(7)
	target.runAdmin("signer", "attach", "--key", "hub", "--replica", "a", "--privval",
		"unix://"+target.Join("absent.sock"), "--rpc", halted.StartServer(nil))
	resume := []string{"signer", "resume", "--chain-id", chainID, "--height"}
	target.requireAdminFailure("shows block 7", append(resume, "6")...)
	target.requireAdminFailure("show block 7", append(resume, "70")...)
	target.runAdmin(append(resume, "7")...)
	requireSignature(t, imported, replicaB, newPrevote(8, 1))
	target.runAdmin(importKey...)
	requireRefusal(t, imported, newPrevote(7, 2), "closed|the slot holds")
	requireRefusal(t, imported, newPrevote(8, 2), "closed|the slot holds")

	// The old state file must not unfence a cluster that has since lost its logs.
	target.StopReplicas(replicaNames...)
	for _, replica := range replicaNames {
		target.run("signer", "backup", "--home", target.Join(replica), "--output", target.Join(replica+".backup"))
		target.run("signer", "restore", target.Join(replica+".backup"), "--home", target.Join("restored", replica))
		target.startReplica(replica, target.Join("restored", replica))
		target.waitForHTTP(replica, "/healthz", http.StatusOK)
	}
	target.runAdmin(importKey...)
	requireRefusal(t, imported, newPrevote(8, 2), "fenced")
}

func TestResumeFollowsNodeThatCommitsSignedHeight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	credential := c.generateKey("hub")
	requireSignature(t, credential, replicaA, newPrevote(7, 1))
	c.StopReplicas(replicaNames...)
	for _, replica := range replicaNames {
		c.startReplica(replica, c.Join(replica))
	}
	halted := rpctest.NewChain(t, chainID, 1, rpctest.NewSigner(9), rpctest.NewValidator(credential.PublicKey, 1))
	halted.AddBlocks(6)
	var inspectionCount atomic.Int32
	address := halted.StartServer(func(result string) string {
		if strings.Contains(result, "round_state") && inspectionCount.Add(1) == 2 {
			halted.AddBlocks(1)
		}
		return result
	})
	c.runAdmin("signer", "attach", "--key", "hub", "--replica", "a", "--privval", "unix://"+c.Join("absent.sock"),
		"--rpc", address)
	c.runAdmin("signer", "resume", "--chain-id", chainID, "--height", "6")
	requireSignature(t, credential, replicaA, newPrevote(8, 1))
}

func TestStockMigrationNeverGivesTwoSigners(t *testing.T) {
	t.Parallel()
	first, second, third := startCluster(t, "first"), startCluster(t, "second"), startCluster(t, "third")
	credentials := map[*cluster]client.Credential{first: first.generateKey("hub")}
	height := int64(0)
	requireOnlySigner := func(expected *cluster) {
		t.Helper()
		height++
		requireSignature(t, credentials[expected], replicaA, newPrevote(height, 1))
		for other, credential := range credentials {
			if other != expected {
				requireRefusal(t, credential, newPrevote(height, 2), "fenced")
			} else if height > 1 {
				requireRefusal(t, credential, newPrevote(height-1, 2), "closed|the slot holds")
			}
		}
	}
	for _, target := range []*cluster{second, third} {
		first.runAdmin(append(target.GetMigrationArguments(), "--prepare")...)
		credentials[target] = target.issueCredential("node", "hub")
		requireOnlySigner(first)
	}
	first.runAdmin(second.GetMigrationArguments()...)
	requireOnlySigner(second)
	first.requireAdminFailure("has moved to cluster", third.GetMigrationArguments()...)
	requireOnlySigner(second)
	second.runAdmin(third.GetMigrationArguments()...)
	first.requireAdminFailure(`has left cluster "second" again`, second.GetMigrationArguments()...)
	requireOnlySigner(third)
	third.runAdmin(first.GetMigrationArguments()...)
	requireOnlySigner(first)
}
