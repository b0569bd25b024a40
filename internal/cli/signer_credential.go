package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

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
		newCredentialRevokeCommand(), newCredentialRotateCommand(),
	)
	return command
}

func newCredentialIssueCommand() *cobra.Command {
	var key, nodeHome string
	command := &cobra.Command{
		Use:   "issue NODE[=KEY]...",
		Short: "Let Haltsafe nodes use one key each",
		Long: "Writes NODE_HOME/config/signers/CLUSTER.toml. For a node on another machine, give any directory and copy " +
			"the\n" +
			"file to the same path in the node's home. A running node loads it within a second, unless it started with no " +
			"credential.\n" +
			"The command needs the key passphrase: the key endorses the node, which ranks it as a relay.\n" +
			"The cluster must be running, or all of its homes must still lie, stopped, beside the admin home.\n" +
			"In NODE_HOME, " + namePlaceholder + " stands for each NODE.",
		Example: "  haltsafe signer credential issue primary-1 --home cluster/admin --key validator-1 --node-home " +
			"nodes/primary-1\n" +
			"  haltsafe signer credential issue {primary,standby}-1=validator-1 --home cluster/admin --node-home 'nodes/" +
			namePlaceholder + "'",
		Args: cobra.MinimumNArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, arguments []string) error {
		if len(arguments) > 1 && !strings.Contains(nodeHome, namePlaceholder) {
			return fmt.Errorf("--node-home is %q for %d nodes, expected a path with %s", nodeHome, len(arguments),
				namePlaceholder)
		}
		nodes, err := parseNodeSpecs(arguments, key)
		if err != nil {
			return err
		}
		return installNodeCredentials(command, cluster, nodes, func(node string) string {
			return strings.ReplaceAll(nodeHome, namePlaceholder, node)
		})
	})
	command.Flags().StringVar(&key, "key", "", "name of the key, for each NODE without =KEY")
	addRequiredFlag(command, &nodeHome, "node-home", "home directory of the node")
	return command
}

func parseNodeSpecs(arguments []string, defaultKey string) ([]admin.NodeSpec, error) {
	nodes, isListed := make([]admin.NodeSpec, len(arguments)), map[string]bool{}
	for index, argument := range arguments {
		name, key, hasKey := strings.Cut(argument, "=")
		if !hasKey {
			key = defaultKey
		}
		switch {
		case key == "":
			return nil, fmt.Errorf("node %q has no key, expected NODE=KEY or --key", name)
		case isListed[name]:
			return nil, fmt.Errorf("node %q is listed twice, expected one key for each node", name)
		}
		nodes[index], isListed[name] = admin.NodeSpec{Name: name, Key: key}, true
	}
	return nodes, nil
}

func installNodeCredentials(
	command *cobra.Command,
	cluster *admin.Admin,
	nodes []admin.NodeSpec,
	getNodeHome func(node string) string,
) error {
	keysByNode := map[string]string{}
	for _, node := range nodes {
		if other, found := keysByNode[node.Name]; found {
			return fmt.Errorf("node %q has credentials for keys %q and %q: revoke the unused one, or leave out "+
				"--credentials and run `haltsafe signer credential issue`", node.Name, other, node.Key)
		}
		keysByNode[node.Name] = node.Key
	}
	credentials, err := cluster.IssueNodeCredentials(command.Context(), nodes)
	if err != nil {
		return err
	}
	for index, credential := range credentials {
		nodeHome := getNodeHome(nodes[index].Name)
		certificate, err := credential.ParseCertificate()
		if err == nil {
			err = credential.Install(nodeHome)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s for %v.\n", client.CredentialPath(nodeHome, credential.Cluster),
			certificate.Subject)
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
		Short:   "Revoke one certificate, or all certificates of a node or an observer",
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
		Short:   "Replace the certificate of a running replica or of the admin home",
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
		Use:     "observer NAME",
		Short:   "Write a read-only home for on-call staff",
		Long:    "It holds no consensus key, needs no passphrase, and runs only the status, journal and list commands.",
		Example: "  haltsafe signer credential observer on-call --home cluster/admin --output on-call",
		Args:    cobra.ExactArgs(1),
	}
	setOfflineAction(command, func(cluster *admin.Admin, names []string) error {
		return cluster.CreateObserverHome(command.Context(), names[0], output)
	})
	addRequiredFlag(command, &output, "output", "directory for the new home")
	return command
}
