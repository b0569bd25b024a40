package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// ExportGenesis returns the genesis of a chain that continues from the last block of a stopped node, and that
// block's height, which must be expectedHeight unless that is zero. Nodes at the same height return the same genesis.
func ExportGenesis(
	ctx context.Context, home string, env platform.Environment, chainID string, expectedHeight int64,
	options app.ExportOptions,
) (genesis *chain.Genesis, height int64, err error) {
	n := &node{home: home, env: env, ctx: ctx}
	if n.config, err = LoadConfig(home); err != nil {
		return nil, 0, err
	}
	if n.config.ProxyApp != "" {
		return nil, 0, errors.New("proxy_app is set: an external application exports its own state")
	}
	defer func() { err = errors.Join(err, n.closeState(), restoreDataOwner(home)) }()
	if err := n.loadStore(); err != nil {
		return nil, 0, err
	}
	if err := n.store.GetTruncation(); err != nil && expectedHeight == 0 {
		return nil, 0, fmt.Errorf("blocks above height %d may be lost (%w): export from another node, or confirm the "+
			"chain's last height at other nodes or signers and pass it as --height", n.store.Height(), err)
	}
	if err := n.openExecutor(execution.Config{}); err != nil {
		return nil, 0, err
	}
	if chainID == n.genesis.ChainID {
		return nil, 0, fmt.Errorf(
			"chain ID %q is the old one: votes of the two chains would be evidence of double signing", chainID)
	}
	state := n.executor.State()
	if expectedHeight != 0 && state.Height != expectedHeight {
		return nil, 0, fmt.Errorf("node is at height %d, but --height is %d: export from a node at that height",
			state.Height, expectedHeight)
	}
	if trustedHeight := n.config.Catchup.TrustedHeight; state.Height < trustedHeight {
		return nil, 0, fmt.Errorf("node is at height %d, below catchup.trusted_height %d: let it sync first",
			state.Height, trustedHeight)
	}
	genesis = chain.NewGenesis(chainID, state.LastBlockID.Timestamp().UTC().Truncate(time.Second))
	genesis.Params = state.Params.GetGenesisParams()
	options.AppHash = state.AppHash
	return genesis, state.Height, n.application.(*app.Application).ExportGenesis(genesis, options)
}

// restoreDataOwner gives the files that root has created by opening the state to the user that runs the node.
func restoreDataOwner(home string) error {
	// A directory precedes its files, which take its owner.
	for _, pattern := range []string{"data/*", "data/*/*", "data/*/*/*"} {
		paths, _ := fs.Glob(os.DirFS(home), pattern) // It fails only for a malformed pattern.
		for _, path := range paths {
			if err := restoreFileOwner(filepath.Join(home, path)); err != nil {
				return err
			}
		}
	}
	return nil
}

func restoreFileOwner(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	// A link must not give away its target, and this process has created no file that it cannot read.
	if errors.Is(err, syscall.ELOOP) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(configfile.SetDirectoryOwner(file), file.Close())
}
