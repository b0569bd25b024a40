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

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
)

// ErrNeedsFullProof means that a proof omits something that the verifier does not have.
var ErrNeedsFullProof = errors.New("the full proof is needed")

// Height shows that the chain has reached a height, and has its validator set and claims.
type Height struct {
	anchor
	chainID string
	params  chain.Params
	rules   chain.RulesVersion
	// commit is that of the height below, and nil at height 1.
	commit *chain.VoteGroup
	// provenClaims is the table that the header authenticates. claims adds those of the header's block.
	provenClaims, claims *chain.ClaimTable
	// wire is the proof without its claim table.
	wire       *proofpb.HeightProof
	getKeys    func() map[chain.Address]chain.PublicKey
	signatures *signatureCache
}

// Number returns the height that is being decided.
func (h *Height) Number() int64 { return h.number }

// GenesisHash identifies the chain together with its ID.
func (h *Height) GenesisHash() chain.Hash { return h.genesisHash }

// Params returns the chain's parameters.
func (h *Height) Params() chain.Params { return h.params }

// Validators returns the set that signs this height.
func (h *Height) Validators() *chain.ValidatorSet { return h.validators }

// Claims returns the entry that has the claims of key in force at this height, the one below and the one above.
func (h *Height) Claims(key chain.PublicKey) chain.ClaimEntry { return h.claims.Get(key) }

// Custody returns the claims of key.
func (h *Height) Custody(key chain.PublicKey) Custody {
	return Custody{ChainID: h.chainID, GenesisHash: h.genesisHash, Claims: h.claims.Get(key), signatures: h.signatures}
}

// Commit returns the commit of the height below, or nil at height 1.
func (h *Height) Commit() *chain.VoteGroup { return h.commit }

// Rules returns the rules version of this height.
func (h *Height) Rules() chain.RulesVersion { return h.rules }

// Encode returns the proof for another verifier.
func (h *Height) Encode(isFull bool) []byte {
	encoded := chain.MustMarshal(h.wire)
	if isFull {
		// Concatenated protobuf messages decode as their union.
		encoded = append(encoded, chain.MustMarshal(&proofpb.HeightProof{Claims: h.provenClaims.ToProto()})...)
	}
	return encoded
}

// PeekHeight returns the unverified height of an encoded proof, or zero.
func PeekHeight(encoded []byte) int64 {
	field, hasTag := bytes.CutPrefix(encoded, protowire.AppendTag(nil, 1, protowire.VarintType))
	if !hasTag {
		return 0
	}
	height, _ := protowire.ConsumeVarint(field)
	return int64(height)
}

// VerifyHeight verifies the result of EncodeHeight against the highest of root and known, at the wall-clock time now.
// known has heights that were verified under the same root. A proof that is not full needs one with its claim table.
func VerifyHeight(chainID string, root TrustRoot, known []*Height, encoded []byte, now time.Time) (*Height, error) {
	wire := &proofpb.HeightProof{}
	if err := wire.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode height proof: %w", err)
	}
	trusted, err := chooseAnchor(root, known)
	if err != nil {
		return nil, err
	}
	for _, link := range wire.Links[:min(len(wire.Links), MaxLinks)] {
		if trusted, err = trusted.followLink(chainID, link, now); err != nil {
			return nil, fmt.Errorf("proof of height %d: %w", wire.Height, err)
		}
	}
	height := &Height{chainID: chainID, signatures: &signatureCache{}, wire: &proofpb.HeightProof{
		Height: wire.Height, Header: wire.Header, Commit: wire.Commit,
		ClaimsHash: wire.ClaimsHash, ConsensusFields: wire.ConsensusFields, State: wire.State,
	}}
	height.getKeys = sync.OnceValue(height.indexKeys)
	if wire.Height == 1 {
		err = height.verifyGenesis(wire, trusted)
	} else {
		err = height.verifyBlock(wire, trusted, known, now)
	}
	// The votes that a short proof leaves out of its commit may be those of the trusted validators.
	if errors.Is(err, ErrUntrusted) && wire.Claims == nil {
		err = ErrNeedsFullProof
	}
	if err != nil {
		return nil, fmt.Errorf("proof of height %d: %w", wire.Height, err)
	}
	return height, nil
}

func (h *Height) verifyGenesis(wire *proofpb.HeightProof, trusted *anchor) error {
	var wireState chainpb.State
	if err := wireState.UnmarshalVT(wire.State); err != nil {
		return fmt.Errorf("decode state: %w", err)
	}
	wireState.Claims = wire.Claims
	state, err := chain.StateFromProto(&wireState)
	if err != nil {
		return err
	}
	if state.Height != 0 || state.ChainID != h.chainID {
		return fmt.Errorf("state has height %d and chain ID %.100q, expected 0 and %q", state.Height, state.ChainID,
			h.chainID)
	}
	h.anchor = anchor{
		genesisHash: state.GenesisHash, number: 1, hash: hashGenesisState(state),
		expiry: computeExpiry(state.LastBlockID.Time, state.Params), validators: state.Validators,
	}
	h.params = state.Params
	h.rules = state.Rules
	h.provenClaims = state.Claims
	h.claims = state.Claims
	return trusted.checkTrust(h, nil, time.Time{})
}

func (h *Height) verifyBlock(wire *proofpb.HeightProof, trusted *anchor, known []*Height, now time.Time) error {
	header, state, err := openHeader(wire)
	if err != nil {
		return err
	}
	h.commit, err = chain.VoteGroupFromProto(wire.Commit)
	if err != nil {
		return err
	}
	if !bytes.Equal(header.Hash(), h.commit.Block.Hash[:]) {
		return fmt.Errorf("commit is for block %v, expected the header's hash %v", h.commit.Block.Hash, header.Hash())
	}
	signers, signersErr := resolveValidators(header.ValidatorsHash, state.Validators, known)
	validators, validatorsErr := resolveValidators(header.NextValidatorsHash, state.NextValidators, known)
	params := chain.Params{
		BlockIntervalMs: state.Params.GetBlockIntervalMs(), MaxBlockBytes: state.Params.GetMaxBlockBytes(),
		MaxEvidenceAgeBlocks: state.Params.GetMaxEvidenceAgeBlocks(),
	}
	genesisErr := chain.CopyExact("genesis hash", h.genesisHash[:], state.GenesisHash)
	if err := errors.Join(signersErr, validatorsErr, params.Validate(), genesisErr); err != nil {
		return err
	}
	h.number = wire.Height
	h.hash = h.commit.Block.Hash
	copy(h.parentHash[:], header.LastBlockID.Hash)
	h.expiry = computeExpiry(h.commit.Block.Time, params)
	h.validators = validators
	h.params = params
	h.rules = chain.GetNextRules(header)
	if err := trusted.checkTrust(h, signers, now); err != nil {
		return err
	}
	if err := h.resolveClaims(wire, known); err != nil {
		return err
	}
	h.claims = h.claims.Prune(h.rules, signers, validators)
	return signers.VerifyCommit(h.chainID, wire.Height-1, h.commit)
}

// openHeader returns the proof's header, and the state before its block if ConsensusHash covers that.
func openHeader(wire *proofpb.HeightProof) (*cmttypes.Header, *chainpb.State, error) {
	var wireHeader cmtproto.Header
	var claimsHash chain.Hash
	state := &chainpb.State{}
	err := errors.Join(wireHeader.Unmarshal(wire.Header), state.UnmarshalVTUnsafe(wire.State),
		chain.CopyExact("claims hash", claimsHash[:], wire.ClaimsHash))
	if err != nil {
		return nil, nil, err
	}
	header, err := cmttypes.HeaderFromProto(&wireHeader)
	if err != nil {
		return nil, nil, fmt.Errorf("invalid header: %w", err)
	}
	computed := chain.HashConsensusEncodings(claimsHash, wire.ConsensusFields, wire.State)
	if !bytes.Equal(computed[:], header.ConsensusHash) {
		return nil, nil, fmt.Errorf("state and claims have consensus hash %v, expected %v", computed,
			header.ConsensusHash)
	}
	return &header, state, nil
}

// resolveValidators prefers a known set with hash, whose keys are already decompressed.
func resolveValidators(hash []byte, wire *chainpb.ValidatorSet, known []*Height) (*chain.ValidatorSet, error) {
	for _, height := range known {
		if knownHash := height.validators.Hash(); bytes.Equal(knownHash[:], hash) {
			return height.validators, nil
		}
	}
	validators, err := chain.ValidatorSetFromProto(wire)
	if err != nil {
		return nil, err
	}
	if computed := validators.Hash(); !bytes.Equal(computed[:], hash) {
		return nil, fmt.Errorf("validator set has hash %v, expected %X", computed, hash)
	}
	return validators, nil
}

// resolveClaims applies the block's claims to the table before it. A verifier that follows every height has that table.
func (h *Height) resolveClaims(wire *proofpb.HeightProof, known []*Height) (err error) {
	h.provenClaims, err = findClaimTable(wire, known)
	if err != nil {
		return err
	}
	var fields chainpb.Block
	if err := fields.UnmarshalVTUnsafe(wire.ConsensusFields); err != nil {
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
