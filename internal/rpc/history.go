package rpc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	defaultHistoryBlocks = 100
	maxHistoryBlocks     = 300
)

type historyParams struct {
	Blocks jsonrpc.Integer `json:"blocks"`
	All    bool            `json:"all"`
}

// recordedCommit says who signed one height, according to the next block.
type recordedCommit struct {
	validators *chain.ValidatorSet
	signers    chain.Bitmap
}

// signingHistoryCache spares a polling dashboard from rereading the same heights.
type signingHistoryCache struct {
	mutex   sync.Mutex
	commits map[int64]recordedCommit
}

// loadCommits returns the commits of firstHeight to lastHeight, without a prefix that was pruned meanwhile.
func (c *signingHistoryCache) loadCommits(blockStore *store.Store, firstHeight, lastHeight int64) ([]recordedCommit, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.commits == nil {
		c.commits = map[int64]recordedCommit{}
	}
	maps.DeleteFunc(c.commits, func(height int64, _ recordedCommit) bool { return height <= lastHeight-maxHistoryBlocks })
	var commits []recordedCommit
	for height := firstHeight; height <= lastHeight; height++ {
		commit, found := c.commits[height]
		if !found {
			var err error
			commit, err = readRecordedCommit(blockStore, height, c.commits[height-1].validators)
			if errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrDamaged) {
				commits = nil
				continue
			}
			if err != nil {
				return nil, err
			}
			c.commits[height] = commit
		}
		commits = append(commits, commit)
	}
	return commits, nil
}

// readRecordedCommit reuses previous, which may be nil, if the set has not changed.
func readRecordedCommit(blockStore *store.Store, height int64, previous *chain.ValidatorSet) (recordedCommit, error) {
	meta, metaErr := blockStore.LoadBlockMeta(height)
	next, nextErr := blockStore.LoadBlockMeta(height + 1)
	if err := errors.Join(metaErr, nextErr); err != nil {
		return recordedCommit{}, err
	}
	if previous != nil && previous.Hash() == chain.Hash(meta.Header.ValidatorsHash) {
		return recordedCommit{previous, next.LastCommit.Signers}, nil
	}
	validators, err := blockStore.LoadValidators(height)
	return recordedCommit{validators, next.LastCommit.Signers}, err
}

// getSigningHistory lists the keys whose claim names the same signer cluster as this node's key.
func (s *Server) getSigningHistory(_ *jsonrpc.Call, params historyParams) (*rpcclient.SigningHistory, error) {
	blockCount := int64(cmp.Or(params.Blocks, defaultHistoryBlocks))
	if blockCount < 1 || blockCount > maxHistoryBlocks {
		return nil, fmt.Errorf("blocks is %d, expected 1 to %d", blockCount, maxHistoryBlocks)
	}
	state := s.backend.GetState()
	commits, err := s.history.loadCommits(s.backend.Store, max(1, s.backend.Store.Base(), state.Height-blockCount), state.Height-1)
	if err != nil {
		return nil, err
	}
	getClusterID := func(key chain.PublicKey) string {
		if claim := state.Claims.Get(key).Latest; claim != nil {
			return claim.ClusterID.String()
		}
		return ""
	}
	result := &rpcclient.SigningHistory{FirstHeight: state.Height - int64(len(commits)), Keys: []rpcclient.KeyHistory{}}
	if key := s.backend.Node.PublicKey; key != nil && !params.All {
		result.ClusterID = getClusterID(*key)
	}
	for _, validator := range listRecentValidators(state.Validators, commits) {
		if result.ClusterID != "" && getClusterID(validator.PublicKey) != result.ClusterID {
			continue
		}
		blocks := bytes.Repeat([]byte{'-'}, len(commits))
		for position, commit := range commits {
			if index, found := commit.validators.IndexOf(validator.Address); found && commit.signers.Has(index) {
				blocks[position] = '1'
			} else if found {
				blocks[position] = '0'
			}
		}
		result.Keys = append(result.Keys, rpcclient.KeyHistory{Validator: s.describeValidator(validator), Blocks: string(blocks)})
	}
	return result, nil
}

// listRecentValidators returns the current set, then with power 0 those who left it during commits.
func listRecentValidators(current *chain.ValidatorSet, commits []recordedCommit) []chain.Validator {
	var validators []chain.Validator
	seenSets, seenAddresses := map[chain.Hash]bool{}, map[chain.Address]bool{}
	for _, commit := range append([]recordedCommit{{validators: current}}, commits...) {
		set := commit.validators
		for index := 0; index < set.Len() && !seenSets[set.Hash()]; index++ {
			if validator := set.At(index); !seenAddresses[validator.Address] {
				if set != current {
					validator.Power = 0
				}
				validators, seenAddresses[validator.Address] = append(validators, validator), true
			}
		}
		seenSets[set.Hash()] = true
	}
	return validators
}
