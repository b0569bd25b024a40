package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestMigratingNodeKeepsItsKeysInTheTargetAndNamesAreNotMerged(t *testing.T) {
	t.Parallel()
	source, target := initTestCluster(t), startTestCluster(t)
	moved, moving, other := source.generateKey("moved"), source.generateKey("moving"), source.generateKey("other")
	_, err := source.admin.IssueNodeCredentials(t.Context(), []NodeSpec{{"node", "moved"}, {"node", "moving"}})
	require.NoError(t, err)
	imports, err := source.admin.readKeys([]registry.Key{moved})
	require.NoError(t, err)
	_, err = target.admin.importKeys(t.Context(), imports, false)
	require.NoError(t, err)
	target.issueCredential("node", "moved")
	nodes, _, err := source.admin.ListMigratingNodes(t.Context(), target.admin, []registry.Key{moving})
	require.NoError(t, err)
	require.Equal(t, []NodeSpec{{"node", "moving"}, {"node", "moved"}}, nodes)

	// The node is not connected, and its source credential lacks "foreign". It may be down, or be another node.
	target.generateKey("foreign")
	_, err = target.admin.IssueNodeCredentials(t.Context(), []NodeSpec{{"node", "moved"}, {"node", "foreign"}})
	require.NoError(t, err)
	_, _, err = source.admin.ListMigratingNodes(t.Context(), target.admin, []registry.Key{moving})
	require.ErrorContains(t, err, `a node "node" uses key "foreign"`)

	// Certificates without an order may be those of two nodes with one name.
	source.issueCredential("node", "other")
	contents := source.admin.GetRegistry().NewChange()
	contents.Keys = source.admin.GetRegistry().Keys
	for serial, credential := range source.admin.GetRegistry().Credentials {
		credential.Sequence = 0
		contents.Credentials[serial] = credential
	}
	source.admin.view.Store(contents)
	_, _, err = source.admin.ListMigratingNodes(t.Context(), target.admin, []registry.Key{moving, other})
	require.ErrorContains(t, err, `node "node" has credentials for keys "moving" and "other"`)
}

func TestMigrationRefusesAnotherConnectedNodeWithItsName(t *testing.T) {
	t.Parallel()
	source, target := initTestCluster(t), startTestCluster(t)
	moving := source.generateKey("moving")
	source.issueCredential("node", "moving")
	target.generateKey("foreign")
	require.NoError(t, target.connectNode(t.Context(), target.issueCredential("node", "foreign"), adminHost, "a"))
	target.waitUntil("the node is connected", func() bool {
		return len(target.admin.GetStatus(t.Context()).listNodeLinks()) > 0
	})
	_, _, err := source.admin.ListMigratingNodes(t.Context(), target.admin, []registry.Key{moving})
	require.ErrorContains(t, err, `a node "node" uses key "foreign"`)
}
