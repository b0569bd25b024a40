package predecessor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtclient "github.com/cometbft/cometbft/rpc/client"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
)

// Header is what a light client needs of one block.
type Header struct {
	Meta       *cmttypes.BlockMeta   `json:"meta"`
	Commit     *cmttypes.Commit      `json:"commit"`
	Validators []*cmttypes.Validator `json:"validators"`
}

// validate checks that the commit and the validators are those of the header at height. It verifies no signature.
func (h *Header) validate(height int64) error {
	if h.Meta == nil || h.Meta.Header.Height != height {
		return fmt.Errorf("the header of height %d is missing", height)
	}
	validators, err := cmttypes.ValidatorSetFromExistingValidators(h.Validators)
	if err == nil {
		signed := &cmttypes.SignedHeader{Header: &h.Meta.Header, Commit: h.Commit}
		block := cmttypes.LightBlock{SignedHeader: signed, ValidatorSet: validators}
		err = errors.Join(h.Meta.ValidateBasic(), block.ValidateBasic(h.Meta.Header.ChainID))
	}
	if err != nil {
		return fmt.Errorf("header %d: %w", height, err)
	}
	return nil
}

func fetchHeader(ctx context.Context, client cmtclient.Client, height int64) (*Header, error) {
	commit, err := client.Commit(ctx, &height)
	if err != nil {
		return nil, err
	}
	metas, metaErr := client.BlockchainInfo(ctx, height, height)
	validators, validatorsErr := FetchValidators(ctx, client, height)
	if err := errors.Join(metaErr, validatorsErr); err != nil {
		return nil, err
	}
	header := &Header{Commit: commit.Commit, Validators: validators}
	if len(metas.BlockMetas) > 0 {
		header.Meta = metas.BlockMetas[0]
	}
	return header, header.validate(height)
}

func getHeaderPath(directory string, height int64) string {
	return filepath.Join(directory, fmt.Sprintf("%d.json", height))
}

// SaveHeaders writes the last maxCount headers before genesis to directory, or as many as the node has, and returns
// the lowest height. Each is the parent of the next.
func SaveHeaders(
	ctx context.Context, client cmtclient.Client, genesis *chain.Genesis, directory string, maxCount int64,
) (firstHeight int64, err error) {
	status, err := client.Status(ctx)
	if err != nil {
		return 0, err
	}
	firstHeight = max(1, status.SyncInfo.EarliestBlockHeight, genesis.InitialHeight-maxCount)
	expectedHash := genesis.Predecessor.BlockHash.String()
	for height := genesis.InitialHeight - 1; height >= firstHeight; height-- {
		header, err := fetchHeader(ctx, client, height)
		if err != nil {
			return 0, err
		}
		if hash := header.Meta.BlockID.Hash.String(); hash != expectedHash {
			return 0, fmt.Errorf("header %d has hash %s, expected %s", height, hash, expectedHash)
		}
		expectedHash = header.Meta.Header.LastBlockID.Hash.String()
		encoded, err := cmtjson.Marshal(header)
		if err == nil {
			err = configfile.WriteFile(getHeaderPath(directory, height), encoded, 0o644)
		}
		if err != nil {
			return 0, err
		}
	}
	return firstHeight, nil
}

// LoadHeader reads a header that SaveHeaders has written. The error of a missing one matches fs.ErrNotExist.
func LoadHeader(directory string, height int64) (*Header, error) {
	encoded, err := os.ReadFile(getHeaderPath(directory, height))
	if err != nil {
		return nil, err
	}
	header := &Header{}
	if err := cmtjson.Unmarshal(encoded, header); err != nil {
		return nil, fmt.Errorf("decode header %d: %w", height, err)
	}
	return header, header.validate(height)
}
