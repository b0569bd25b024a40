//go:build integration

// Package admin_test administers signer clusters through the command line while real nodes sign with them.
package admin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/server"
)

const (
	// binaryVariable names a haltsafe binary to test instead of this tree's.
	binaryVariable = "HALTSAFE_TEST_BINARY"
	// recordingReplicaArgument makes the test binary run a replica that records its signatures.
	recordingReplicaArgument = "recording-replica"
	signatureFile            = "signatures.jsonl"
	vmClockFile              = "vmclock"
)

var executable = os.Getenv(binaryVariable)

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == recordingReplicaArgument {
		log.Fatal(runRecordingReplica(os.Args[2]))
	}
	if executable == "" {
		directory, err := os.MkdirTemp("", "haltsafe-admin-test-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		executable = filepath.Join(directory, "haltsafe")
		if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/haltsafe").CombinedOutput(); err != nil {
			log.Panicf("go build: %v: %s", err, output)
		}
	}
	m.Run()
}

// signatureRecorder appends each signature to a file before it leaves the process, so that a kill loses none.
type signatureRecorder struct {
	platform.NopObserver
	file *os.File
}

func (r signatureRecorder) ObserveSignatures(signatures []platform.IssuedSignature) {
	for _, signature := range signatures {
		if err := json.NewEncoder(r.file).Encode(signature); err != nil {
			panic(err)
		}
	}
}

func runRecordingReplica(home string) error {
	path := fmt.Sprint(signatureFile, os.Getpid(), ".", filepath.Dir(home))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	environment := platform.NewProduction()
	environment.FS = errorfs.Wrap(environment.FS, errorfs.InjectorFunc(injectLogFault))
	environment = injectSiteFaults(environment, home)
	environment.Observer = signatureRecorder{file: file}
	return server.Run(context.Background(), home, environment, server.Options{
		ReadSecret: func() (keystore.Secret, error) { return keystore.ReadSecret(false) }, VMClockPath: vmClockFile,
		StateDirectory: server.GetUserStateDirectory(),
	})
}

// readSignatures returns everything that the recording replicas of the matching clusters have released.
func (d *deployment) readSignatures(clusterPattern string) (signatures []platform.IssuedSignature) {
	for _, content := range d.readFiles(signatureFile + "*." + clusterPattern) {
		// The signature of a torn last line never left its process.
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			var signature platform.IssuedSignature
			require.NoError(d.t, json.Unmarshal(line, &signature))
			signatures = append(signatures, signature)
		}
	}
	return signatures
}

func (d *deployment) readFiles(pattern string) (contents [][]byte) {
	paths, err := filepath.Glob(d.Join(pattern))
	require.NoError(d.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(d.t, err)
		contents = append(contents, content)
	}
	return contents
}

// findLostVotes notes the votes at height that are in no stock node's consensus log. With the signer's logs lost too,
// all disks equal those of a run that never signed them, in which the key must sign their slots.
func (d *deployment) findLostVotes(height int64) {
	consensusLogs := bytes.Join(d.readFiles("nodes/*/data/cs.wal/*"), nil)
	for _, signature := range d.readSignatures("*") {
		if vote := signature.Message; vote.Height == height && vote.Step != chain.StepProposal {
			d.lostVotes[vote.Signature] = !bytes.Contains(consensusLogs, vote.Signature[:])
		}
	}
}

// requireNoDoubleSignature compares all released signatures but lostVotes. ed25519 is deterministic, except that each
// epoch has its own signature for the one message of a nonce claim.
func (d *deployment) requireNoDoubleSignature() {
	signed := map[string][]chain.SignedMessage{}
	for _, signature := range d.readSignatures("*") {
		slot, vote := fmt.Sprint(signature.PublicKey, signature.Message.Position), signature.Message
		for _, earlier := range signed[slot] {
			isSameClaim := earlier.Message == vote.Message && lease.IsNonceClaimTimestamp(vote.Block.Time)
			if earlier.Signature != vote.Signature && !isSameClaim {
				require.True(d.t, d.lostVotes[earlier.Signature] || d.lostVotes[vote.Signature],
					"double signature: %v and %v", earlier, vote)
				d.logf("slot %v was signed again after the logs and every node had lost its vote", vote.Position)
			}
		}
		signed[slot] = append(signed[slot], vote)
	}
	require.NotEmpty(d.t, signed)
	require.Empty(d.t, d.Run("grep -ihE 'conflicting vote|non-deterministic signature' logs/*-outsider || true"))
}
