package catchup

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
)

// errUntrusted means that a consistent state proof has too few signers in common with the trusted set.
var errUntrusted = errors.New("validator set has changed too much to verify the snapshot; set trusted_height and trusted_hash in node.toml to a recent block")

// stateProof is an engine state with the committed block after it, whose header authenticates all of the state.
type stateProof struct {
	state      *chain.State
	nextBlock  *chain.Block
	nextCommit *chain.VoteGroup
}

// decodeStateProof checks that the response is a state of own's chain at height, and that the state's
// own validators committed it. Anybody can produce such a proof with invented validators: see checkTrust.
func decodeStateProof(response *catchuppb.Response, own *chain.State, height int64) (*stateProof, error) {
	next, err := decodeCommittedBlock(response, height+1)
	if err != nil {
		return nil, err
	}
	state, err := chain.StateFromProto(response.State)
	if err != nil {
		return nil, err
	}
	if state.ChainID != own.ChainID || state.GenesisHash != own.GenesisHash || state.Height != height {
		return nil, fmt.Errorf("state has chain %.100q, genesis hash %v and height %d, expected %q, %v and %d",
			state.ChainID, state.GenesisHash, state.Height, own.ChainID, own.GenesisHash, height)
	}
	if err := execution.CheckHeader(state, next.block, next.commit.Block); err != nil {
		return nil, fmt.Errorf("state of height %d does not match the next header: %w", height, err)
	}
	if err := state.Validators.VerifyCommit(state.ChainID, height+1, next.commit); err != nil {
		return nil, err
	}
	return &stateProof{state: state, nextBlock: next.block, nextCommit: next.commit}, nil
}

// checkTrust accepts proof if enough of the validators of trusted signed it. While a double vote
// since trusted is still punishable, more than 1/3 suffices, as in CometBFT's light client: one of
// them is honest. Later it takes more than 2/3, the share that could also forge blocks for this node.
func checkTrust(proof *stateProof, trusted *chain.State, now time.Time) error {
	var signers chain.Bitmap
	for index := range proof.nextCommit.Signers.All() {
		if trustedIndex, found := trusted.NextValidators.IndexOf(proof.state.Validators.At(index).Address); found {
			signers.Set(trustedIndex)
		}
	}
	validators, age := trusted.NextValidators, now.Sub(trusted.LastBlockID.Timestamp())
	power := validators.SumPower(signers)
	if validators.HasQuorum(power) || (validators.ExceedsOneThird(power) && age < trusted.Params.GetEvidencePeriod()) {
		return nil
	}
	return fmt.Errorf("%w: signers hold power %d of %d in the set of height %d, which is %v old",
		errUntrusted, power, validators.TotalPower(), trusted.Height+2, age.Round(time.Second))
}
