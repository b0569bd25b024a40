package admin

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// reportKey returns the report of a key whose status on each replica of a healthy cluster has been edited.
func reportKey(edit func(*protocol.KeyStatus)) KeyReport {
	contents, all := newHealthyCluster(1)
	for _, reply := range all {
		edit(reply.status.Keys[0])
	}
	return newStatus(contents, all).Keys[0]
}

func setForeignClaim(status *protocol.KeyStatus) {
	status.Claims = chain.ClaimEntry{Latest: &chain.Claim{Sequence: 1, ClusterID: chain.Hash{1}}, EffectiveHeight: 3}
	status.Height, status.ProvenHeight, status.HighWaterMark.Height = 10, 10, 3
	status.Fence = &protocol.Fence{Missing: "a claim"}
}

func TestRemovingMovedKeyNeedsBackup(t *testing.T) {
	report := reportKey(setForeignClaim)
	require.True(t, report.Moved)
	require.ErrorContains(t, report.checkRemovable(false, true), "last copy")
	require.NoError(t, report.checkRemovable(true, true))
}

func TestTargetOfSignedClaimKeepsKey(t *testing.T) {
	report := reportKey(func(status *protocol.KeyStatus) {
		setForeignClaim(status)
		status.Migration = protocol.Migration{Claim: &chain.Claim{Sequence: 2}, Signed: true}
	})
	require.ErrorContains(t, report.checkRemovable(true, true), "is migrating")
}

func TestClaimFromLaggingNodeDoesNotMoveKey(t *testing.T) {
	require.False(t, reportKey(func(status *protocol.KeyStatus) {
		setForeignClaim(status)
		status.NodeCount, status.Height, status.HighWaterMark.Height = 0, 50, 50
	}).Moved)
}

func TestLastEntryOfReusedKeyNeedsBackup(t *testing.T) {
	t.Parallel()
	for name, isConcurrent := range map[string]bool{"in sequence": false, "from two homes at once": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t)
			_, err := c.admin.ReuseKeys(t.Context(), []KeySpec{{Name: "next", ChainID: "demo-2"}}, []string{"key"})
			require.NoError(t, err)
			c.issueCredential("node", "next")
			homes, names := []*Admin{c.admin, c.openHome(c.copyHome(DirectoryName))}, []string{"next", "key"}
			removeKey := func(index int) error {
				_, err := homes[index].RemoveKeys(t.Context(), names[index:index+1], "")
				return err
			}
			var results [2]error
			if isConcurrent {
				results = runConcurrently(removeKey)
			} else {
				results = [2]error{removeKey(0), removeKey(1)}
			}
			require.Contains(t, results, nil)
			require.ErrorContains(t, errors.Join(results[:]...), "last copy")
			require.Len(t, c.readRegistry("a").ListKeys(), 1)
		})
	}
}

func TestSiteCutRefusesCommandsThatMayStopKey(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	attachment := AttachmentSpec{Key: "key", Replica: "b", Address: "tcp://" + c.allocateAddress("")}
	require.NoError(t, c.admin.Attach(t.Context(), attachment))
	require.NoError(t, c.connectNode(t.Context(), c.issueCredential("node", "key"), "b", "b"))
	backupPath := c.writeBackup(DirectoryName)
	c.cutSite()
	_, err := c.admin.RemoveKeys(t.Context(), []string{"key"}, backupPath)
	const expected = "replica b runs, but its nodes are unknown"
	require.ErrorContains(t, err, expected)
	require.ErrorContains(t, c.admin.RevokeCredentials(t.Context(), []string{"node"}, false), expected)
	require.ErrorContains(t, c.admin.Detach(t.Context(), attachment), expected)
	require.NotEqual(t, SeverityCritical, c.admin.GetStatus(t.Context()).Problems[0].Severity)
}

func TestWitnessShowsNodeOfUnreachableKeyHolder(t *testing.T) {
	contents, all := newHealthyCluster(1)
	all[0].status.Keys[0].NodeCount = 0
	all[1] = reply{err: errors.New("no route")}
	require.True(t, newStatus(contents, all).Keys[0].Signing)
}

func TestRemovalDeletesTemporaryCopy(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	path := c.join("a", home.KeyDirectory, ".tmp-1")
	require.NoError(t, os.Link(c.join("a", home.KeyDirectory, c.key.PublicKey.Address().String()+".key.age"), path))
	_, err := c.admin.RemoveKeys(t.Context(), []string{"key"}, c.writeBackup(DirectoryName))
	require.NoError(t, err)
	require.NoFileExists(t, path)
}

func TestStalledDiskLeavesNoSpareReplica(t *testing.T) {
	contents, all := newHealthyCluster(1)
	require.NoError(t, newStatus(contents, all).checkReplicaLoss(0))
	all[1].status.PendingWrite = 7 * time.Second
	status := newStatus(contents, all)
	require.ErrorContains(t, status.checkReplicaLoss(0), "replica b is waiting for its disk")
	require.NoError(t, status.checkReplicaLoss(1))
	require.False(t, status.SurvivesFailure)
}

func TestDetachmentKeepsLastNodeThatIsUnobserved(t *testing.T) {
	contents, all := newHealthyCluster(1)
	key, attachment := contents.ListKeys()[0], registry.Attachment{Replica: "b", Address: "node"}
	removed := map[string]registry.Attachment{attachment.GetID(): attachment}
	all[0].status.Keys[0].Lease.IsCurrent = true
	all[1].status.Attachments = []privval.AttachmentStatus{
		{Attachment: privval.Attachment{Address: "node"}, Connected: true},
	}
	require.ErrorContains(t, checkDetachment(key, contents, all, removed), "last connected node", "no RPC shows the chain")
	all[1] = reply{err: errors.New("connection refused")}
	require.ErrorContains(t, checkDetachment(key, contents, all, removed), "last connected node", "its replica is down")
}

func TestStatementRecoversRemovedKey(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testCluster) error{
		"after a rotation": func(c *testCluster) error {
			return getError(c.admin.RotateCredential(c.t.Context(), DirectoryName, false))
		},
		"after an export": func(c *testCluster) error {
			return getError(c.admin.ExportKey(c.t.Context(), "removed", 0, func(KeyImport) error { return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, target := startTestCluster(t), startTestCluster(t)
			key := c.generateKey("removed")
			recoverKey := func(restored *Admin, hasNoOtherSigner bool) error {
				options := MigrateOptions{Keys: []string{key.Name}, HasNoOtherSigner: hasNoOtherSigner}
				return getError(PrepareRecovery(t.Context(), restored, target.admin, options))
			}
			earlier := c.openHome(c.copyHome(DirectoryName))
			require.ErrorContains(t, recoverKey(earlier, true), "is running", "the replicas show that the statement is false")
			require.NoError(t, change(c))
			later := c.openHome(c.copyHome(DirectoryName))
			require.NoError(t, getError(c.admin.RemoveKeys(t.Context(), []string{key.Name}, c.writeBackup(DirectoryName))))

			_, err := PrepareRecovery(t.Context(), earlier, c.admin, MigrateOptions{})
			require.ErrorContains(t, err, "recover it to another cluster")
			require.ErrorContains(t, recoverKey(earlier, false), "--no-other-signer")
			require.NoError(t, recoverKey(earlier, true))
			require.NoError(t, getError(target.admin.home.GetPrivateKey(key.PublicKey)))
			require.NoError(t, recoverKey(later, true))
		})
	}
}
