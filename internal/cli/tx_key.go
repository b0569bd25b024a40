package cli

import (
	"cmp"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

const accountKeyVariable = "HALTSAFE_ACCOUNT_KEY_FILE"

// addKeyFileFlag adds --key-file and returns the getter of the path.
func addKeyFileFlag(command *cobra.Command) func() (string, error) {
	flag := command.Flags().String("key-file", "", "the account's key file (default: $"+accountKeyVariable+")")
	return func() (string, error) {
		if path := cmp.Or(*flag, os.Getenv(accountKeyVariable)); path != "" {
			return path, nil
		}
		return "", fmt.Errorf("no account key: pass --key-file or set %s", accountKeyVariable)
	}
}

func loadAccountKey(getPath func() (string, error)) (*client.Key, error) {
	path, err := getPath()
	if err != nil {
		return nil, err
	}
	return client.LoadKey(path, func() (age.Identity, error) {
		secret, err := keystore.ReadSecret(false)
		return secret.Identity(), err
	})
}

// newKeyFileCommand returns a command that prints the address which run returns for the key file.
func newKeyFileCommand(name, short string, run func(path string) (client.Address, error)) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: short, Example: "  haltsafe tx " + name + " --key-file account.json", Args: cobra.NoArgs,
	}
	getPath, asJSON := addKeyFileFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, err := getPath()
		if err != nil {
			return err
		}
		address, err := run(path)
		if err != nil {
			return err
		}
		return printResult(command, *asJSON, map[string]client.Address{"address": address}, address.String()+"\n")
	}
	return command
}

func newKeygenCommand() *cobra.Command {
	var isUnencrypted bool
	command := newKeyFileCommand("keygen", "Create an account key and print its address",
		func(path string) (client.Address, error) {
			var recipient age.Recipient
			if !isUnencrypted {
				secret, err := keystore.ReadSecret(true)
				if err != nil {
					return client.Address{}, fmt.Errorf("%w (a test key can use --unencrypted)", err)
				}
				recipient = secret.Recipient()
			}
			key := client.GenerateKey()
			return key.Address(), key.Save(path, recipient)
		})
	command.Flags().BoolVar(&isUnencrypted, "unencrypted", false, "store the key without a passphrase")
	return command
}

func newAddressCommand() *cobra.Command {
	return newKeyFileCommand("address", "Print the address of an account key", client.ReadKeyAddress)
}
