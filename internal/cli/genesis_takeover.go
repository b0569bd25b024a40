package cli

import (
	"errors"
	"fmt"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/spf13/cobra"

	"github.com/haltsafe/haltsafe/internal/predecessor"
)

const rpcTimeoutSeconds = 30

func newGenesisTakeoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "takeover FILE", Short: "Write the genesis file that continues a stopped CometBFT chain",
		Long: "The new chain keeps the chain ID, the validators and the application's data. Every operator runs this\n" +
			"against its own node, and compares the hash with the others. Follow docs/operating/takeover.md.",
		Example: "  haltsafe genesis takeover genesis.json --node http://127.0.0.1:26657 --height 19939000 --headers headers",
		Args:    cobra.ExactArgs(1),
	}
	var nodeURL, headersDirectory string
	addRequiredFlag(command, &nodeURL, "node", "RPC URL of a CometBFT node that has executed the last block")
	addRequiredFlag(command, &headersDirectory, "headers", "directory that receives the last headers, for relayers")
	height := command.Flags().Int64("height", 0, "height of the last block")
	cobra.CheckErr(command.MarkFlagRequired("height"))
	headerCount := command.Flags().Int64("header-count", 1000, "number of headers to save")
	interval := command.Flags().Int64("block-interval-ms", 1000, "block interval of the new chain")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *height < 1 || *headerCount < 1 {
			return fmt.Errorf("--height is %d and --header-count is %d, expected at least 1", *height, *headerCount)
		}
		client, err := rpchttp.NewWithTimeout(nodeURL, "/websocket", rpcTimeoutSeconds)
		if err != nil {
			return err
		}
		genesis, err := predecessor.FetchGenesis(command.Context(), client, *height)
		if err != nil {
			return err
		}
		genesis.Params.BlockIntervalMs = *interval
		firstHeight, err := predecessor.SaveHeaders(command.Context(), client, genesis, headersDirectory, *headerCount)
		if err != nil {
			return err
		}
		hash, err := genesis.Hash()
		if err := errors.Join(err, writeNewGenesis(arguments[0], genesis)); err != nil {
			return err
		}
		return printResult(command, *asJSON,
			map[string]any{"initial_height": genesis.InitialHeight, "first_header": firstHeight, "genesis_hash": hash},
			fmt.Sprintf("initial height:  %d\nheaders:         %d to %d\ngenesis hash:    %v\n", genesis.InitialHeight,
				firstHeight, *height, hash))
	}
	return command
}
