package waitbench

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/signercluster"
)

// newSetupSuite follows steps 1 to 4 of docs/operating/signer-setup.md.
func newSetupSuite(keyCount int) suite {
	return suite{fmt.Sprint("setup/keys=", keyCount), func(ctx context.Context, bench *bench) error {
		cluster, err := bench.startCluster(ctx, "main")
		if err != nil {
			return err
		}
		defer cluster.Close()
		names := listKeyNames(keyCount)
		if err := bench.timeCommand(ctx, cluster, append([]string{"key", "generate", "--chain-id", homes.ChainID},
			names...)); err != nil {
			return err
		}
		arguments := []string{"signer", "credential", "issue", "--node-home", cluster.Join("nodes", "{name}")}
		for _, name := range names {
			arguments = append(arguments, "primary-"+name+"="+name, "standby-"+name+"="+name)
		}
		return bench.timeCommand(ctx, cluster, arguments)
	}}
}

// newImportSuite imports stock keys from tmkms files, and moves them to a second cluster.
func newImportSuite(keyCount int) suite {
	return suite{fmt.Sprint("import/keys=", keyCount), func(ctx context.Context, bench *bench) error {
		source, err := bench.startCluster(ctx, "source")
		if err != nil {
			return err
		}
		defer source.Close()
		if err := bench.timeImport(ctx, source, listKeyNames(keyCount)); err != nil {
			return err
		}
		target, err := bench.startCluster(ctx, "target")
		if err != nil {
			return err
		}
		defer target.Close()
		if err := bench.timeCommand(ctx, source, target.GetMigrationArguments()); err != nil {
			return err
		}
		// Without a chain, only a generated stock key becomes ready.
		signing, err := bench.startCluster(ctx, "signing")
		if err != nil {
			return err
		}
		defer signing.Close()
		generate := append([]string{"key", "generate", "--chain-id", homes.ChainID, "--stock"}, listKeyNames(keyCount)...)
		if err := errors.Join(bench.timeCommand(ctx, signing, generate), signing.WaitUntilReady(ctx)); err != nil {
			return err
		}
		return bench.timeStatusAndRestart(ctx, signing, keyCount)
	}}
}

// startCluster uses a passphrase, so that the timings include its stretching.
func (b *bench) startCluster(ctx context.Context, name string) (cluster *signercluster.Cluster, err error) {
	directory := filepath.Join(b.directory, name)
	options := signercluster.Options{
		Name: name, Executable: b.Executable, Directory: directory, PassphraseFile: directory + ".passphrase",
	}
	if err := os.WriteFile(options.PassphraseFile, []byte(rand.Text()), 0o600); err != nil {
		return nil, err
	}
	err = b.timeStep("signer init and start: "+name, func() error {
		if cluster, err = signercluster.Init(ctx, options); err != nil {
			return err
		}
		return cluster.StartAll(ctx)
	})
	if err != nil && cluster != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, err
}

// timeCommand names the step after the first two arguments.
func (b *bench) timeCommand(ctx context.Context, cluster *signercluster.Cluster, arguments []string) error {
	return b.timeStep(strings.Join(arguments[:2], " "), func() error {
		_, err := cluster.RunAdminCommand(ctx, arguments...)
		return err
	})
}

func (b *bench) timeImport(ctx context.Context, cluster *signercluster.Cluster, names []string) error {
	history := protocol.ProtectionState{HighWaterMark: chain.Position{Height: 7, Step: chain.StepPrevote}}
	for _, name := range names {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		path := filepath.Join(b.directory, name)
		record := interchange.Record{PublicKey: chain.PublicKey(publicKey), ProtectionState: history}
		if err := errors.Join(interchange.WriteKey(interchange.FormatTmkms, path+".key", privateKey),
			interchange.WriteRecords(interchange.FormatTmkms, path+".json", interchange.Chain{ID: homes.ChainID},
				record)); err != nil {
			return err
		}
	}
	path := filepath.Join(b.directory, "{name}")
	return b.timeCommand(ctx, cluster, append([]string{
		"key", "import", "--chain-id", homes.ChainID, "--stock", "--format", "tmkms", "--key-file", path + ".key",
		"--state-file", path + ".json",
	}, names...))
}

func (b *bench) timeStatusAndRestart(ctx context.Context, cluster *signercluster.Cluster, keyCount int) error {
	if err := b.timeStep("signer status", func() error {
		output, err := cluster.RunAdminCommand(ctx, "signer", "status", "--json")
		if count := strings.Count(output, `"can_sign": true`); err == nil && count != keyCount {
			return fmt.Errorf("%d keys can sign, expected %d; output is %.500q", count, keyCount, output)
		}
		return err
	}); err != nil {
		return err
	}
	replica := signercluster.ReplicaNames[0]
	cluster.StopReplicas(replica)
	return b.timeStep("replica restart", func() error {
		return errors.Join(cluster.StartReplica(replica, cluster.Join(replica)), cluster.WaitUntilReady(ctx))
	})
}

func listKeyNames(count int) (names []string) {
	for index := range count {
		names = append(names, homes.FormatKeyName(index+1))
	}
	return names
}
