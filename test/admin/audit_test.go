//go:build integration

package admin_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/test/shell"
)

func (d *deployment) readAuditEntries() (entries []journal.AuditEntry) {
	for line := range bytes.Lines(bytes.Join(d.readFiles("audit-*.jsonl"), nil)) {
		entries = append(entries, journal.AuditEntry{})
		require.NoError(d.t, json.Unmarshal(line, &entries[len(entries)-1]))
	}
	return entries
}

// The chain needs the key, so the exports together must have its precommit of every block.
func TestAuditExportsCoverEveryCommitDespiteLostReplica(t *testing.T) {
	t.Parallel()
	for _, isStock := range []bool{false, true} {
		t.Run(fmt.Sprint("stock=", isStock), func(t *testing.T) {
			d := newDeployment(t)
			d.isStock = isStock
			d.startCluster("main", replicaNames...)
			d.launchChain(blockingPower)
			steps := shell.ReadCodeBlocks(t, "audit.md", "Exporting")
			d.Run(steps[0])
			d.Run("haltsafe signer credential admin alice --home $ADMIN --output alice\n" +
				"haltsafe signer credential rotate admin --home alice; haltsafe signer set-operator jisoo --home alice")
			d.Run("haltsafe signer credential revoke alice --home $ADMIN")
			d.requireFailure("haltsafe signer status --home alice", "no replica")
			require.Contains(t, d.Run(steps[1]), " 0 gaps")

			d.waitForPrecommit()
			status, err := d.rpc.Status(t.Context())
			require.NoError(t, err)
			d.Run("haltsafe signer journal --home auditor") // This flushes.
			size := d.Run("cat main/a/audit/* | wc -c")
			shell.WaitUntil(t, "the witness has a copy", func() bool {
				_, err := d.Try("test $(cat main/w/audit-copies/a/* | wc -c) -ge " + size)
				return err == nil
			})
			d.stop("main/a")
			require.Contains(t, d.Run(steps[1]), " 1 gaps")
			require.Contains(t, d.Run(steps[2]), "Every signature is valid")

			type release struct {
				replica   string
				signature chain.Signature
			}
			isExported, commands := map[release]bool{}, ""
			for _, entry := range d.readAuditEntries() {
				if signed := entry.Signature; signed != nil {
					require.False(t, isExported[release{entry.Replica, signed.SignedMessage.Signature}], "%+v", signed)
					isExported[release{entry.Replica, signed.SignedMessage.Signature}] = true
					require.Regexp(t, "^(primary|standby|tcp://.*:26659)$", signed.Node)
				} else if command := entry.Command; command != nil {
					commands += fmt.Sprintln(command.Administrator, command.Outcome, command.Detail)
				}
			}
			require.Regexp(t, "(?m)^alice succeeded .*set-operator jisoo", commands)
			for height := int64(1); height <= status.SyncInfo.LatestBlockHeight; height++ {
				commit, err := d.rpc.Commit(t.Context(), &height)
				require.NoError(t, err)
				for _, vote := range commit.Commit.Signatures {
					if len(vote.Signature) > 0 && chain.Address(vote.ValidatorAddress) == d.publicKey.Address() {
						signature := chain.Signature(vote.Signature)
						require.True(t, isExported[release{"a", signature}] || isExported[release{"b", signature}], "height %d", height)
					}
				}
			}
		})
	}
}
