package signer_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestConnectionOutlastsWaitForKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	c.StopReplicas("b")
	credential := c.generateKey("late")
	c.StopReplicas("a", "w")
	c.startReplica("b", c.Join("b"))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var connection *transport.Connection
	require.Eventually(t, func() bool {
		connection, _ = client.Dial(ctx, platform.NewProduction().Network, credential, credential.Replicas[replicaB])
		return connection != nil
	}, waitTimeout, 20*time.Millisecond)

	sendHello := func() { connection.Send(transport.KindMessage, encodeRequest(credential.GetKeyID(), newPrevote(1, 1))) }
	sendHello()
	firstError := ""
	err := client.ServeFrames(ctx, connection, func(frame *protocol.ReplicaFrame) {
		if frame.Control == nil || frame.Control.Error == "" {
			cancel()
			return
		}
		if firstError == "" {
			firstError = frame.Control.Error
			c.startReplica("a", c.Join("a"))
		}
		time.AfterFunc(20*time.Millisecond, sendHello)
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, firstError, "has no key with ID")
}

// With more than 16 keys, the command polls a sample of them.
func TestMigrationOfManyKeysFinishes(t *testing.T) {
	const keyCount = 18
	definition := scenario.NewUniform(keyCount, keyCount)
	definition.Operator.Signers = append(definition.Operator.Signers, scenario.Cluster{
		Name: "next", Sites: []string{scenario.SiteA, scenario.SiteB},
	})
	outcomes := make(chan string, 1)
	network := testnettest.Start(t, localnet.Options{Scenario: definition, Executable: executable,
		OnEvent: func(event history.Event) {
			if strings.HasPrefix(event.Description, "migration to") {
				outcomes <- event.Description
			}
		}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	_, err := network.ApplyEvent(ctx, scenario.Event{
		Do: scenario.Migrate, ID: "move", Source: "main", Target: "next", Tell: []string{"primary"},
	})
	require.NoError(t, err)
	require.Contains(t, <-outcomes, "every key has moved")
	_, err = network.ApplyEvent(ctx, scenario.Event{Do: scenario.Kill, Who: []string{"signer:main"}})
	require.NoError(t, err)
	require.NoError(t, network.WaitForHeight(ctx, network.GetHeight()+3))
}
