//go:build integration

package stock

import (
	"fmt"
	"os"
	"strings"
	"time"

	cmtprivval "github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch/rpctest"
	"github.com/haltsafe/haltsafe/test/shell"
)

const (
	exportScript = "haltsafe key export validator --format cometbft --key-file key.json --state-file state.json --home "
	importScript = "haltsafe key import validator --chain-id $CHAIN_ID --stock --format cometbft --key-file key.json " +
		"--no-history --home cluster/admin"
	migrateScript = "haltsafe key migrate --home cluster/admin --to next/admin --timeout 60s"
)

var exportTests = map[string]func(*mockNetwork){
	"SecondExportRetires":                  exportAfterImportWithoutHistory,
	"SecondMigrationMovesKey":              migrateAfterImportWithoutHistory,
	"RestoredRecordIsNotExported":          exportRestoredRecord,
	"RestoredRetirementIsNotExported":      exportRestoredRetirement,
	"ExportDuringMigrationIsRefused":       exportDuringMigration,
	"ExportSurvivesReplacedReplicas":       replaceReplicasAfterExport,
	"RepeatedMigrationKeepsLaterExport":    repeatMigrationAfterExport,
	"MigrationNeedsEveryTargetReplica":     migrateWithoutTargetReplica,
	"FailedMigrationLeavesTargetSigning":   migrateToSigningTarget,
	"MigrationAndExportCarryVotesOfHeight": moveKeyWithinHeight,
	"MigrationCompletesAttachment":         migrateToAttachedTarget,
	"ResumeEndsMigrationToLostTarget":      resumeAfterLossOfTarget,
	"StopHeightKeepsLaterChange":           moveStopHeight,
	"UpgradeDropsStaleExport":              upgradeWithStaleExport,
	"UpgradeKeepsIdleKeyThatHasReturned":   upgradeWithReturnedKey,
	"UpgradeRetiresLogFromBeforeExport":    upgradeWithLogFromBeforeExport,
	"ExportWaitsForLockedPrevote":          exportAfterSubstitutedPrevote,
	"ExportForTmkmsClosesNoNeededVote":     exportForTmkmsAfterPrevote,
	"ClearedStopStillRefusesExport":        exportAfterClearedStop,
	"MigrationCarriesTrustedValidators":    migrateBesideOtherNetwork,
}

func (n *mockNetwork) requireFailure(script, expectedError string) {
	n.t.Helper()
	_, err := n.Try(script)
	require.ErrorContains(n.t, err, expectedError)
}

// requireRetired fails if the cluster's key holder a has not retired the key.
func (n *mockNetwork) requireRetired(directory string) {
	n.t.Helper()
	require.Contains(n.t, n.getClusterStatus(directory).Keys[0].Fences["a"].Missing, "retired here")
}

func (n *mockNetwork) migrateKey() {
	n.Run(migrateScript)
	n.node.waitForSigner()
}

// exportForTmkmsAfterPrevote has no RPC that could show that the chain does without the key.
func exportForTmkmsAfterPrevote(n *mockNetwork) {
	n.generateKey("validator")
	n.node = n.attachProbe("cluster", "a", "")
	script := strings.Replace(exportScript, "cometbft", "tmkms", 1) + "cluster/admin"
	n.node.waitForSignature(cmtproto.PrevoteType, 0, chain.BlockID{})
	n.requireFailure(script, "would close the unsigned vote")
	require.NoFileExists(n.t, n.Join("state.json"))
	n.node.waitForSignature(cmtproto.PrecommitType, 0, chain.BlockID{})
	n.Run(script)
}

func exportAfterImportWithoutHistory(n *mockNetwork) {
	n.startSigning()
	n.Run(exportScript + "cluster/admin")
	n.Run(importScript)
	n.requireClaim()
	require.Contains(n.t, n.Run(exportScript+"cluster/admin"), fmt.Sprintf("mark %d/0/precommit", n.height))
	n.requireRetired("cluster")
}

func migrateAfterImportWithoutHistory(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.migrateKey()
	n.Run(exportScript + "next/admin; haltsafe signer detach --home next/admin --key validator")
	n.requireFailure(migrateScript, `has left cluster "next" again`)
	n.Run(importScript)
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.migrateKey()
	n.requireRetired("cluster")
	require.Equal(n.t, 3, n.followChain(3))
}

func exportRestoredRecord(n *mockNetwork) {
	n.startSigning()
	n.chain.SetValidators(rpctest.NewSigner(90))
	n.addBlocks(20)
	n.loseLogs()
	shell.WaitUntil(n.t, "the key is no validator", func() bool {
		return len(n.getClusterStatus("cluster").Keys[0].Fences) == 0
	})
	n.requireFailure(exportScript+"cluster/admin", "may be incomplete")
}

// exportRestoredRetirement restores the empty, retired records that the target had before the migration.
func exportRestoredRetirement(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.Run(migrateScript + " --prepare")
	n.restartReplicas("next", "cp -a next/$r/data $r.data")
	n.migrateKey()
	n.restartReplicas("next", "rm -r next/$r/data; cp -a $r.data next/$r/data")
	n.requireFailure(exportScript+"next/admin", "signer resume --chain-id stock-1 --key validator")
	require.NoError(n.t, n.resumeKeys("next", "--key validator"))
	n.requireClaim()
	n.Run(exportScript + "next/admin")
}

// exportDuringMigration blocks an export from a second admin home where it reads the passphrase.
func exportDuringMigration(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.Run("mkfifo prompt; cp -a cluster/admin second")
	result := make(chan error, 1)
	go func() {
		_, err := n.Try("HALTSAFE_PASSPHRASE_FILE=prompt " + exportScript + "second")
		result <- err
	}()
	prompt, err := os.OpenFile(n.Join("prompt"), os.O_WRONLY, 0)
	require.NoError(n.t, err)
	n.migrateKey()
	_, err = prompt.WriteString(n.Run("cat passphrase"))
	require.NoError(n.t, err)
	require.NoError(n.t, prompt.Close())
	require.ErrorContains(n.t, <-result, "has moved to cluster")
	require.NoFileExists(n.t, n.Join("key.json"))
}

func replaceReplicasAfterExport(n *mockNetwork) {
	n.startSigning()
	output := n.Run(exportScript + "cluster/admin")
	for _, name := range []string{"w", "a"} {
		n.killReplicas(name)
		n.Run("r=" + name + "; rm -r cluster/$r; haltsafe signer replace $r --home cluster/admin --output cluster/$r")
		n.startReplicas(name)
		n.waitForReplicas("cluster")
	}
	n.requireRetired("cluster")
	require.Error(n.t, n.resumeKeys("cluster", "--key validator"))
	require.Equal(n.t, output, n.Run(exportScript+"cluster/admin"))
}

// interruptMigration leaves the source as a command does that is killed before its last step.
func (n *mockNetwork) interruptMigration() {
	n.startSigning()
	n.startCluster("next")
	n.migrateKey()
	n.restartReplicas("cluster", `sed -i '/"delivered": true/d' cluster/{$r,admin}/config/registry.json; `+
		`rm -f cluster/$r/config/relayed.json`)
}

func resumeAfterLossOfTarget(n *mockNetwork) {
	n.interruptMigration()
	for _, name := range replicaNames {
		n.killReplica["next/"+name]()
	}
	require.NoError(n.t, n.resumeKeys("cluster", "--key validator"))
	n.node = n.attachProbe("cluster", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
}

func moveStopHeight(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	const stopScript = "haltsafe signer stop-height validator --home "
	requireStop := func(expected string) {
		n.t.Helper()
		require.Equal(n.t, expected,
			n.Run("jq -c '.stop_heights[] | del(.revision)' next/admin/config/registry.json"))
	}
	n.Run(stopScript + "cluster/admin --height 100 --lift; " + migrateScript + " --prepare")
	requireStop(`{"height":100,"lifted":true}`)
	n.Run(stopScript + "cluster/admin --height 200; " + migrateScript + " --prepare")
	requireStop(`{"height":200}`)
	n.Run(stopScript + "next/admin --height 300")
	n.migrateKey()
	requireStop(`{"height":300}`)
	n.requireFailure(stopScript+"cluster/admin --height 400", `has left cluster "cluster"`)

	n.killCluster("cluster")
	n.Run(stopScript + "next/admin --lift; haltsafe signer recover --home cluster/admin --to next/admin --prepare")
	requireStop(`{"height":300,"lifted":true}`)
}

func repeatMigrationAfterExport(n *mockNetwork) {
	n.interruptMigration()
	n.Run(exportScript + "next/admin")
	n.requireFailure(migrateScript, `has left cluster "next" again`)
	n.requireRetired("next")
}

func migrateWithoutTargetReplica(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.Run(migrateScript + " --prepare")
	n.killReplica["next/a"]()
	n.requireFailure(migrateScript, "needs every replica")
	require.Equal(n.t, 1, n.followChain(1))
	n.startReplicasOf("next", "a")
	n.waitForReplicas("next")
	n.migrateKey()
	require.Equal(n.t, 1, n.followChain(1))
}

func migrateToSigningTarget(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.killReplicas(replicaNames...)
	n.Run("haltsafe signer recover --home cluster/admin --to next/admin --prepare")
	require.NoError(n.t, n.resumeKeys("next", "--never-reset"))
	n.node = n.attachProbe("next", "a", "--rpc "+n.rpcURL)
	n.requireClaim()
	n.startReplicas(replicaNames...)
	n.waitForReplicas("cluster")
	n.requireFailure(migrateScript, "may be incomplete")
	require.Equal(n.t, 1, n.followChain(1))
}

func moveKeyWithinHeight(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	prevote := n.requestPrevote()
	precommit := n.node.requestVote(cmtproto.PrecommitType, n.height+1, 0, chain.BlockID{})
	n.migrateKey()
	require.Equal(n.t, prevote.Signature, n.requestPrevote().GetSignature())

	n.Run(exportScript + "next/admin")
	repeated := cmtproto.Vote{Type: cmtproto.PrecommitType, Height: precommit.Height, Timestamp: prevote.Timestamp}
	require.NoError(n.t, cmtprivval.LoadFilePV(n.Join("key.json"), n.Join("state.json")).SignVote(chainID, &repeated))
	require.Equal(n.t, precommit.Signature, repeated.Signature)
}

func migrateBesideOtherNetwork(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.waitForRegistry(`"validators"`)
	n.createChain(n.key, 6)
	n.attachValidator("cluster", "a", n.node.address, "--rpc "+n.rpcURL)
	n.migrateKey()
	shell.WaitUntil(n.t, "the target distrusts the RPC", func() bool {
		_, err := n.Try("haltsafe signer status --json --home next/admin | grep 'is not the verified one'")
		return err == nil
	})
}

func migrateToAttachedTarget(n *mockNetwork) {
	n.startSigning()
	n.startCluster("next")
	n.Run("haltsafe key generate other --home next/admin --chain-id $CHAIN_ID --stock; " +
		"haltsafe signer attach --home next/admin --key other --replica a --privval " + n.node.address)
	n.requireFailure(migrateScript, `already serves key "other"`)
	n.Run("haltsafe signer detach --home next/admin --key other")
	n.attachValidator("next", "a", n.node.address, "")
	n.migrateKey()
	require.Contains(n.t, n.Run("cat next/a/config/registry.json"), n.rpcURL)
}

func upgradeWithStaleExport(n *mockNetwork) {
	n.startSigning()
	n.restartReplicas("cluster", `sed -i 's/"activated": true/"export": {"history": {"mark": {"height": 1}}}/' `+
		`cluster/{$r,admin}/config/registry.json`)
	shell.WaitUntil(n.t, "the registry has no export", func() bool {
		return !strings.Contains(n.Run("cat cluster/a/config/registry.json"), `"export"`)
	})
	n.requireClaim()
}

// restartWithEarlierExport gives every home the export of exported.json, as release 2c8fdea has stored it.
func (n *mockNetwork) restartWithEarlierExport(script string) {
	n.restartReplicas("cluster", `rm -f cluster/$r/config/relayed.json; `+script+
		`jq '.version = 2 | del(.keys[].export.id)' exported.json | tee cluster/{$r,admin}/config/registry.json`)
}

const exportAndSaveScript = exportScript + "cluster/admin; cp cluster/admin/config/registry.json exported.json"

func upgradeWithReturnedKey(n *mockNetwork) {
	n.startSigning()
	n.Run(exportAndSaveScript + "; " + importScript)
	n.restartWithEarlierExport("")
	n.node.waitForSigner()
	n.requireClaim()
}

func upgradeWithLogFromBeforeExport(n *mockNetwork) {
	n.startSigning()
	n.Run("cp -a cluster backup; " + exportAndSaveScript)
	n.restartWithEarlierExport(
		"rm -f state/*/* cluster/$r/data{.position,/POSITION-*}; cp backup/$r/data/log.? cluster/$r/data; ")
	n.requireRetired("cluster")
}

func exportAfterClearedStop(n *mockNetwork) {
	n.startSigning()
	n.chain.AddBlock(time.Now())
	n.chain.AddBlocks(1)
	n.waitForStatus("another signer has used this key")
	n.chain.AddBlocks(20)
	require.NoError(n.t, n.resumeKeys("cluster"))
	n.waitForStatus("A halt after lost logs")
	shell.WaitUntil(n.t, "the commit has left the observed ones", func() bool {
		return strings.Contains(fmt.Sprint(n.resumeKeys("cluster", "--height 26")), "no majority of the logs is complete")
	})
	n.requireFailure(exportScript+"cluster/admin", "commit 5 has a precommit above its mark")
}

func exportAfterSubstitutedPrevote(n *mockNetwork) {
	n.generateKey("validator")
	require.NotNil(n.t, n.attachProbe("cluster", "a", "").requestVote(cmtproto.PrecommitType, 5, 0, blockX))
	standby := n.attachProbe("cluster", "b", "")
	shell.WaitUntil(n.t, "the slot has a prevote for the locked block", func() bool {
		err := standby.SignVote(chainID, newVote(cmtproto.PrevoteType, 5, 1, blockY))
		require.Error(n.t, err)
		return strings.Contains(err.Error(), "slot is closed")
	})
	n.requireFailure(exportScript+"cluster/admin", "no node is known to have the last vote")
	standby.waitForSigner()
	require.NotNil(n.t, standby.requestVote(cmtproto.PrevoteType, 5, 1, blockX))
	n.Run(exportScript + "cluster/admin")
}
