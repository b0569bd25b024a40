// Package proof verifies what a node tells a signer replica about the chain. Nodes are not trusted, so a replica acts
// only on the results of the Verify functions, which no other code can build. The package does no I/O. Its functions
// are safe for concurrent use, and their results are immutable.
package proof

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// MaxLinks bounds the commits that one height proof makes a replica verify. Each spans a change of up to a third.
const MaxLinks = 64

// ErrNeedsFullProof means that a proof omits something that the verifier does not have.
var ErrNeedsFullProof = errors.New("the full proof is needed")

// PartialProofError is an ErrUntrusted of a proof whose links have led part of the way.
type PartialProofError struct {
	error
	// Root follows from the verifier's, and the next proof can start from it.
	Root TrustRoot
}

func (e *PartialProofError) Unwrap() error { return e.error }

// Height shows that the chain has reached a height, and has its validator set and claims.
type Height struct {
	anchor
	chainID string
	params  chain.Params
	rules   chain.RulesVersion
	// commit is that of the height below, and nil at the first height.
	commit *chain.VoteGroup
	// previousValidators are those of the height below, and at the first height its own.
	previousValidators *chain.ValidatorSet
	// provenClaims is the table that the header authenticates. claims adds those of the header's block.
	provenClaims, claims *chain.ClaimTable
	getKeys              func() map[chain.Address]chain.PublicKey
	signatures           *signatureCache
	evidence             *evidenceCache
}

// Number returns the height that is being decided.
func (h *Height) Number() int64 { return h.number }

// GenesisHash identifies the chain together with its ID.
func (h *Height) GenesisHash() chain.Hash { return h.genesisHash }

// Params returns the chain's parameters.
func (h *Height) Params() chain.Params { return h.params }

// Validators returns the set that signs this height.
func (h *Height) Validators() *chain.ValidatorSet { return h.validators }

// HasUnchangedValidators reports whether the height below has the same validator set.
func (h *Height) HasUnchangedValidators() bool {
	return h.previousValidators.Hash() == h.validators.Hash()
}

// Claims returns the entry that has the claims of key in force at this height, the one below and the one above.
func (h *Height) Claims(key chain.PublicKey) chain.ClaimEntry { return h.claims.Get(key) }

// Custody returns the claims of key.
func (h *Height) Custody(key chain.PublicKey) Custody {
	return Custody{ChainID: h.chainID, GenesisHash: h.genesisHash, Claims: h.claims.Get(key), signatures: h.signatures}
}

// Commit returns the commit of the height below, or nil at the first height.
func (h *Height) Commit() *chain.VoteGroup { return h.commit }

// Rules returns the rules version of this height.
func (h *Height) Rules() chain.RulesVersion { return h.rules }

// VerifyHeight verifies the proof of a height against the highest of root and known, at the wall-clock time now.
// known has heights that were verified under the same root. A proof that is not full needs one with its claim table.
func VerifyHeight(chainID string, root TrustRoot, known []*Height, encoded []byte, now time.Time) (*Height, error) {
	wire := &proofpb.HeightProof{}
	if err := protocol.UnmarshalUntrusted(encoded, wire, wire.UnmarshalVT); err != nil {
		return nil, fmt.Errorf("decode height proof: %w", err)
	}
	trusted, err := chooseAnchor(root, known)
	if err != nil {
		return nil, err
	}
	firstTrusted := trusted
	for _, link := range wire.Links[:min(len(wire.Links), MaxLinks)] {
		header, err := decodeSignedHeader(link, known)
		// The node has chosen the links for a root whose validators it may not know, and which may have advanced since.
		if err == nil && header.Height >= trusted.number && trusted.checkTrust(header, now) == nil {
			trusted, err = trusted.followHeader(chainID, header, now)
		}
		if err != nil {
			return nil, fmt.Errorf("link in the proof of height %d: %w", wire.Height, err)
		}
	}
	height := &Height{chainID: chainID, signatures: &signatureCache{}, evidence: &evidenceCache{}}
	height.getKeys = sync.OnceValue(height.indexKeys)
	if len(wire.Header) == 0 {
		err = height.verifyGenesis(wire, trusted)
	} else {
		err = height.verifyBlock(wire, trusted, known, now)
	}
	// The votes that a short proof leaves out of its commit may be those of the trusted validators.
	if errors.Is(err, ErrUntrusted) && wire.Claims == nil {
		err = ErrNeedsFullProof
	}
	if errors.Is(err, ErrUntrusted) && trusted != firstTrusted {
		err = &PartialProofError{err, trusted.TrustRoot()}
	}
	if err != nil {
		return nil, fmt.Errorf("proof of height %d: %w", wire.Height, err)
	}
	return height, nil
}

func (h *Height) verifyGenesis(wire *proofpb.HeightProof, trusted *anchor) error {
	var wireState chainpb.State
	if err := protocol.UnmarshalUntrusted(wire.State, &wireState, wireState.UnmarshalVT); err != nil {
		return fmt.Errorf("decode state: %w", err)
	}
	wireState.Claims = wire.Claims
	state, err := chain.StateFromProto(&wireState)
	if err != nil {
		return err
	}
	if hash := hashGenesisState(state); hash != trusted.hash {
		return fmt.Errorf("%w: the genesis state has hash %v, and trusted height %d has hash %v",
			ErrUntrusted, hash, trusted.number, trusted.hash)
	}
	if wire.Height != trusted.number {
		return fmt.Errorf("the genesis state precedes height %d", trusted.number)
	}
	h.anchor = *trusted
	h.previousValidators = trusted.validators
	h.params = state.Params
	h.rules = state.Rules
	h.provenClaims = state.Claims
	h.claims = state.Claims
	return nil
}

func (h *Height) verifyBlock(wire *proofpb.HeightProof, trusted *anchor, known []*Height, now time.Time) error {
	var state chainpb.State
	var claimsHash, genesisHash chain.Hash
	stateErr := protocol.UnmarshalUntrusted(wire.State, &state, state.UnmarshalVTUnsafe)
	header, err := decodeSignedHeader(&proofpb.Link{
		Header: wire.Header, Commit: wire.Commit, Validators: state.Validators, NextValidators: state.NextValidators,
	}, known)
	err = errors.Join(stateErr, err, chain.CopyExact("claims hash", claimsHash[:], wire.ClaimsHash),
		chain.CopyExact("genesis hash", genesisHash[:], state.GenesisHash))
	if err != nil {
		return err
	}
	if wire.Height != header.Height+1 {
		return fmt.Errorf("header has height %d, expected %d", header.Height, wire.Height-1)
	}
	computed := chain.HashConsensusEncodings(claimsHash, wire.ConsensusFields, wire.State)
	if !bytes.Equal(computed[:], header.ConsensusHash) {
		return fmt.Errorf("state and claims have consensus hash %v, expected %v", computed, header.ConsensusHash)
	}
	if genesisHash != trusted.genesisHash {
		return fmt.Errorf("%w: it has genesis hash %v, expected %v", ErrUntrusted, genesisHash, trusted.genesisHash)
	}
	next, err := trusted.followHeader(h.chainID, header, now)
	if err != nil {
		return err
	}
	h.anchor = *next
	h.commit, h.previousValidators = header.commit, header.signers
	h.rules = chain.GetNextRules(&header.Header)
	h.params = chain.Params{
		BlockIntervalMs: state.Params.GetBlockIntervalMs(), MaxBlockBytes: state.Params.GetMaxBlockBytes(),
		MaxEvidenceAgeBlocks: state.Params.GetMaxEvidenceAgeBlocks(),
	}
	h.expiry = computeExpiry(h.commit.Block.Time, h.params)
	if err := h.resolveClaims(wire, known); err != nil {
		return err
	}
	h.claims = h.claims.Prune(h.rules, header.signers, h.validators)
	return nil
}

// resolveClaims applies the block's claims to the table before it. A verifier that follows every height has that table.
func (h *Height) resolveClaims(wire *proofpb.HeightProof, known []*Height) (err error) {
	h.provenClaims, err = findClaimTable(wire, known)
	if err != nil {
		return err
	}
	var fields chainpb.Block
	if err := protocol.UnmarshalUntrusted(wire.ConsensusFields, &fields, fields.UnmarshalVTUnsafe); err != nil {
		return fmt.Errorf("decode the block's claims: %w", err)
	}
	claims := make([]*chain.Claim, len(fields.Claims))
	for index, wireClaim := range fields.Claims {
		claims[index], err = chain.ClaimFromProto(wireClaim)
		if err != nil {
			return err
		}
	}
	h.claims, err = h.provenClaims.Apply(h.number-1, claims)
	return err
}

func findClaimTable(wire *proofpb.HeightProof, known []*Height) (*chain.ClaimTable, error) {
	hash := chain.Hash(wire.ClaimsHash)
	for _, height := range known {
		for _, table := range []*chain.ClaimTable{height.claims, height.provenClaims} {
			if table.Hash() == hash {
				return table, nil
			}
		}
	}
	if wire.Claims == nil {
		return nil, ErrNeedsFullProof
	}
	table, err := chain.ClaimTableFromProto(wire.Claims)
	if err == nil && table.Hash() != hash {
		err = fmt.Errorf("claim table has hash %v, expected %v", table.Hash(), hash)
	}
	return table, err
}

// indexKeys returns the validators of this height and every key that has claimed.
func (h *Height) indexKeys() map[chain.Address]chain.PublicKey {
	keys := make(map[chain.Address]chain.PublicKey, h.validators.Len())
	for index := range h.validators.Len() {
		keys[h.validators.At(index).Address] = h.validators.At(index).PublicKey
	}
	for key := range h.claims.ListValidators() {
		keys[key.Address()] = key
	}
	return keys
}
