package cli

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func newSignerCredentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "credential",
		Short:   "Issue, list, revoke and rotate certificates",
		Example: "  haltsafe signer credential list --home cluster/admin",
	}
	command.AddCommand(
		newCredentialIssueCommand(), newCredentialObserverCommand(), newCredentialListCommand(),
		newCredentialRevokeCommand(), newCredentialRotateCommand(), newCredentialAdministratorCommand(),
	)
	return command
}

func newCredentialIssueCommand() *cobra.Command {
	var keys []string
	var nodeHome string
	var hasAllKeys, isAdding, keepsCurrent bool
	command := &cobra.Command{
		Use:   "issue NODE[=KEY,...]...",
		Short: "Let Haltsafe nodes use a set of keys each",
		Long: "Writes NODE_HOME/config/signers/CLUSTER.toml. For a node on another machine, give any directory and copy " +
			"the\n" +
			"file to the same path in the node's home. A running node loads it within a second.\n" +
			"The file replaces the node's earlier one for this cluster, so it lists all keys that the node is to use.\n" +
			"The command needs the key passphrase: each key endorses the node, which ranks it among its peers.\n" +
			"The cluster must be running, or all of its homes must still lie, stopped, beside the admin home.\n" +
			"In NODE_HOME, " + namePlaceholder + " stands for each NODE.",
		Example: "  haltsafe signer credential issue primary-1 --home cluster/admin --key validator-1 --node-home " +
			"nodes/primary-1\n" +
			"  haltsafe signer credential issue {primary,standby}-1=validator-1 --home cluster/admin --node-home 'nodes/" +
			namePlaceholder + "'\n" +
			"  haltsafe signer credential issue primary standby --all-keys --home cluster/admin --node-home 'nodes/" +
			namePlaceholder + "'",
		Args: cobra.MinimumNArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, arguments []string) error {
		if len(arguments) > 1 && !strings.Contains(nodeHome, namePlaceholder) {
			return fmt.Errorf("--node-home is %q for %d nodes, expected a path with %s", nodeHome, len(arguments),
				namePlaceholder)
		}
		getNodeHome := func(node string) string { return strings.ReplaceAll(nodeHome, namePlaceholder, node) }
		selectNodes := func() ([]admin.NodeSpec, error) {
			defaultKeys := slices.Clone(keys)
			for _, key := range cluster.GetRegistry().ListKeys() {
				if hasAllKeys && !key.Stock {
					defaultKeys = append(defaultKeys, key.Name)
				}
			}
			var keptKeys map[string][]string
			if isAdding {
				keptKeys = cluster.MapNodeKeys()
			}
			nodes, err := parseNodeSpecs(arguments, defaultKeys, keptKeys)
			if err != nil || !keepsCurrent {
				return nodes, err
			}
			return cluster.OmitCurrentNodes(nodes, getNodeHome)
		}
		if keepsCurrent {
			if nodes, err := selectNodes(); err == nil && len(nodes) == 0 {
				fmt.Fprintln(command.OutOrStdout(), "Every node has a valid credential for its keys, so nothing was changed.")
				return nil
			}
		}
		return installSelectedCredentials(command, cluster, selectNodes, getNodeHome)
	})
	command.Flags().StringSliceVar(&keys, "key", nil, "names of the keys, for each NODE without =KEY")
	command.Flags().BoolVar(&hasAllKeys, "all-keys", false, "like --key with every Haltsafe key that the cluster has now")
	command.Flags().BoolVar(&isAdding, "add", false, "also keep the keys of each node's latest credential")
	command.Flags().BoolVar(&keepsCurrent, "if-needed", false,
		"skip a node whose file is valid, and has exactly its keys and the replicas' addresses")
	command.MarkFlagsMutuallyExclusive("key", "all-keys")
	addRequiredFlag(command, &nodeHome, "node-home", "home directory of the node")
	return command
}

// parseNodeSpecs gives a node without keys of its own defaultKeys. Each also gets its element of keptKeys.
func parseNodeSpecs(arguments, defaultKeys []string, keptKeys map[string][]string) ([]admin.NodeSpec, error) {
	var nodes []admin.NodeSpec
	isListed := map[string]bool{}
	for _, argument := range arguments {
		name, keyList, hasKeys := strings.Cut(argument, "=")
		keys := defaultKeys
		if hasKeys {
			keys = strings.FieldsFunc(keyList, func(character rune) bool {
				return character == ',' || unicode.IsSpace(character)
			})
		}
		switch keys = slices.Concat(keptKeys[name], keys); {
		case len(keys) == 0:
			return nil, fmt.Errorf("node %q has no key, expected NODE=KEY, --key or --all-keys", name)
		case isListed[name]:
			return nil, fmt.Errorf("node %q is listed twice, expected NODE=KEY,KEY for several keys", name)
		}
		isListed[name] = true
		for _, key := range keys {
			nodes = append(nodes, admin.NodeSpec{Name: name, Key: key})
		}
	}
	return nodes, nil
}

func installNodeCredentials(
	command *cobra.Command,
	cluster *admin.Admin,
	nodes []admin.NodeSpec,
	getNodeHome func(node string) string,
) error {
	selectNodes := func() ([]admin.NodeSpec, error) { return nodes, nil }
	return installSelectedCredentials(command, cluster, selectNodes, getNodeHome)
}

// installSelectedCredentials warns of each node that loses a key of its latest credential, or of the replaced file.
func installSelectedCredentials(
	command *cobra.Command,
	cluster *admin.Admin,
	selectNodes func() ([]admin.NodeSpec, error),
	getNodeHome func(node string) string,
) error {
	var previousKeys map[string][]string
	credentials, err := cluster.IssueSelectedCredentials(command.Context(), func() ([]admin.NodeSpec, error) {
		previousKeys = cluster.MapNodeKeys()
		return selectNodes()
	})
	if err != nil {
		return err
	}
	currentKeys := cluster.MapNodeKeys()
	for _, credential := range credentials {
		certificate, err := credential.ParseCertificate()
		if err != nil {
			return err
		}
		nodeHome, keys := getNodeHome(certificate.Subject.Name), credential.ListKeys()
		path := client.CredentialPath(nodeHome, credential.Cluster)
		replaced, readErr := client.ReadCredential(path)
		if err := credential.Install(nodeHome); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s for %v.\n", path, certificate.Subject)
		isKept := func(key chain.PublicKey) bool { return slices.Contains(keys, key) }
		name := certificate.Subject.Name
		isListed := func(key string) bool { return slices.Contains(currentKeys[name], key) }
		const advice = "The option --add of `signer credential issue` keeps a node's keys."
		if dropped := slices.DeleteFunc(previousKeys[name], isListed); len(dropped) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Node %s stops using %d keys of its previous credential: %s. %s\n",
				name, len(dropped), strings.Join(dropped, ", "), advice)
		} else if dropped := slices.DeleteFunc(replaced.ListKeys(), isKept); readErr == nil && len(dropped) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Node %s stops using %d keys of the replaced file, such as %v. %s\n",
				name, len(dropped), dropped[0], advice)
		}
	}
	return nil
}

func newCredentialListCommand() *cobra.Command {
	type row struct {
		registry.Credential
		Connected bool `json:"connected"`
	}
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the issued certificates, and which are in use",
		Example: "  haltsafe signer credential list --home cluster/admin",
		Args:    cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) error {
		var links []control.Link
		status := cluster.GetStatus(command.Context())
		for _, replica := range status.Replicas {
			if replica.Reachable {
				links = slices.Concat(links, replica.Nodes, replica.Peers)
			}
		}
		var rows []row
		for _, credential := range cluster.ListCredentials(status) {
			rows = append(
				rows,
				row{
					credential,
					slices.ContainsFunc(links, func(link control.Link) bool { return link.Serial == credential.Serial }),
				},
			)
		}
		if *asJSON {
			return printJSON(command, map[string]any{"credentials": rows})
		}
		table, allKeys := newTable(command), cluster.GetRegistry().ListKeys()
		fmt.Fprintln(table, "SERIAL\tROLE\tNAME\tSTATE\tKEY")
		for _, row := range rows {
			state := "valid"
			if row.Revoked {
				state = "revoked"
			} else if row.Connected {
				state = "connected"
			}
			var keys []string
			for _, key := range allKeys {
				if key.IsUsableBy(row.Subject) {
					keys = append(keys, key.Name)
				}
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", row.Serial, row.Role, row.Name, state, strings.Join(keys, ","))
		}
		return table.Flush()
	})
	return command
}

func newCredentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke SERIAL|NODE...",
		Short:   "Revoke one certificate, or all certificates of a node, an observer or an administrator",
		Example: "  haltsafe signer credential revoke 5D1C0A9E44B7F203 --home cluster/admin",
		Args:    cobra.MinimumNArgs(1),
	}
	mayStopSigning := addStopSigningFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, arguments []string) error {
		return cluster.RevokeCredentials(command.Context(), arguments, *mayStopSigning)
	})
	return command
}

func newCredentialRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate REPLICA|admin",
		Short:   "Replace the certificate of a running replica or of this admin home",
		Long:    "Installs a new certificate and revokes the earlier ones. For a node, use `issue` and then `revoke`.",
		Example: "  haltsafe signer credential rotate a --home cluster/admin",
		Args:    cobra.ExactArgs(1),
	}
	mayStopSigning := addStopSigningFlag(command)
	setAdminAction(command, func(cluster *admin.Admin, arguments []string) error {
		subject, err := cluster.RotateCredential(command.Context(), arguments[0], *mayStopSigning)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Installed the certificate of %v, and revoked the earlier ones.\n", subject)
		}
		return err
	})
	return command
}

func newCredentialObserverCommand() *cobra.Command {
	var output string
	command := &cobra.Command{
		Use:   "observer NAME",
		Short: "Write a read-only home for on-call staff or an audit job",
		Long: "It holds no consensus key, needs no passphrase, and runs only commands that read, such as status,\n" +
			"check-stop, journal and audit export.",
		Example: "  haltsafe signer credential observer on-call --home cluster/admin --output on-call",
		Args:    cobra.ExactArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, names []string) error {
		return cluster.CreateObserverHome(command.Context(), names[0], output)
	})
	addRequiredFlag(command, &output, "output", "directory for the new home")
	return command
}

func newCredentialAdministratorCommand() *cobra.Command {
	var output string
	command := &cobra.Command{
		Use:   "admin NAME",
		Short: "Write an admin home for one person or program",
		Long: "The journal and the audit record list its commands under NAME. It has every right of the first admin\n" +
			"home, and a copy of the keys under the same passphrase.",
		Example: "  haltsafe signer credential admin alice --home cluster/admin --output alice",
		Args:    cobra.ExactArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, names []string) error {
		return cluster.CreateAdministratorHome(command.Context(), names[0], output)
	})
	addRequiredFlag(command, &output, "output", "directory for the new home")
	return command
}
