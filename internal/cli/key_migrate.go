package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func newKeyMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate [NAME...]",
		Short: "Move keys to another cluster",
		Long: "Moves the named keys, or all, with no missed block. First run it with --prepare and --credentials,\n" +
			"and give each node its new credential file beside the old one. It can be repeated after a failure at\n" +
			"any step.",
		Example: "  haltsafe key migrate --home old/admin --to new/admin --prepare --credentials nodes\n" +
			"  haltsafe key migrate --home old/admin --to new/admin",
	}
	setKeyMoveAction(command, &admin.MigrateOptions{}, admin.PrepareMigration, admin.MigrateKeys)
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
}

// setKeyMoveAction gives command the flags and the steps that a migration and a recovery share.
func setKeyMoveAction(
	command *cobra.Command,
	flags *admin.MigrateOptions,
	prepare func(ctx context.Context, source, target *admin.Admin, options admin.MigrateOptions) ([]registry.Key, error),
	move func(ctx context.Context, source, target *admin.Admin, options admin.MigrateOptions) error,
) {
	var sourceHome, targetHome, targetPassphraseFile, credentialDirectory string
	var prepareOnly bool
	var timeout time.Duration
	command.RunE = func(_ *cobra.Command, names []string) (err error) {
		homeOptions := newSignerOptions(false)
		source, err := admin.Open(sourceHome, homeOptions)
		if err != nil {
			return err
		}
		defer func() { source.RecordOutcome(command.Context(), err) }()
		if targetPassphraseFile != "" {
			homeOptions.ReadSecret = func() (keystore.Secret, error) { return keystore.ReadSecretFile(targetPassphraseFile) }
		}
		target, err := admin.Open(cmp.Or(targetHome, sourceHome), homeOptions)
		if err != nil {
			return err
		}
		if target.GetRegistry().Cluster.ID != source.GetRegistry().Cluster.ID {
			defer func() { target.RecordOutcome(command.Context(), err) }()
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		// A recovery must not store the removal of its keys, so a read-only view shows whether a majority answers.
		synchronized := make(chan error, 1)
		go func() { synchronized <- source.CheckMajority(ctx) }()
		options := *flags
		options.Keys = names
		options.ReportProgress = func(waiting map[string]string) {
			fmt.Fprintln(command.ErrOrStderr(), "Waiting:", admin.DescribeWaiting(waiting))
		}
		unusedCount := 0
		options.ReportUnused = func(reasons map[string]string) {
			unusedCount += len(reasons)
			fmt.Fprintf(command.OutOrStdout(), "Copied, but not signing: %s. To wait for such a key, name it.\n",
				admin.DescribeWaiting(reasons))
		}
		// move prepares the keys itself, so only credentials need that done before it.
		var keys []registry.Key
		if prepareOnly || credentialDirectory != "" {
			keys, err = prepare(ctx, source, target, options)
		}
		if err == nil && credentialDirectory != "" {
			err = installTargetCredentials(command, source, target, keys, credentialDirectory)
		}
		outcome := "holds"
		if err == nil && !prepareOnly {
			outcome, err = "signs for", move(ctx, source, target, options)
		}
		if err == nil {
			warnOfOutdatedRegistry(command, sourceHome, <-synchronized)
			printMissingStaff(command, source, target)
			keyCount := source.CountMovedKeys(options) - unusedCount
			fmt.Fprintf(command.OutOrStdout(), "Cluster %s %s %d keys of cluster %s.\n", target.GetRegistry().Cluster.Name,
				outcome, keyCount, source.GetRegistry().Cluster.Name)
		}
		return err
	}
	addRequiredFlag(command, &sourceHome, "home", "admin home of the cluster that the keys leave, or a key holder's home")
	command.Flags().StringVar(&targetHome, "to", "", "admin home of the cluster that receives them")
	command.Flags().
		StringVar(&targetPassphraseFile, "to-passphrase-file", "", "passphrase of the receiving cluster, if it differs")
	command.Flags().
		StringVar(&credentialDirectory, "credentials", "",
			"write DIR/NODE/config/signers/CLUSTER.toml for every node of the keys")
	command.Flags().StringSliceVar(&flags.ExceptKeys, "except", nil, "leave out these keys, as of an ended chain")
	command.Args = func(_ *cobra.Command, names []string) error {
		if len(names) > 0 && len(flags.ExceptKeys) > 0 {
			return errors.New("the command has key names and --except, expected only one of them")
		}
		return nil
	}
	command.Flags().BoolVar(&prepareOnly, "prepare", false, "only copy the keys, fenced, to the receiving cluster")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "give up after this long")
}

func printMissingStaff(command *cobra.Command, source, target *admin.Admin) {
	for _, role := range []pki.Role{pki.RoleObserver, pki.RoleAdmin} {
		if names := source.ListMissingStaff(target, role); len(names) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "The %s homes of %s do not work with cluster %s. "+
				"Issue them again there, with `haltsafe signer credential %[1]s`.\n",
				role, strings.Join(names, ", "), target.GetRegistry().Cluster.Name)
		}
	}
}

func installTargetCredentials(
	command *cobra.Command, source, target *admin.Admin, keys []registry.Key, directory string,
) error {
	nodes, omitted, err := source.ListMigratingNodes(command.Context(), target, keys)
	if err != nil {
		return err
	}
	for _, node := range omitted {
		fmt.Fprintf(command.ErrOrStderr(), "Node %s gets no credential for key %s, because a later one has its name. "+
			"If it still uses that key, run `haltsafe signer credential issue`.\n", node.Name, node.Key)
	}
	return installNodeCredentials(command, target, nodes, func(node string) string {
		return filepath.Join(directory, node)
	})
}
