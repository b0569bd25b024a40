package chain

import (
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// ApplyUpdate returns the parameters after an application's update at height, which may be nil. It fails for one that
// this engine cannot honor under rules. A block size above MaxBlockBytesLimit is honored by building smaller blocks.
func (p Params) ApplyUpdate(update *cmtproto.ConsensusParams, rules RulesVersion, height int64) (Params, error) {
	if update == nil {
		return p, nil
	}
	current := p.ToComet()
	updated := current.Update(update)
	if wire := updated.ToProto(); wire.Equal(current.ToProto()) {
		return p, nil
	}
	next, err := p.replaceCometParams(updated)
	if err == nil {
		err = current.ValidateUpdate(update, height)
	}
	if err == nil && updated.ABCI.VoteExtensionsEnableHeight != 0 && rules < RulesV5 {
		err = fmt.Errorf("vote extensions need rules version %d, but version %d is in force", RulesV5, rules)
	}
	if err != nil {
		return p, fmt.Errorf("the application's update of the consensus parameters cannot be applied: %w", err)
	}
	return next, nil
}

func (p Params) replaceCometParams(updated cmttypes.ConsensusParams) (Params, error) {
	if err := checkUpdatedParams(updated); err != nil {
		return p, err
	}
	p.updated = &updated
	p.MaxEvidenceAgeBlocks = updated.Evidence.MaxAgeNumBlocks
	p.MaxBlockBytes = MaxBlockBytesLimit
	if updated.Block.MaxBytes != -1 {
		p.MaxBlockBytes = min(updated.Block.MaxBytes, MaxBlockBytesLimit)
	}
	return p, nil
}

func checkUpdatedParams(updated cmttypes.ConsensusParams) error {
	switch {
	case updated.Block.MaxBytes != -1 && updated.Block.MaxBytes < MinBlockBytesLimit:
		return fmt.Errorf("block.max_bytes is %d, expected -1 or at least %d", updated.Block.MaxBytes,
			MinBlockBytesLimit)
	case !slices.Contains(updated.Validator.PubKeyTypes, cmttypes.ABCIPubKeyTypeEd25519):
		return fmt.Errorf("validator.pub_key_types is %q, but only ed25519 is supported", updated.Validator.PubKeyTypes)
	}
	return updated.ValidateBasic()
}

func encodeUpdatedParams(updated *cmttypes.ConsensusParams) []byte {
	if updated == nil {
		return nil
	}
	wire := updated.ToProto()
	encoded, err := wire.Marshal()
	if err != nil {
		panic(fmt.Sprintf("encode consensus parameters %v: %v", updated, err))
	}
	return encoded
}

func decodeUpdatedParams(encoded []byte) (*cmttypes.ConsensusParams, error) {
	var wire cmtproto.ConsensusParams
	if err := wire.Unmarshal(encoded); err != nil || len(encoded) == 0 {
		return nil, err
	}
	updated := cmttypes.ConsensusParams{}.Update(&wire)
	return &updated, checkUpdatedParams(updated)
}
