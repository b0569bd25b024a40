package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
)

func newSignerCheckStopCommand() *cobra.Command {
	var spec admin.StopSpec
	var sites []string
	var wait time.Duration
	command := &cobra.Command{
		Use:   "check-stop",
		Short: "Say whether replicas, nodes or a site can stop without a missed block",
		Long: "Exits with 0 only if every key would keep a fast majority, a key holder and a node that asks for each\n" +
			"precommit in time, and a CometBFT key also an RPC. It stops nothing. All flags together name one set of processes.",
		Example: "  haltsafe signer check-stop --home cluster/admin --replica a --node 'primary-*'\n" +
			"  haltsafe signer check-stop --home cluster/admin --site 10.0.1.0/24 --wait 2m",
		Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(command)
	setReadOnlyAction(command, func(cluster *admin.Admin, _ []string) error {
		for _, text := range sites {
			network, err := parseNetwork(text)
			if err != nil {
				return err
			}
			spec.Networks = append(spec.Networks, network)
		}
		if len(spec.Replicas)+len(spec.Nodes)+len(spec.Networks) == 0 {
			return errors.New("the command names no process, expected --replica, --node or --site")
		}
		report, err := cluster.CheckStop(command.Context(), spec, wait)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(command, report)
		} else {
			report.WriteText(command.OutOrStdout())
		}
		if err == nil && !report.CanStop {
			return errors.New("the stop may cost blocks")
		}
		return err
	})
	flags := command.Flags()
	flags.StringSliceVar(&spec.Replicas, "replica", nil, "name of a replica (repeatable)")
	flags.StringSliceVar(&spec.Nodes, "node", nil,
		"name of a Haltsafe node, with * as a wildcard, or privval address of a CometBFT node (repeatable)")
	flags.StringSliceVar(&sites, "site", nil, "every replica and node at this IP address, or in this range (repeatable)")
	flags.StringSliceVar(&spec.ExceptKeys, "except", nil, "keys that may miss blocks")
	flags.DurationVar(&wait, "wait", 0, "wait this long for the answer to become yes")
	return command
}

func parseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Prefix(address.BitLen())
	}
	network, err := netip.ParsePrefix(text)
	if err != nil {
		return network, fmt.Errorf("--site is %q, expected an IP address or a range such as 10.0.1.0/24", text)
	}
	return network, nil
}
