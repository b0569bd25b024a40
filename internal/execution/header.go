package execution

import (
	"bytes"
	"fmt"
	"time"

	cmtversionproto "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// NewHeader returns the header for the content of block after state, which activates the newest rules.
// Building and validation both use it, so they cannot disagree.
func NewHeader(
	state *chain.State, block *chain.Block, dataHash chain.Hash, blockTime time.Time, proposer []byte,
) cmttypes.Header {
	validatorsHash, nextValidatorsHash := state.Validators.Hash(), state.NextValidators.Hash()
	consensusHash := state.ComputeConsensusHash(block.LastCommit, block.Claims)
	lastCommitHash := state.LastValidators.HashCommit(block.LastCommit)
	return cmttypes.Header{
		Version: cmtversionproto.Consensus{Block: cmtversion.BlockProtocol, App: chain.NewestRules.Encode()},
		ChainID: state.ChainID, Height: state.Height + 1, Time: blockTime, ProposerAddress: proposer,
		LastBlockID: state.LastBlockID.ToComet(), LastCommitHash: lastCommitHash[:],
		DataHash: dataHash[:], EvidenceHash: block.ToCometEvidence().Hash(), ConsensusHash: consensusHash[:],
		ValidatorsHash: validatorsHash[:], NextValidatorsHash: nextValidatorsHash[:],
		AppHash: state.AppHash, LastResultsHash: state.LastResultsHash[:],
	}
}

// CheckHeader checks that id names block, and that its header follows from state and its content.
// It reads no transaction and verifies no signature.
func CheckHeader(state *chain.State, block *chain.Block, id chain.BlockID) error {
	header := &block.Header
	if hash := block.Hash(); hash != id.Hash || !header.Time.Equal(id.Timestamp()) {
		return fmt.Errorf("header has hash %v and time %v, expected %v and %v", hash, header.Time, id.Hash, id.Timestamp())
	}
	if id.Time <= state.LastBlockID.Time {
		return fmt.Errorf("time %v is not after the last block's time %v", header.Time, state.LastBlockID.Timestamp())
	}
	if _, found := state.Validators.IndexOf(chain.Address(header.ProposerAddress)); !found {
		return fmt.Errorf("proposer %v is not a validator", header.ProposerAddress)
	}
	if err := checkLastCommit(state, block.LastCommit); err != nil {
		return err
	}
	var dataHash chain.Hash
	if err := chain.CopyExact("data hash", dataHash[:], header.DataHash); err != nil {
		return err
	}
	expected := NewHeader(state, block, dataHash, header.Time, header.ProposerAddress)
	// A block that an earlier release built keeps the rules in force.
	if rules := chain.GetNextRules(header); state.Rules <= rules && rules < chain.NewestRules {
		expected.Version.App = rules.Encode()
	}
	if bytes.Equal(expected.Hash(), id.Hash[:]) {
		return nil
	}
	return describeHeaderMismatch(header, &expected)
}

func describeHeaderMismatch(actual, expected *cmttypes.Header) error {
	for _, field := range []struct {
		name             string
		actual, expected any
	}{
		{"version", actual.Version, expected.Version},
		{"chain ID", actual.ChainID, expected.ChainID},
		{"last block ID", actual.LastBlockID, expected.LastBlockID},
		{"application hash", actual.AppHash, expected.AppHash},
		{"last results hash", actual.LastResultsHash, expected.LastResultsHash},
		{"validators hash", actual.ValidatorsHash, expected.ValidatorsHash},
		{"next validators hash", actual.NextValidatorsHash, expected.NextValidatorsHash},
		{"last commit hash", actual.LastCommitHash, expected.LastCommitHash},
		{"evidence hash", actual.EvidenceHash, expected.EvidenceHash},
		{"consensus hash", actual.ConsensusHash, expected.ConsensusHash},
	} {
		if fmt.Sprint(field.actual) != fmt.Sprint(field.expected) {
			return fmt.Errorf("header has %s %.100q, expected %q", field.name, fmt.Sprint(field.actual),
				fmt.Sprint(field.expected))
		}
	}
	return fmt.Errorf("header has hash %v, expected %v", actual.Hash(), expected.Hash())
}

// checkLastCommit checks everything about the commit of state.Height but its signatures.
func checkLastCommit(state *chain.State, commit *chain.VoteGroup) error {
	if (commit == nil) != state.IsGenesis() {
		return fmt.Errorf("block %d must have a last commit exactly if it is not the first", state.Height+1)
	}
	if commit == nil {
		return nil
	}
	validators := state.LastValidators
	if commit.Height != state.Height || commit.Step != chain.StepPrecommit || commit.Block != state.LastBlockID {
		return fmt.Errorf("last commit is %v, expected precommits of height %d for block %v", commit.Message, state.Height,
			state.LastBlockID)
	}
	if commit.Signers.CountBelow(validators.Len()) != commit.Len() {
		return fmt.Errorf("last commit has a signer outside the set of %d validators", validators.Len())
	}
	if power := validators.SumPower(commit.Signers); !validators.HasQuorum(power) {
		return fmt.Errorf("last commit: %w: votes hold power %d of %d", chain.ErrNoQuorum, power, validators.TotalPower())
	}
	return nil
}
