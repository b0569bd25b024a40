package chain

import (
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const blockFormatVersion = 1

// Block is CometBFT's block with a compact last commit and with custody claims, which the header
// authenticates through ConsensusHash. It is immutable once built.
type Block struct {
	Header cmttypes.Header
	// LastCommit is nil in the first block.
	LastCommit   *VoteGroup
	Evidence     []*Evidence
	Claims       []*Claim
	Transactions [][]byte
}

// Hash returns the hash of the header.
func (b *Block) Hash() Hash {
	var hash Hash
	copy(hash[:], b.Header.Hash())
	return hash
}

// Encode returns the bytes that are stored and erasure-coded.
func (b *Block) Encode() ([]byte, error) {
	header, err := b.Header.ToProto().Marshal()
	if err != nil {
		return nil, fmt.Errorf("encode header of height %d: %w", b.Header.Height, err)
	}
	wire := chainpb.Block{
		Version: blockFormatVersion, Header: header, LastCommit: b.LastCommit.ToProto(), Transactions: b.Transactions,
	}
	for _, evidence := range b.Evidence {
		wire.Evidence = append(wire.Evidence, evidence.Bytes())
	}
	for _, claim := range b.Claims {
		wire.Claims = append(wire.Claims, claim.ToProto())
	}
	virtual.Charge(virtual.TableLookup, 2*len(b.Transactions))
	return wire.MarshalVT()
}

// maxClaimElements is several times the claims, members and signatures of any valid block.
const maxClaimElements = 1 << 16

// DecodeBlock checks the structure of an encoded block, but none of its hashes or signatures.
// The transactions alias encoded, which must not change afterwards.
func DecodeBlock(encoded []byte) (*Block, error) {
	var wire chainpb.Block
	counts, err := protolimit.CountElements(&wire, encoded)
	if err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if counts.Messages > maxClaimElements {
		return nil, fmt.Errorf("block has %d claims, members and signatures, limit is %d", counts.Messages, maxClaimElements)
	}
	virtual.Charge(virtual.TableLookup, 2*counts.Strings)
	wire.Transactions = slices.Grow(wire.Transactions, counts.Strings)
	if err := wire.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if wire.GetVersion() != blockFormatVersion {
		return nil, fmt.Errorf("block has format version %d, expected %d", wire.GetVersion(), blockFormatVersion)
	}
	var wireHeader cmtproto.Header
	err = wireHeader.Unmarshal(wire.GetHeader())
	if err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	block := &Block{Transactions: wire.GetTransactions()}
	if block.Header, err = cmttypes.HeaderFromProto(&wireHeader); err != nil {
		return nil, fmt.Errorf("invalid header: %w", err)
	}
	if block.LastCommit, err = OptionalVoteGroupFromProto(wire.GetLastCommit()); err != nil {
		return nil, fmt.Errorf("invalid last commit: %w", err)
	}
	for _, encodedEvidence := range wire.GetEvidence() {
		evidence, err := DecodeEvidence(encodedEvidence)
		if err != nil {
			return nil, err
		}
		block.Evidence = append(block.Evidence, evidence)
	}
	for _, wireClaim := range wire.GetClaims() {
		claim, err := ClaimFromProto(wireClaim)
		if err != nil {
			return nil, err
		}
		block.Claims = append(block.Claims, claim)
	}
	return block, nil
}

// ToCometEvidence returns the evidence as CometBFT's list, whose Hash is the header's EvidenceHash.
func (b *Block) ToCometEvidence() cmttypes.EvidenceList {
	list := make(cmttypes.EvidenceList, len(b.Evidence))
	for index, evidence := range b.Evidence {
		list[index] = evidence
	}
	return list
}

// ToComet converts the block for RPC clients. lastValidators signed its last commit.
func (b *Block) ToComet(lastValidators *ValidatorSet) *cmttypes.Block {
	return &cmttypes.Block{
		Header:     b.Header,
		Data:       cmttypes.Data{Txs: cmttypes.ToTxs(b.Transactions)},
		Evidence:   cmttypes.EvidenceData{Evidence: b.ToCometEvidence()},
		LastCommit: lastValidators.ToCometCommit(b.LastCommit),
	}
}
