package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

// errUntrusted means that a commit has too few signers in common with the trusted set.
var errUntrusted = errors.New("validator set has changed too much to verify the snapshot; " +
	"set catchup.trusted_height and trusted_hash in node.toml to a recent block")

// stateProof is an engine state with the committed block after it, whose header authenticates all of the state.
type stateProof struct {
	state      *chain.State
	nextBlock  *chain.Block
	nextCommit *chain.VoteGroup
	response   *catchuppb.Response
}

// decodeStateProof checks that the response is a state of own's chain at height, and that the state's
// own validators committed it. Anybody can produce such a proof with invented validators: see checkTrust.
func decodeStateProof(response *catchuppb.Response, own *chain.State, height int64) (*stateProof, error) {
	if isDenseBlock(response.Block) {
		return nil, fmt.Errorf("block %d of a state proof has over %d transactions, expected none", height+1,
			minDenseElements)
	}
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
	return &stateProof{state: state, nextBlock: next.block, nextCommit: next.commit, response: response}, nil
}

// decodeLink checks that a link is of chainID, and that its own validators committed it.
func decodeLink(encoded []byte, chainID string) (*store.Link, error) {
	link, err := store.DecodeLink(encoded)
	if err != nil {
		return nil, err
	}
	header, validatorsHash, nextValidatorsHash := &link.Header, link.Validators.Hash(), link.NextValidators.Hash()
	if !bytes.Equal(header.Hash(), link.Commit.Block.Hash[:]) ||
		!bytes.Equal(header.ValidatorsHash, validatorsHash[:]) ||
		!bytes.Equal(header.NextValidatorsHash, nextValidatorsHash[:]) {
		return nil, fmt.Errorf("commit or validators of link %d do not match its header", header.Height)
	}
	return link, link.Validators.VerifyCommit(chainID, header.Height, link.Commit)
}

func (p *stateProof) toLink() *store.Link {
	return &store.Link{
		Header: p.nextBlock.Header, Commit: p.nextCommit,
		Validators: p.state.Validators, NextValidators: p.state.NextValidators,
	}
}

// trustAnchor is a block that the node trusts, with the validator sets that it knows to follow it.
type trustAnchor struct {
	height    int64
	blockTime time.Time
	sets      []*chain.ValidatorSet
	// evidencePeriod is how long after blockTime a double vote is still punishable.
	evidencePeriod time.Duration
}

func newTrustAnchor(state *chain.State) trustAnchor {
	return trustAnchor{
		height: state.Height, blockTime: state.LastBlockID.Timestamp(),
		sets:           []*chain.ValidatorSet{state.Validators, state.NextValidators},
		evidencePeriod: state.Params.GetEvidencePeriod(),
	}
}

func (a trustAnchor) advanceTo(link *store.Link) trustAnchor {
	return trustAnchor{link.Header.Height, link.Header.Time, []*chain.ValidatorSet{link.NextValidators},
		a.evidencePeriod}
}

func (a trustAnchor) isPunishable(now time.Time) bool { return now.Sub(a.blockTime) < a.evidencePeriod }

// checkTrust accepts link if its signers satisfy chain.IsTrustedPower in one of the anchor's validator sets.
func (a trustAnchor) checkTrust(link *store.Link, now time.Time) error {
	for _, set := range a.sets {
		power := chain.SumTrustedPower(set, link.Validators, link.Commit)
		if chain.IsTrustedPower(power, set.TotalPower(), a.isPunishable(now)) {
			return nil
		}
	}
	return fmt.Errorf("%w (the last trusted block is %d)", errUntrusted, a.height)
}
