package rpc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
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
func (c *signingHistoryCache) loadCommits(
	blockStore *store.Store,
	firstHeight, lastHeight int64,
) ([]recordedCommit, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.commits == nil {
		c.commits = map[int64]recordedCommit{}
	}
	maps.DeleteFunc(
		c.commits,
		func(height int64, _ recordedCommit) bool { return height <= lastHeight-maxHistoryBlocks },
	)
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

// getSigningHistory lists the operator's keys, and those that nobody has claimed, which may be its too.
func (s *Server) getSigningHistory(call *jsonrpc.Call, params historyParams) (*rpcclient.SigningHistory, error) {
	blockCount := int64(cmp.Or(params.Blocks, defaultHistoryBlocks))
	if blockCount < 1 || blockCount > maxHistoryBlocks {
		return nil, fmt.Errorf("blocks is %d, expected 1 to %d", blockCount, maxHistoryBlocks)
	}
	status := s.readStatus()
	state := status.State
	commits, err := s.history.loadCommits(
		s.backend.Store, max(1, s.backend.Store.Base(), state.Height-blockCount), state.Height-1)
	if err != nil {
		return nil, err
	}
	validators := listRecentValidators(state.Validators, commits)
	staking := s.loadStakingTable(validators, true)
	validators = staking.appendJailed(validators)
	ownKeys := s.findOwnKeys(state, staking, validators)
	if delay := s.backend.Monitor.RequestReports(ownKeys); delay > 0 && len(ownKeys) > 0 {
		_ = call.Wait(func() error {
			platform.Sleep(call, delay)
			return nil
		})
	}

	result := &rpcclient.SigningHistory{FirstHeight: state.Height - int64(len(commits)), Keys: []rpcclient.KeyHistory{}}
	if !params.All {
		result.ClusterID = getClusterID(state, s.getMainKey(state.Validators))
	}
	for _, validator := range validators {
		claim, record := state.Claims.Get(validator.PublicKey).Latest, staking.byKey[validator.PublicKey]
		key := rpcclient.KeyHistory{
			Validator: s.describeValidator(validator), IsOwn: slices.Contains(ownKeys, validator.Address),
			BlocksUntilJail: staking.countBlocksUntilJail(validator.PublicKey),
		}
		if result.ClusterID != "" && !key.IsOwn && (claim != nil || validator.Power == 0) {
			continue
		}
		key.Validator.Name = cmp.Or(key.Validator.Name, record.Name)
		key.Blocks = formatSignedBlocks(commits, validator.Address)
		key.IsSigning = isSigning(status, validator.Address, key.Blocks)
		if key.IsOwn {
			s.describeNodes(&key, claim, validator.Address, result.FirstHeight)
		}
		key.Problem = describeKeyProblem(&key, record, claim != nil)
		if key.IsOwn && (validator.Power > 0 || record.Jailed && !record.Tombstoned) {
			result.OwnKeyCount++
		}
		if key.IsOwn && key.IsSigning {
			result.SigningKeyCount++
		}
		result.Keys = append(result.Keys, key)
	}
	return result, nil
}

func formatSignedBlocks(commits []recordedCommit, address chain.Address) string {
	blocks := bytes.Repeat([]byte{'-'}, len(commits))
	for offset, commit := range commits {
		if index, found := commit.validators.IndexOf(address); found && commit.signers.Has(index) {
			blocks[offset] = '1'
		} else if found {
			blocks[offset] = '0'
		}
	}
	return string(blocks)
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
