package signer_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// writePassphrase returns a file with a passphrase, so that the timings include its stretching.
func writePassphrase(b *testing.B) string {
	path := filepath.Join(b.TempDir(), "passphrase")
	require.NoError(b, os.WriteFile(path, []byte("correct horse battery staple\n"), 0o600))
	return path
}

func listKeyNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("validator-", index+1))
	}
	return names
}

// reportStep reports the duration of the last execution of step.
func reportStep(b *testing.B, name string, step func()) {
	start := time.Now()
	step()
	b.ReportMetric(time.Since(start).Seconds(), name+"-s")
}

// BenchmarkSetup follows steps 1 to 4 of docs/signer-setup.md.
func BenchmarkSetup(b *testing.B) {
	passphraseFile, names := writePassphrase(b), listKeyNames(60)
	for b.Loop() {
		var c *cluster
		reportStep(b, "init", func() { c = initCluster(b, "main", passphraseFile) })
		reportStep(b, "start", c.startAll)
		reportStep(b, "generate", func() { c.runAdmin(append([]string{"key", "generate", "--chain-id", chainID}, names...)...) })
		reportStep(b, "credentials", func() {
			arguments := []string{"signer", "credential", "issue", "--node-home", c.join("nodes", "{name}")}
			for _, name := range names {
				arguments = append(arguments, "primary-"+name+"="+name, "standby-"+name+"="+name)
			}
			c.runAdmin(arguments...)
		})
		c.stopReplicas(replicaNames...)
	}
}

// BenchmarkImportAndMigrate imports stock keys from tmkms files, and moves them to a second cluster.
func BenchmarkImportAndMigrate(b *testing.B) {
	for _, keyCount := range []int{1, 600, 6000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			passphraseFile, names := writePassphrase(b), listKeyNames(keyCount)
			directory := writeTmkmsFiles(b, names)
			for b.Loop() {
				source, target := initCluster(b, "source", passphraseFile), initCluster(b, "target", passphraseFile)
				source.startAll()
				target.startAll()
				reportStep(b, "import", func() {
					source.runAdmin(append([]string{
						"key", "import", "--chain-id", chainID, "--stock", "--format", "tmkms",
						"--key-file", filepath.Join(directory, "{name}.key"), "--state-file", filepath.Join(directory, "{name}.json"),
					}, names...)...)
				})
				reportStep(b, "migrate", func() { source.runAdmin(source.getMigrationArguments(target)...) })
				require.Contains(b, target.runAdmin("signer", "status"), fmt.Sprintf("%d of %d keys can sign", keyCount, keyCount))
				source.stopReplicas(replicaNames...)
				target.stopReplicas(replicaNames...)
			}
		})
	}
}

func writeTmkmsFiles(b *testing.B, names []string) (directory string) {
	directory = b.TempDir()
	for _, name := range names {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(b, err)
		record := interchange.Record{PublicKey: chain.PublicKey(publicKey), History: protocol.History{Mark: newPrevote(7, 1).Position}}
		require.NoError(b, interchange.WriteKey(interchange.FormatTmkms, filepath.Join(directory, name+".key"), privateKey))
		require.NoError(b, interchange.WriteRecords(interchange.FormatTmkms, filepath.Join(directory, name+".json"), interchange.Chain{ID: chainID}, record))
	}
	return directory
}
