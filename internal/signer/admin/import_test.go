package admin

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

func newTestImport(t *testing.T, isStock bool) KeyImport {
	privateKey, err := keystore.NewPrivateKey(make([]byte, 32))
	require.NoError(t, err)
	return KeyImport{KeySpec: KeySpec{Name: "imported", ChainID: testChainID, Stock: isStock}, PrivateKey: privateKey}
}

func TestNewKeyWithoutHistoryNeedsStatement(t *testing.T) {
	t.Parallel()
	for _, isStock := range []bool{false, true} {
		c, imported := startTestCluster(t), newTestImport(t, isStock)
		_, err := c.admin.ImportKeys(t.Context(), []KeyImport{imported})
		require.ErrorContains(t, err, "add --never-reset")
		require.Len(t, c.admin.GetRegistry().Keys, 1)

		// The cluster's own records protect a key that it has, so a repetition needs no statement.
		for _, imported.WasNeverReset = range []bool{true, false} {
			_, err = c.admin.ImportKeys(t.Context(), []KeyImport{imported})
			require.NoError(t, err)
		}
	}
}

func TestRepeatedImportOfEarlierReleaseCompletesNoLogs(t *testing.T) {
	t.Parallel()
	c, imports := startTestCluster(t), []KeyImport{newTestImport(t, true)}
	imports[0].Record = &interchange.Record{PublicKey: imports[0].PrivateKey.GetPublicKey()}
	imports[0].Record.HighWaterMark = chain.Position{Height: 50, Step: chain.StepPrecommit}
	// Release 0.4.0 had no planStockArrivals, which raises the claim floor.
	keys, next, err := planImport(c.admin.GetRegistry(), imports)
	require.NoError(t, err)
	require.NoError(t, c.admin.publishChange(t.Context(), next))
	require.NoError(t, c.admin.receiveStockKeys(t.Context(), listStockArrivals(keys, imports), false))
	restartReplicas := func(isLogLost bool) {
		c.stopReplicas(testReplicaNames...)
		for _, name := range testReplicaNames {
			if isLogLost {
				require.NoError(t, os.RemoveAll(c.join(name, "data")))
			}
			c.startReplica(name, c.join(name))
		}
		c.waitUntilJoined(keys[0])
	}
	restartReplicas(false)
	// The key's node is still below the file's height after the upgrade.
	next = c.admin.newChange()
	next.StockRoots[testChainID] = chainwatch.TrustRoot{Height: 40, BlockHash: chain.Hash{1}}
	require.NoError(t, c.admin.publishChange(t.Context(), next))
	restartReplicas(true)

	_, err = c.admin.ImportKeys(t.Context(), imports)
	require.NoError(t, err)
	_, err = c.admin.ExportKey(t.Context(), keys[0].Name, 0, func(KeyImport) error { return nil })
	require.ErrorContains(t, err, "its record may be incomplete")
}

func TestOriginalLogsReturnAfterUnusedEmptyOnes(t *testing.T) {
	t.Parallel()
	for _, isEmptyLogUsed := range []bool{false, true} {
		c, imports := startTestCluster(t), []KeyImport{newTestImport(t, true)}
		imports[0].Record = &interchange.Record{PublicKey: imports[0].PrivateKey.GetPublicKey()}
		imports[0].Record.HighWaterMark = chain.Position{Height: 50, Step: chain.StepPrecommit}
		keys, err := c.admin.ImportKeys(t.Context(), imports)
		require.NoError(t, err)
		restartReplicas := func(moveLog func(data string) error) {
			c.stopReplicas(testReplicaNames...)
			require.NoError(t, errors.Join(moveLog(c.join("a", "data")), moveLog(c.join("b", "data"))))
			for _, name := range testReplicaNames {
				c.startReplica(name, c.join(name))
			}
			c.waitUntilJoined(keys[0])
		}
		restartReplicas(func(data string) error { return os.Rename(data, data+".original") })
		restartReplicas(func(string) error { return nil })
		if isEmptyLogUsed {
			// The original logs lack this mark.
			imports[0].Record.HighWaterMark.Height++
			_, err = c.admin.ImportKeys(t.Context(), imports)
			require.NoError(t, err)
		}
		restartReplicas(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(data+".original", data)) })
		require.Equal(t, !isEmptyLogUsed, hasCompleteLogs(c.admin.readStatuses(t.Context(), keys...)[keys[0].ID()]))
	}
}
