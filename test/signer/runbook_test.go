package signer_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// The operator has validator 3, which the manual's examples name, and a quarter of the power.
const runbookScenario = `{
  "name": "runbooks", "seed": 1, "duration_s": 600, "stake": [[4, 10]], "outsider_sites": ["eu"],
  "operator": {"primaries": {"dc-a": "3", "dc-b": ""},
    "signers": {"main": ["dc-a", "dc-b", "third"], "next": ["dc-b", "dc-a", "third"]}},
  "tx": {"per_s": 1, "accounts": 100, "zipf": 1.0, "hot": {"accounts": 1, "share": 0.1},
    "bytes": [[200, 1.0]], "invalid": 0, "duplicate": 0, "bursts": []},
  "timeline": [], "expect": []
}`

// rehearsal runs the shell commands of docs/operating/runbooks.md, as they are printed, on a localnet.
type rehearsal struct {
	t           *testing.T
	network     *localnet.Network
	directory   string
	environment []string
}

func startRehearsal(t *testing.T) *rehearsal {
	parsed, err := scenario.Parse([]byte(runbookScenario))
	require.NoError(t, err)
	network := testnettest.Start(t, localnet.Options{Scenario: parsed, Executable: executable})
	return &rehearsal{t, network, t.TempDir(), append(os.Environ(),
		"PATH="+strings.TrimSuffix(executable, "/haltsafe")+":"+os.Getenv("PATH"), "NODES="+network.Directory.Join("nodes"),
		"ADMIN="+network.Directory.GetAdminHome("main"), "NEW_ADMIN="+network.Directory.GetAdminHome("next"),
		keystore.PassphraseFileVariable+"="+network.Directory.GetPassphrasePath(),
	)}
}

// runBlock runs the shell block with the given index under a heading, and returns its output.
func (r *rehearsal) runBlock(heading string, index int) string {
	r.t.Helper()
	manual, err := os.ReadFile("../../docs/operating/runbooks.md")
	require.NoError(r.t, err)
	_, section, found := strings.Cut(string(manual), "\n## "+heading+"\n")
	require.True(r.t, found, heading)
	section, _, _ = strings.Cut(section, "\n## ")
	script := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)[index][1]
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-eu", "-c", script)
	command.Dir, command.Env = r.directory, r.environment
	output, err := command.CombinedOutput()
	require.NoError(r.t, err, "%s\n%s", script, output)
	return string(output)
}

func (r *rehearsal) kill(selector string) (restart func()) {
	end, err := r.network.ApplyEvent(r.t.Context(), scenario.Event{Do: scenario.Kill, Who: []string{selector}})
	require.NoError(r.t, err)
	return func() { require.NoError(r.t, end()) }
}

func (r *rehearsal) waitForStatus(cluster, condition string, holds func(admin.Status) bool) {
	r.t.Helper()
	clusterAdmin, err := r.network.OpenAdmin(cluster)
	require.NoError(r.t, err)
	require.Eventually(r.t, func() bool { return holds(clusterAdmin.GetStatus(r.t.Context())) }, waitTimeout,
		100*time.Millisecond, condition)
}

// waitForPrecommit returns once the cluster has precommitted a height that the chain has not begun yet.
func (r *rehearsal) waitForPrecommit(cluster string) {
	r.t.Helper()
	height := r.network.GetHeight() + 2
	r.waitForStatus(cluster, fmt.Sprint("precommit at height ", height), func(status admin.Status) bool {
		return status.Keys[0].Signing && status.Keys[0].Lock.Height >= height
	})
}

func TestRunbooksForCredentialsSiteLossAndMigration(t *testing.T) {
	r := startRehearsal(t)
	credential, err := client.ReadCredential(client.CredentialPath(r.network.Directory.Join("nodes", "primary-3"), "main"))
	require.NoError(t, err)
	certificate, err := credential.ParseCertificate()
	require.NoError(t, err)
	r.environment = append(r.environment, "OLD_SERIAL="+certificate.Subject.Serial)
	r.runBlock("Credentials", 0)
	r.waitForStatus("main", "the old certificate is unused", func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Replicas, func(replica admin.ReplicaReport) bool {
			return !replica.Reachable || len(replica.Nodes) != 2 ||
				replica.Nodes[0].Serial == certificate.Subject.Serial || replica.Nodes[1].Serial == certificate.Subject.Serial
		})
	})
	r.runBlock("Credentials", 1)
	r.runBlock("Credentials", 2)
	r.runBlock("Backup and restore", 0)

	// Only the primary, with its new certificate, is left to vote.
	restart := r.kill("site:dc-b")
	r.waitForPrecommit("main")
	r.runBlock("A replica is lost for good", 0)
	lostHome := r.network.Directory.Join("signers", "main", "b")
	require.NoError(t, os.RemoveAll(lostHome))
	require.NoError(t, os.CopyFS(lostHome, os.DirFS(r.directory+"/new-b")))
	require.NoError(t, exec.Command("chmod", "-R", "go=", lostHome).Run())
	restart()
	r.runBlock("A site is down", 0)

	restart = r.kill("signer:main@dc-a")
	r.waitForPrecommit("main")
	restart()
	r.runBlock("Upgrade", 0)

	r.runBlock("Migration", 0)
	r.runBlock("Migration", 1)
	r.runBlock("Migration", 1)
	r.runBlock("Migration", 2)
	r.waitForPrecommit("next")
}

func TestRunbookForLostMajority(t *testing.T) {
	r := startRehearsal(t)
	restart := r.kill("signer:main")
	r.runBlock("A majority is lost for good", 0)
	r.waitForPrecommit("next")
	restart()
	r.waitForStatus("main", "the old cluster has lost custody",
		func(status admin.Status) bool { return status.Keys[0].Moved })
	r.waitForPrecommit("next")
}

// Half of the power stops, and the operator's site returns from a backup.
func TestRunbookForHaltedChain(t *testing.T) {
	r := startRehearsal(t)
	observers, err := r.network.SelectMembers([]string{"node:1"})
	require.NoError(t, err)
	r.environment = append(r.environment, "RPC="+observers[0].GetURL())
	operator := []string{"primary", "standby", "signer:main"}
	_, err = r.network.ApplyEvent(t.Context(), scenario.Event{Do: scenario.Snapshot, Who: operator, ID: "backup"})
	require.NoError(t, err)
	r.waitForPrecommit("main")
	r.kill("validator:4")
	restart, err := r.network.ApplyEvent(t.Context(), scenario.Event{Do: scenario.PowerLoss, Who: operator})
	require.NoError(t, err)
	_, err = r.network.ApplyEvent(t.Context(), scenario.Event{Do: scenario.Restore, Who: operator, ID: "backup"})
	require.NoError(t, err)

	diagnosis := regexp.MustCompile(`(?s) is halted .*reachable power: 20 of 40.*missing: \w+ "validator-3"`)
	shell.WaitUntil(t, "the status names the operator's validator", func() bool {
		return diagnosis.MatchString(r.runBlock("The chain is halted", 0))
	})
	require.NoError(t, restart())
	require.Contains(t, r.runBlock("The chain is halted", 1), " is live ")
	r.waitForPrecommit("main")
}
