package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	maxBlockMetas   = 20
	longPollTimeout = 5 * time.Second
)

type (
	// CometBFT encodes the two hash parameters differently.
	blockHashParams struct {
		Hash []byte `json:"hash"`
	}
	headerHashParams struct {
		Hash jsonrpc.Hex `json:"hash"`
	}
	heightRangeParams struct {
		MinHeight jsonrpc.Integer `json:"minHeight"`
		MaxHeight jsonrpc.Integer `json:"maxHeight"`
	}
	compactBlockParams struct {
		Height *jsonrpc.Integer `json:"height"`
		Wait   bool             `json:"wait"`
	}
)

func (s *Server) loadRequestedBlock(requested *jsonrpc.Integer) (*blockView, error) {
	height, err := s.resolveHeight(requested, 0)
	if err != nil {
		return nil, err
	}
	return s.blocks.loadBlock(height)
}

func (s *Server) loadRequestedMeta(requested *jsonrpc.Integer) (*store.BlockMeta, error) {
	height, err := s.resolveHeight(requested, 0)
	if err != nil {
		return nil, err
	}
	return s.blocks.loadMeta(height)
}

// findBlock returns nil for an unknown hash, which CometBFT answers with an empty result.
func (s *Server) findBlock(hashBytes []byte) (*jsonrpc.Integer, error) {
	var hash chain.Hash
	if err := chain.CopyExact("hash", hash[:], hashBytes); err != nil {
		return nil, err
	}
	staleErr := s.checkCaughtUp()
	height, err := s.backend.Store.FindBlock(hash)
	if errors.Is(err, store.ErrNotFound) || height > s.getLatestHeight() {
		return nil, staleErr
	}
	return new(jsonrpc.Integer(height)), err
}

func (s *Server) getBlock(_ *jsonrpc.Call, params heightParams) (json.RawMessage, error) {
	if block := s.findUnexecutedBlock(params.Height); block != nil {
		return encodeObject(member{"block_id", block.commit.Block.ToComet()},
			member{"block", listBlockMembers(block.ToComet(s.backend.GetState().LastValidators))})
	}
	view, err := s.loadRequestedBlock(params.Height)
	if err != nil {
		return nil, err
	}
	return view.encodeResponse()
}

func (s *Server) getBlockByHash(call *jsonrpc.Call, params blockHashParams) (any, error) {
	height, err := s.findBlock(params.Hash)
	if err != nil || height == nil {
		return coretypes.ResultBlock{}, err
	}
	return s.getBlock(call, heightParams{height})
}

func (s *Server) getHeader(_ *jsonrpc.Call, params heightParams) (*coretypes.ResultHeader, error) {
	if block := s.findUnexecutedBlock(params.Height); block != nil {
		return &coretypes.ResultHeader{Header: &block.Header}, nil
	}
	if earlier, err := s.loadEarlierHeader(params.Height); err != nil {
		return nil, err
	} else if earlier != nil {
		return &coretypes.ResultHeader{Header: &earlier.Meta.Header}, nil
	}
	meta, err := s.loadRequestedMeta(params.Height)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultHeader{Header: &meta.Header}, nil
}

func (s *Server) getHeaderByHash(call *jsonrpc.Call, params headerHashParams) (*coretypes.ResultHeader, error) {
	height, err := s.findBlock(params.Hash)
	if err != nil || height == nil {
		return &coretypes.ResultHeader{}, err
	}
	return s.getHeader(call, heightParams{height})
}

// getCommit returns the commit that the next block records or, for the latest block, the one that this node saw.
func (s *Server) getCommit(_ *jsonrpc.Call, params heightParams) (*coretypes.ResultCommit, error) {
	if block := s.findUnexecutedBlock(params.Height); block != nil {
		commit := s.backend.GetState().Validators.ToCometCommit(block.commit)
		return coretypes.NewResultCommit(&block.Header, commit, false), nil
	}
	if earlier, err := s.loadEarlierHeader(params.Height); err != nil {
		return nil, err
	} else if earlier != nil {
		return coretypes.NewResultCommit(&earlier.Meta.Header, earlier.Commit, true), nil
	}
	meta, err := s.loadRequestedMeta(params.Height)
	if err != nil {
		return nil, err
	}
	height := meta.Header.Height
	validators, err := s.backend.Store.LoadValidators(height)
	if err != nil {
		return nil, err
	}
	if height < s.getLatestHeight() {
		next, err := s.blocks.loadMeta(height + 1)
		if err != nil {
			return nil, err
		}
		return coretypes.NewResultCommit(&meta.Header, validators.ToCometCommit(next.LastCommit), true), nil
	}
	commit, err := s.backend.Store.LoadCommit(height)
	if err != nil {
		return nil, err
	}
	return coretypes.NewResultCommit(&meta.Header, validators.ToCometCommit(commit), false), nil
}

func (s *Server) listBlockMetas(_ *jsonrpc.Call, params heightRangeParams) (*coretypes.ResultBlockchainInfo, error) {
	if params.MinHeight < 0 || params.MaxHeight < 0 {
		return nil, errors.New("heights must be non-negative")
	}
	if params.MaxHeight == 0 || int64(params.MaxHeight) > s.getLatestHeight() {
		if err := s.checkCaughtUp(); err != nil {
			return nil, err
		}
	}
	result := &coretypes.ResultBlockchainInfo{LastHeight: s.getLatestHeight()}
	maxHeight := min(cmp.Or(int64(params.MaxHeight), result.LastHeight), result.LastHeight)
	minHeight := max(int64(params.MinHeight), 1, maxHeight-maxBlockMetas+1)
	for height := maxHeight; height >= minHeight; height-- {
		meta, err := s.loadListedMeta(height)
		if errors.Is(err, store.ErrPruned) {
			break
		}
		if err != nil {
			return nil, err
		}
		result.BlockMetas = append(result.BlockMetas, meta)
	}
	if len(result.BlockMetas) == 0 {
		return nil, fmt.Errorf("min height %d can't be greater than max height %d",
			max(minHeight, s.backend.Store.Base()), maxHeight)
	}
	return result, nil
}

func (s *Server) loadListedMeta(height int64) (*cmttypes.BlockMeta, error) {
	switch earlier, err := s.loadEarlierHeader(new(jsonrpc.Integer(height))); {
	case err != nil:
		return nil, err
	case earlier != nil:
		return earlier.Meta, nil
	case height < s.backend.Store.Base(): // The cache may still have it.
		return nil, store.ErrPruned
	}
	meta, err := s.blocks.loadMeta(height)
	if err != nil {
		return nil, err
	}
	return &cmttypes.BlockMeta{
		BlockID: meta.ID.ToComet(), BlockSize: meta.Size, Header: meta.Header, NumTxs: meta.TransactionCount,
	}, nil
}

func (s *Server) getCompactBlock(call *jsonrpc.Call, params compactBlockParams) (*rpcclient.CompactBlock, error) {
	if params.Height != nil {
		height := int64(*params.Height)
		if params.Wait && height > s.getLatestHeight() {
			ctx, cancel := context.WithTimeout(call, longPollTimeout)
			defer cancel()
			_ = call.Wait(func() error { return s.waitForHeight(ctx, height) }) // A timeout is reported below.
		}
		if latest := s.getLatestHeight(); height > latest {
			return nil, s.explainMissingHeight(errors.Join(
				fmt.Errorf("%w: requested %d, latest is %d", rpcclient.ErrNotCommitted, height, latest),
				s.checkLiveness(),
			))
		}
	}
	view, err := s.loadRequestedBlock(params.Height)
	if err != nil {
		return nil, err
	}
	result := &rpcclient.CompactBlock{
		Height: view.Header.Height, Hash: view.id.Hash[:], AppHash: view.results.AppHash, Time: view.Header.Time,
		TransactionHashes: make([]byte, 0, len(view.Transactions)*len(chain.Hash{})), Failures: []rpcclient.Failure{},
	}
	for index, hash := range view.getHashes() {
		result.TransactionHashes = append(result.TransactionHashes, hash[:]...)
		if code := view.results.TxResults[index].Code; code != 0 {
			result.Failures = append(result.Failures, rpcclient.Failure{Index: index, Code: code})
		}
	}
	return result, nil
}
