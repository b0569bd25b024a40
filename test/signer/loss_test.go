package signer_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func TestUnusedEntryOfSigningKeyNeedsBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	c.runAdmin("key", "generate", "draft", "--chain-id", "draft-1")
	c.runAdmin("key", "reuse", "final=draft", "--chain-id", chainID)
	credential := c.issueCredential("node", "final")
	c.runAdmin("key", "remove", "final", "--yes")
	c.requireAdminFailure("last copy", "key", "remove", "draft", "--yes")
	require.FileExists(t, c.Join("a", "keys", credential.PublicKey.Address().String()+".key.age"))
}

func TestMigratedKeyNeedsBackup(t *testing.T) {
	r := startRehearsal(t)
	r.runBlock("Migration", 0)
	r.runBlock("Migration", 1)
	r.waitForStatus("main", "the key has left", func(status admin.Status) bool {
		return status.Keys[0].Moved && !status.Keys[0].Leaving
	})
	command := exec.CommandContext(t.Context(), executable,
		"key", "remove", "validator-3", "--yes", "--home", r.network.Directory.GetAdminHome("main"))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "last copy")
}

func TestDamagedAuthorityReplacesNoBackup(t *testing.T) {
	t.Parallel()
	c := initCluster(t, "main", "")
	backup := []string{"signer", "backup", "--output", c.Join("admin.backup")}
	c.runAdmin(backup...)
	require.NoError(t, os.Truncate(c.Join("admin", "config", "authority.age"), 100))
	c.requireAdminFailure("authority.age", backup...)
	require.NoError(t, os.RemoveAll(c.Join("admin")))
	c.runAdmin("signer", "restore", c.Join("admin.backup"))
	c.generateKey("one")
}
