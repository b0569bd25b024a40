//go:build integration

package stock

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

const recoverBackScript = "haltsafe signer recover --home next/admin --to cluster/admin --prepare"

var importStateScript = strings.Replace(importScript, "--no-history", "--state-file state.json", 1)

// TestReturnToFormerCluster brings a key from cluster next to one whose home does not show that it went there.
func TestReturnToFormerCluster(t *testing.T) {
	t.Parallel()
	executable := testnettest.BuildBinary(t)
	for name, run := range map[string]func(*mockNetwork){
		"ObsoleteRecordIsNotExported":       exportAfterRecoveryBack,
		"LaggingRPCConfirmsNoRecord":        exportBesideLaggingRPC,
		"NewLogsKeepRecovery":               replaceLogsAfterRecovery,
		"ImportWithoutHistoryIsRecovery":    importActivatedKeyWithoutHistory,
		"StateFileEndsRecovery":             importStateFileAfterRecovery,
		"EarlierMoveConfirmsNoRecord":       recoverFromHomeWithEarlierMove,
		"RepetitionKeepsRevision":           repeatFinishedRecovery,
		"RecoveryRecordDoesNotRetireKey":    mergeRecoveryRecordAfterReturn,
		"RecoveryFromOlderBackupRetiresKey": recoverFromOlderBackup,
		"MigrationEndsStop":                 migrateToStoppedCluster,
		"StatementOverridesExportToAFile":   recoverToFileExporter,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &mockNetwork{network: newNetwork(t, executable, "v0.38.27", 0)}
			n.startCluster("next")
			run(n)
		})
	}
}

func (n *network) killCluster(directory string) {
	for _, name := range replicaNames {
		n.killReplica[directory+"/"+name]()
	}
}

func (n *mockNetwork) waitForRecoveryEnd(directory string) {
	shell.WaitUntil(n.t, "the replicas have read a commit from after the recovery", func() bool {
		return !n.getClusterStatus(directory).Keys[0].Recovering
	})
}

func (n *mockNetwork) recoverWithCopy() {
	const recoverScript = "haltsafe signer recover --home copy --to next/admin"
	n.Run(recoverScript + " --prepare")
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.Run(recoverScript)
}

// recoverFromCopy leaves the key signing in cluster next, and the record of that only in the home "copy".
func (n *mockNetwork) recoverFromCopy() {
	n.startSigning()
	n.getClusterStatus("cluster")
	n.killCluster("cluster")
	n.Run("cp -a cluster/admin copy")
	n.recoverWithCopy()
	n.followChain(2)
	n.waitForRecoveryEnd("next")
	n.startReplicas(replicaNames...)
	n.waitForReplicas("cluster")
	n.waitForStatus("another signer has used this key")
}

// startSigningWithRPCSwitch returns a flag that makes the key's RPC fail.
func (n *mockNetwork) startSigningWithRPCSwitch() *atomic.Bool {
	var isRPCDown atomic.Bool
	n.createChain(n.generateKey("validator"), 1)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.chain.StartServer(func(result string) string {
		if isRPCDown.Load() {
			return "invalid"
		}
		return result
	}))
	n.waitForRegistry(`"height": 13`)
	n.requireClaim()
	return &isRPCDown
}

func exportAfterRecoveryBack(n *mockNetwork) {
	isRPCDown := n.startSigningWithRPCSwitch()
	n.recoverWithinLease()

	// The first cluster keeps its lease and its view, as in a pause, while another signer uses the key.
	isRPCDown.Store(true)
	for range 30 {
		n.chain.AddBlock(time.Now())
	}
	n.Run(recoverBackScript)
	n.requireFailure(exportScript+"cluster/admin", "may be incomplete")
	n.restartReplicas("cluster", "true")
	n.requireFailure(exportScript+"cluster/admin", "may be incomplete")
}

// exportBesideLaggingRPC recovers a key to a cluster whose RPC is still within its lease.
func exportBesideLaggingRPC(n *mockNetwork) {
	n.startSigning()
	precommit := n.node.waitForSignature(cmtproto.PrecommitType, 0, chain.BlockID{})
	n.recoverWithinLease()
	n.requireFailure(exportScript+"cluster/admin", "since its recovery")

	// The node catches up through a precommit from before the recovery, and gets one that no commit has.
	n.chain.AddBlock(precommit.Timestamp)
	n.height++
	n.addBlocks(1)
	require.NotNil(n.t, n.node.requestVote(cmtproto.PrecommitType, 7, 0, chain.BlockID{}), "the lease continues")
	n.addBlocks(2)
	n.requireFailure(exportScript+"cluster/admin", "since its recovery")
	n.restartCluster("true")
	n.waitForRefusedResume("no majority of the logs is complete")
	n.requireFailure(exportScript+"cluster/admin", "may be incomplete")

	n.requireClaim()
	n.waitForRecoveryEnd("cluster")
	require.Contains(n.t, n.Run(exportScript+"cluster/admin"), fmt.Sprintf("mark %d/0/precommit", n.height))
}

// recoverWithinLease leaves the key with its lease, and with a record that may lack the votes of cluster next.
func (n *mockNetwork) recoverWithinLease() {
	n.Run(migrateScript + " --prepare")
	n.killCluster("next")
	n.Run(recoverBackScript)
}

// replaceLogsAfterRecovery deletes one log at a time, so that each new one inherits the lease and the record.
func replaceLogsAfterRecovery(n *mockNetwork) {
	n.startSigning()
	n.recoverWithinLease()
	for _, name := range replicaNames {
		n.killReplicas(name)
		n.Run("rm -r cluster/" + name + "/data")
		n.startReplicas(name)
		n.waitForReplicas("cluster")
		shell.WaitUntil(n.t, "the replica has joined", func() bool {
			key := n.getClusterStatus("cluster").Keys[0]
			return len(key.Fences) == 0 && key.State >= protocol.StateIntact
		})
	}
	n.requireFailure(exportScript+"cluster/admin", "since its recovery")
	n.restartCluster("true")
	n.waitForRefusedResume("no majority of the logs is complete")
}

// startSigningWithKeyFile leaves the key in key.json.
func (n *mockNetwork) startSigningWithKeyFile() {
	n.startSigning()
	n.Run(exportScript + "cluster/admin; " + importStateScript)
	n.resumeAtHeight("cluster")
	n.node.waitForSigner()
	require.Equal(n.t, 2, n.followChain(2))
}

// importActivatedKeyWithoutHistory returns a key that a copy of the home has given to a signer with a key file.
func importActivatedKeyWithoutHistory(n *mockNetwork) {
	n.startSigningWithKeyFile()
	n.Run(importScript + "; rm key.json state.json")
	n.requireFailure(exportScript+"cluster/admin", "may be incomplete")
}

func importStateFileAfterRecovery(n *mockNetwork) {
	n.startSigningWithKeyFile()
	n.recoverWithinLease()
	n.restartCluster("true")
	n.waitForRefusedResume("no majority of the logs is complete")
	n.Run(`echo '{"height": "7", "round": 0, "step": 2}' > state.json; ` + importStateScript)
	n.resumeAtHeight("cluster")
}

// recoverFromHomeWithEarlierMove uses a home that shows the migration, as a backup from before the key's return does.
func recoverFromHomeWithEarlierMove(n *mockNetwork) {
	isRPCDown := n.startSigningWithRPCSwitch()
	n.Run(migrateScript)
	n.killCluster("cluster")
	isRPCDown.Store(true)
	n.Run("haltsafe signer recover --home cluster/admin --to next/admin --prepare")
	n.requireFailure(exportScript+"next/admin", "may be incomplete")
	require.NotNil(n.t, n.requestPrevote(), "a recovery without an RPC has ended the lease")
}

func repeatFinishedRecovery(n *mockNetwork) {
	n.recoverFromCopy()
	revision := n.getClusterStatus("next").Keys[0].Revision
	n.killCluster("cluster")
	n.Run("haltsafe signer recover --home copy --to next/admin")
	require.Equal(n.t, revision, n.getClusterStatus("next").Keys[0].Revision)
}

func mergeRecoveryRecordAfterReturn(n *mockNetwork) {
	n.recoverFromCopy()
	n.killCluster("next")
	n.Run(recoverBackScript)
	// This command needs a majority, to which it delivers the copy's registry.
	n.Run("haltsafe key generate other --home copy --chain-id other-1 --stock")
	for _, key := range n.getClusterStatus("cluster").Keys {
		require.Nil(n.t, key.Export, key.Name)
	}
	require.NoError(n.t, n.resumeKeys("cluster", "--key validator"))
}

// recoverFromOlderBackup uses a home whose revision of the key is far below that of its replicas.
func recoverFromOlderBackup(n *mockNetwork) {
	n.startSigning()
	n.getClusterStatus("cluster")
	n.Run("cp -a cluster/admin copy")
	n.Run(exportScript + "cluster/admin; " + importStateScript)
	n.killCluster("cluster")
	n.recoverWithCopy()
	n.startReplicas(replicaNames...)
	n.waitForReplicas("cluster")
	_, _ = n.Try("haltsafe signer status --home copy") // fails unless it is ready
	n.requireRetired("cluster")
}

func migrateToStoppedCluster(n *mockNetwork) {
	n.recoverFromCopy()
	n.Run("haltsafe key migrate --home next/admin --to cluster/admin --timeout 60s")
	shell.WaitUntil(n.t, "the target signs without an election", func() bool { return n.requestPrevote() != nil })
	n.requireRetired("next")
}

func recoverToFileExporter(n *mockNetwork) {
	n.startSigning()
	n.Run(exportScript + "cluster/admin; " + importScript + " --never-reset --home next/admin")
	n.killCluster("next")
	n.requireFailure(recoverBackScript+" validator", "exported to a file")
	n.requireRetired("cluster")
	n.Run(recoverBackScript + " validator --no-other-signer")
	require.NoError(n.t, n.resumeKeys("cluster", "--never-reset"))
	n.node.waitForSigner()
	require.Nil(n.t, n.requestPrevote(), "the key needs an election")
	n.requireClaim()
}
