package privval

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	rpcTimeoutSeconds     = 5
	consensusStateTimeout = time.Second
	validatorsPageSize    = 100
	// fingerprintSize is the length of the address prefix in a vote's text form.
	fingerprintSize = 6
)

// nodeRPC reads a stock node's view of its chain.
type nodeRPC struct {
	client  *rpchttp.HTTP
	chainID string
	// err is set if there is no usable address.
	err error
}

func newNodeRPC(address, chainID string) *nodeRPC {
	if address == "" {
		return &nodeRPC{err: errors.New("the attachment has no RPC address; add one with `haltsafe signer attach --rpc URL`")}
	}
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	client, err := rpchttp.NewWithTimeout(address, "/websocket", rpcTimeoutSeconds)
	return &nodeRPC{client, chainID, err}
}

// getHeight returns the latest height of a node that has caught up.
func (node *nodeRPC) getHeight(ctx context.Context) (int64, error) {
	if node.err != nil {
		return 0, node.err
	}
	status, err := node.client.Status(ctx)
	switch {
	case err != nil:
		return 0, err
	case status.NodeInfo.Network != node.chainID:
		return 0, fmt.Errorf("the RPC address serves chain %.80q, expected %q", status.NodeInfo.Network, node.chainID)
	case status.SyncInfo.CatchingUp:
		return 0, errors.New("the node is catching up")
	}
	return status.SyncInfo.LatestBlockHeight, nil
}

// getValidators returns the set at height, or the latest one if height is nil.
func (node *nodeRPC) getValidators(ctx context.Context, height *int64) (*cmttypes.ValidatorSet, error) {
	var validators []*cmttypes.Validator
	for page := 1; len(validators) < cmttypes.MaxVotesCount; page++ {
		result, err := node.client.Validators(ctx, height, &page, new(validatorsPageSize))
		if err != nil {
			return nil, err
		}
		height, validators = &result.BlockHeight, append(validators, result.Validators...)
		if len(result.Validators) == 0 || len(validators) >= result.Total {
			break
		}
	}
	return cmttypes.ValidatorSetFromExistingValidators(validators)
}

// getVerifiedCommit returns the header at height with a commit by more than two
// thirds of the validators that it names. The node is the operator's own, so
// this guards against mistakes, not against a forged validator set.
func (node *nodeRPC) getVerifiedCommit(ctx context.Context, height int64) (*cmttypes.SignedHeader, error) {
	if node.err != nil {
		return nil, node.err
	}
	result, err := node.client.Commit(ctx, &height)
	if err != nil {
		return nil, err
	}
	validators, err := node.getValidators(ctx, &height)
	if err != nil {
		return nil, err
	}
	block := cmttypes.LightBlock{SignedHeader: &result.SignedHeader, ValidatorSet: validators}
	if err := block.ValidateBasic(node.chainID); err != nil {
		return nil, fmt.Errorf("commit at height %d: %w", height, err)
	}
	return block.SignedHeader, validators.VerifyCommitLight(node.chainID, block.Commit.BlockID, height, block.Commit)
}

// findHighestSignature returns the highest vote of address in the commit of
// height, and among the votes for the next height.
func (node *nodeRPC) findHighestSignature(ctx context.Context, height int64, address chain.Address) (highest chain.Position, err error) {
	if height > 0 {
		header, err := node.getVerifiedCommit(ctx, height)
		if err != nil {
			return highest, err
		}
		if slices.ContainsFunc(header.Commit.Signatures, func(signature cmttypes.CommitSig) bool { return bytes.Equal(signature.ValidatorAddress, address[:]) }) {
			highest = chain.Position{Height: height, Round: header.Commit.Round, Step: chain.StepPrecommit}
		}
	}
	stateCtx, cancel := context.WithTimeout(ctx, consensusStateTimeout)
	defer cancel()
	state, err := node.client.ConsensusState(stateCtx)
	if errors.Is(err, context.DeadlineExceeded) {
		// A node that is waiting for a signature holds the mutex that this method needs.
		return highest, nil
	}
	if err != nil {
		return highest, err
	}
	return findHighestVote(state.RoundState, address, highest)
}

// findHighestVote raises highest to the votes of address in the result of consensus_state.
func findHighestVote(roundState []byte, address chain.Address, highest chain.Position) (chain.Position, error) {
	var state struct {
		Rounds []struct {
			Prevotes   []string `json:"prevotes"`
			Precommits []string `json:"precommits"`
		} `json:"height_vote_set"`
	}
	if err := json.Unmarshal(roundState, &state); err != nil {
		return highest, fmt.Errorf("decode consensus_state: %w", err)
	}
	marker := fmt.Sprintf(":%X ", address[:fingerprintSize])
	for _, round := range state.Rounds {
		for step, votes := range map[chain.Step][]string{chain.StepPrevote: round.Prevotes, chain.StepPrecommit: round.Precommits} {
			for _, vote := range votes {
				_, rest, isOwn := strings.Cut(vote, marker)
				if !isOwn {
					continue
				}
				position := chain.Position{Step: step}
				if _, err := fmt.Sscanf(rest, "%d/%d/", &position.Height, &position.Round); err != nil {
					return highest, fmt.Errorf("parse vote %.200q of consensus_state: %w", vote, err)
				}
				if position.Compare(highest) > 0 {
					highest = position
				}
			}
		}
	}
	return highest, nil
}
