package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// setLocalHomeAction adds --home to a command that works on the files of any home.
func setLocalHomeAction(command *cobra.Command, action func(*home.Home) (message string, err error)) {
	var homePath string
	addRequiredFlag(command, &homePath, "home", "home of a replica, or the admin home")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		opened, err := home.Open(homePath, newSignerOptions(false).ReadSecret)
		if err != nil {
			return err
		}
		message, err := action(opened)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), message)
		}
		return err
	}
}

func newSignerBackupCommand() *cobra.Command {
	var output string
	command := &cobra.Command{
		Use:   "backup",
		Short: "Save a home's configuration and keys, encrypted with the passphrase",
		Long: "Works on the admin home and on a running replica. The archive has no protection log, so a restored replica\n" +
			"always starts fenced. An admin home first fetches the keys that other homes have added.",
		Example: "  haltsafe signer backup --home cluster/admin --output admin.backup",
	}
	setLocalHomeAction(command, func(source *home.Home) (string, error) {
		// A replica receives each change from its peers. An admin home must ask.
		var synchronizationErr error
		if source.GetCredential().Subject.Role == pki.RoleAdmin {
			options := newSignerOptions(false)
			options.Invocation = control.Invocation{}
			synchronizationErr = admin.New(source, options).Synchronize(command.Context())
		}
		if err := source.WriteBackup(output); err != nil {
			return "", err
		}
		warnOfOutdatedRegistry(command, source.Path, synchronizationErr)
		keyCount := 0
		if source.HoldsKeys() {
			keyCount = len(source.GetRegistry().ListKeys())
		}
		return fmt.Sprintf("Wrote %s with %d keys. It is useless without the passphrase.", output, keyCount), nil
	})
	addRequiredFlag(command, &output, "output", "file to write; an earlier backup is replaced unless it has other keys")
	return command
}

func newSignerRestoreCommand() *cobra.Command {
	var homePath, registryPath string
	command := &cobra.Command{
		Use:     "restore ARCHIVE",
		Short:   "Create a home from a backup",
		Example: "  haltsafe signer restore a.backup --home cluster/a",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			readSecret := newSignerOptions(false).ReadSecret
			if registryPath != "" {
				return home.RestoreBackupWithRegistry(arguments[0], homePath, registryPath, readSecret)
			}
			return home.RestoreBackup(arguments[0], homePath, readSecret)
		},
	}
	addRequiredFlag(command, &homePath, "home", "directory to create; it must be missing or empty")
	command.Flags().StringVar(&registryPath, "registry", "",
		"the admin home's present "+home.RegistryFile+", for a replica that has changed its genesis")
	return command
}

func newSignerPassphraseCommand() *cobra.Command {
	var newPassphrasePath string
	command := &cobra.Command{
		Use:     "change-passphrase",
		Short:   "Change the passphrase of one home",
		Long:    "The replica may be running. It needs the new passphrase at its next start.",
		Example: "  haltsafe signer change-passphrase --home cluster/admin --new-passphrase-file new-passphrase",
	}
	setLocalHomeAction(command, func(target *home.Home) (string, error) {
		secret, err := keystore.ReadSecretFile(newPassphrasePath)
		if err != nil {
			return "", err
		}
		return "Changed the passphrase. Earlier backups still open with the old one, and can fetch later keys\n" +
			"until you run `haltsafe signer credential rotate` for this home.", target.ChangeSecret(secret)
	})
	addRequiredFlag(command, &newPassphrasePath, "new-passphrase-file", "file with the new passphrase")
	return command
}
