package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/predecessor"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
)

func newSignerPinCommand() *cobra.Command {
	var genesisSource, chainID, nodeURL, headerHash, proxyApp string
	var height int64
	var options admin.PinOptions
	command := &cobra.Command{
		Use:   "pin",
		Short: "Set the genesis or header from which the replicas verify a chain",
		Long: "A cluster signs for a Haltsafe chain only after a pin. Pin its genesis file, or a recent header when the\n" +
			"status asks for one. Take the file and the header's hash from a source that you trust.\n" +
			"The genesis hash is permanent from the first block on: a relaunch needs a new chain ID.",
		Example: "  haltsafe signer pin --home cluster/admin --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	mayStopSigning := addStopSigningFlag(command)
	setOfflineAction(command, func(cluster *admin.Admin, _ []string) error {
		genesis, err := node.FetchGenesis(command.Context(), genesisSource)
		if err != nil {
			return err
		}
		if chainID != "" && chainID != genesis.ChainID {
			return fmt.Errorf("%s has chain ID %q, expected %q", genesisSource, genesis.ChainID, chainID)
		}
		if len(genesis.Validators) == 0 && proxyApp == "" && nodeURL == "" {
			return fmt.Errorf("%s leaves its validators to InitChain: add --proxy-app", genesisSource)
		}
		state, err := computeGenesisState(command.Context(), genesis, proxyApp)
		if err != nil {
			return err
		}
		root := proof.NewTrustRoot(state)
		if nodeURL != "" {
			root, err = fetchTrustRoot(command.Context(), state, nodeURL, height, headerHash)
		}
		options.MayStopSigning, options.InitialHeight = *mayStopSigning, genesis.InitialHeight
		if err == nil {
			err = cluster.PinTrustRoot(command.Context(), genesis.ChainID, root, options)
		}
		if err != nil {
			return err
		}
		stored := cluster.GetRegistry().TrustRoots[genesis.ChainID]
		fmt.Fprintf(command.OutOrStdout(), "The replicas verify chain %s with genesis hash %v from height %d.\n",
			genesis.ChainID, stored.GenesisHash, stored.Height)
		if nodeURL == "" && stored.Height > root.Height {
			fmt.Fprintln(command.OutOrStdout(), "They keep that later trust root. "+
				"If it is wrong, and the chain has never had a block, repeat with --never-launched.")
		}
		return nil
	})
	addRequiredFlag(command, &genesisSource, "genesis", "path or URL of the genesis file")
	command.Flags().StringVar(&chainID, "chain-id", "", "fail unless the genesis file has this chain ID")
	command.Flags().StringVar(&nodeURL, "node", "", "RPC URL from which to fetch the header and its validators")
	command.Flags().Int64Var(&height, "height", 0, "height of the header")
	command.Flags().StringVar(&headerHash, "header-hash", "", "hash of the header")
	command.Flags().StringVar(&proxyApp, "proxy-app", "",
		"tcp:// or unix:// address of an empty external application whose InitChain changes the validators or parameters")
	command.Flags().BoolVar(&options.WasNeverLaunched, "never-launched", false,
		"state that the genesis which this pin replaces has never had a block")
	command.Flags().BoolVar(&options.HasLatestHomes, "latest-homes", false,
		"state that this admin home made the latest pin and, for a pin by 0.2.0, that the replicas still have their logs")
	command.MarkFlagsRequiredTogether("node", "height", "header-hash")
	return command
}

// computeGenesisState returns the state before the first block, after InitChain at proxyApp unless that is empty.
func computeGenesisState(ctx context.Context, genesis *chain.Genesis, proxyApp string) (*chain.State, error) {
	state, err := genesis.NewState()
	if err != nil || proxyApp == "" {
		return state, err
	}
	if genesis.Predecessor != nil {
		return nil, errors.New("a chain with a predecessor has no InitChain: omit --proxy-app")
	}
	application, err := execution.DialApplication(ctx, proxyApp, slog.Default())
	if err != nil {
		return nil, err
	}
	defer application.Close()
	info, err := application.Info(ctx, &abci.RequestInfo{})
	if err != nil {
		return nil, err
	}
	if info.LastBlockHeight != 0 {
		return nil, fmt.Errorf("application at %s has height %d, expected 0: InitChain could reset its state",
			proxyApp, info.LastBlockHeight)
	}
	return state, execution.RunInitChain(ctx, application, genesis, state)
}

// fetchTrustRoot trusts nothing from the node that headerHash does not cover.
func fetchTrustRoot(
	ctx context.Context, genesis *chain.State, nodeURL string, height int64, headerHash string,
) (root proof.TrustRoot, err error) {
	rpc, err := rpchttp.NewWithTimeout(nodeURL, "/websocket", rpcTimeoutSeconds)
	if err != nil {
		return root, err
	}
	commit, err := rpc.Commit(ctx, &height)
	if err != nil {
		return root, err
	}
	if actual := commit.Hash().String(); !strings.EqualFold(actual, headerHash) || actual == "" {
		return root, fmt.Errorf("header %d of %s has hash %s, expected %s", height, nodeURL, actual, headerHash)
	}
	listed, err := predecessor.FetchValidators(ctx, rpc, height+1)
	if err != nil {
		return root, err
	}
	validators, err := predecessor.ConvertValidators(listed)
	if err != nil {
		return root, err
	}
	return proof.NewHeaderTrustRoot(genesis.GenesisHash, genesis.Params, commit.Header, validators)
}
