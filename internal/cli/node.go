package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "node", Short: "Create, run and inspect a node", Example: "  haltsafe node start --home node1",
	}
	command.AddCommand(newNodeInitCommand(), newNodeStartCommand(), newNodeAddressCommand(), newNodeStatusCommand())
	return command
}

func addNodeHomeFlag(command *cobra.Command) *string {
	home := new(string)
	addRequiredFlag(command, home, "home", "the node's home directory")
	return home
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Write a node's home directory",
		Long: "Writes node.toml, the genesis file and a peer identity. The node holds no consensus key:\n" +
			"it votes once a signer credential is in HOME/config/signers.",
		Example: "  haltsafe node init --home node1 --genesis genesis.json\n" +
			"  haltsafe node init --home node2 --genesis http://127.0.0.1:26657/genesis.json --seed ID@127.0.0.1:26656 \\\n" +
			"      --p2p 127.0.0.1:26666 --rpc 127.0.0.1:26667",
		Args: cobra.NoArgs,
	}
	home, asJSON, config := addNodeHomeFlag(command), addJSONFlag(command), node.DefaultConfig()
	flags := command.Flags()
	genesisSource := flags.String("genesis", "", "path or http(s) URL of the genesis file")
	cobra.CheckErr(command.MarkFlagRequired("genesis"))
	flags.StringVar(&config.Moniker, "moniker", config.Moniker, "the name that peers and RPC clients see")
	addNodeAddressFlags(command, &config)
	flags.StringSliceVar(&config.P2P.PersistentPeers, "sentry", nil,
		"ID@HOST:PORT of a sentry; the node talks to no other peer (repeatable)")
	command.MarkFlagsMutuallyExclusive("seed", "sentry")
	flags.BoolVar(&config.Standby, "standby", false, "this is the second node of its key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := node.FetchGenesis(command.Context(), *genesisSource)
		if err != nil {
			return err
		}
		config.P2P.Private = flags.Changed("sentry")
		if config.P2P.Private && len(config.P2P.PersistentPeers) == 0 {
			return errors.New("--sentry is empty, expected ID@HOST:PORT")
		}
		if !hasNodeHome(*home, config, genesis) {
			if err := node.Init(*home, config, p2p.GenerateKey(), genesis); err != nil {
				return err
			}
		}
		hash, err := genesis.Hash()
		if err != nil {
			return err
		}
		address, err := node.LoadPeerAddress(*home)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, map[string]any{
				"home": *home, "chain_id": genesis.ChainID, "genesis_hash": hash, "peer_address": address,
			})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"home:          %s\nchain:         %s\ngenesis hash:  %v\npeer address:  %s\n", *home, genesis.ChainID, hash,
			address)
		return err
	}
	return command
}

// hasNodeHome reports whether home has genesis, and the settings of config that `node init` has flags for.
func hasNodeHome(home string, config node.Config, genesis *chain.Genesis) bool {
	formatSettings := func(config node.Config) string {
		return fmt.Sprintf("%q %q %q %q %q %q %t %q", config.Moniker, config.P2P.Seeds, config.P2P.PersistentPeers,
			config.P2P.Listen, config.P2P.Advertise, config.RPC.Listen, config.Standby, config.ProxyApp)
	}
	existing, err := node.LoadConfig(home)
	if err != nil || formatSettings(existing) != formatSettings(config) {
		return false
	}
	existingGenesis, err := node.ReadGenesis(node.GenesisPath(home))
	return err == nil && isSameGenesis(existingGenesis, genesis)
}

// addNodeAddressFlags adds the flags that `node init` stores, and that `node start` takes for one run.
func addNodeAddressFlags(command *cobra.Command, config *node.Config) {
	flags := command.Flags()
	flags.StringSliceVar(&config.P2P.Seeds, "seed", nil, "ID@HOST:PORT of a running node (repeatable)")
	flags.StringVar(&config.P2P.Listen, "p2p", config.P2P.Listen, "listen address for peers")
	flags.StringVar(&config.P2P.Advertise, "advertise", "", "the address that peers dial, if it differs from --p2p")
	flags.StringVar(&config.RPC.Listen, "rpc", config.RPC.Listen, "listen address for RPC, dashboard and metrics")
	flags.StringVar(&config.ProxyApp, "proxy-app", "", "tcp:// or unix:// address of an external ABCI application")
}

func newNodeStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "start", Short: "Run a node in the foreground", Example: "  haltsafe node start --home node1",
		Long: "Each flag overrides its setting in node.toml for this run.",
		Args: cobra.NoArgs,
	}
	home := addNodeHomeFlag(command)
	var overrides node.Config
	addNodeAddressFlags(command, &overrides)
	haltHeight := command.Flags().Int64("halt-height", 0, "the last height to commit; overrides halt_height of node.toml")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := node.LoadConfig(*home)
		if err != nil {
			return err
		}
		if command.Flags().Changed("halt-height") {
			config.HaltHeight = *haltHeight
		}
		for name, override := range map[string]func(){
			"seed":      func() { config.P2P.Seeds = overrides.P2P.Seeds },
			"p2p":       func() { config.P2P.Listen = overrides.P2P.Listen },
			"advertise": func() { config.P2P.Advertise = overrides.P2P.Advertise },
			"rpc":       func() { config.RPC.Listen = overrides.RPC.Listen },
			"proxy-app": func() { config.ProxyApp = overrides.ProxyApp },
		} {
			if command.Flags().Changed(name) {
				override()
			}
		}
		node.ConfigureRuntime(command.Context())
		environment := platform.NewProduction()
		environment.RunInBackground = platform.RunAtLowPriority
		return node.RunWithConfig(command.Context(), *home, config, environment)
	}
	return command
}

func newNodeAddressCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "address", Short: "Print the address that other nodes use as a seed",
		Example: "  haltsafe node address --home node1", Args: cobra.NoArgs,
	}
	home, asJSON := addNodeHomeFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		address, err := node.LoadPeerAddress(*home)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, map[string]string{"peer_address": address})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), address)
		return err
	}
	return command
}
