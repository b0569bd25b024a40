package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// Bounds of Params.MaxBlockBytes. The lower one leaves room for the commit of MaxValidators.
const (
	MinBlockBytesLimit = 1 << 20
	MaxBlockBytesLimit = 16 << 20
)

// blockBytesPerTransaction is about what a node spends on a transaction's hash, result and index entry.
const blockBytesPerTransaction = 100

// Params are the engine's parameters. The genesis file sets them, and an application may update them.
type Params struct {
	// BlockIntervalMs is the target time from one block's proposal to the next.
	BlockIntervalMs int64 `json:"block_interval_ms"`
	// MaxBlockBytes bounds an encoded block.
	MaxBlockBytes int64 `json:"max_block_bytes"`
	// MaxEvidenceAgeBlocks is the number of blocks for which a double vote can be punished.
	MaxEvidenceAgeBlocks int64 `json:"max_evidence_age_blocks"`
	// updated is immutable, and nil until the application changes a parameter.
	updated *cmttypes.ConsensusParams
}

// DefaultParams returns the values of those that a genesis file omits. They enter its hash, so they never change.
func DefaultParams() Params {
	return Params{BlockIntervalMs: 1000, MaxBlockBytes: 2 << 20, MaxEvidenceAgeBlocks: 100_000}
}

// GetGenesisParams returns the part of p that a genesis file can state.
func (p Params) GetGenesisParams() Params {
	p.updated = nil
	return p
}

// BlockInterval returns BlockIntervalMs as a duration.
func (p Params) BlockInterval() time.Duration {
	return time.Duration(p.BlockIntervalMs) * time.Millisecond
}

// GetMaxTransactionCount bounds the transactions of a proposal, so that tiny ones cost no more than their bytes.
func (p Params) GetMaxTransactionCount() int {
	return int(p.MaxBlockBytes / blockBytesPerTransaction)
}

// GetMaxPayloadBytes bounds the total size of a block's transactions. It is below MaxBlockBytes if the application has
// set a limit that would leave no room for a large commit or for claims.
func (p Params) GetMaxPayloadBytes() int64 {
	if p.updated == nil || p.updated.Block.MaxBytes == -1 {
		return p.MaxBlockBytes
	}
	return min(p.MaxBlockBytes, p.updated.Block.MaxBytes)
}

// Validate checks the range of each parameter.
func (p Params) Validate() error {
	switch {
	case p.BlockIntervalMs < 10 || p.BlockIntervalMs > 10_000:
		return fmt.Errorf("block_interval_ms is %d, expected 10 to 10000", p.BlockIntervalMs)
	case p.MaxBlockBytes < MinBlockBytesLimit || p.MaxBlockBytes > MaxBlockBytesLimit:
		return fmt.Errorf("max_block_bytes is %d, expected %d to %d", p.MaxBlockBytes, MinBlockBytesLimit, MaxBlockBytesLimit)
	case p.MaxEvidenceAgeBlocks < 1:
		return fmt.Errorf("max_evidence_age_blocks is %d, expected at least 1", p.MaxEvidenceAgeBlocks)
	}
	return nil
}

// Hash commits to every parameter.
func (p Params) Hash() Hash { return sha256.Sum256(MustMarshal(p.toProto())) }

func (p Params) toProto() *chainpb.Params {
	return &chainpb.Params{
		BlockIntervalMs: p.BlockIntervalMs, MaxBlockBytes: p.MaxBlockBytes,
		MaxEvidenceAgeBlocks: p.MaxEvidenceAgeBlocks, Updated: encodeUpdatedParams(p.updated),
	}
}

func paramsFromProto(wire *chainpb.Params) (Params, error) {
	updated, err := decodeUpdatedParams(wire.GetUpdated())
	params := Params{wire.GetBlockIntervalMs(), wire.GetMaxBlockBytes(), wire.GetMaxEvidenceAgeBlocks(), updated}
	return params, errors.Join(err, params.Validate())
}

// GetEvidencePeriod returns the shortest time for which a double vote stays punishable.
func (p Params) GetEvidencePeriod() time.Duration {
	return time.Duration(min(p.MaxEvidenceAgeBlocks, int64(math.MaxInt64/p.BlockInterval()))) * p.BlockInterval()
}

// ToComet returns the parameters that ABCI applications and RPC clients see.
func (p Params) ToComet() *cmttypes.ConsensusParams {
	if p.updated != nil {
		return new(*p.updated)
	}
	converted := cmttypes.DefaultConsensusParams()
	converted.Block.MaxBytes = p.MaxBlockBytes
	converted.Evidence.MaxAgeNumBlocks = p.MaxEvidenceAgeBlocks
	converted.Evidence.MaxAgeDuration = p.GetEvidencePeriod()
	return converted
}
