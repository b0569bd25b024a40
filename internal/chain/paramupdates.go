package chain

import (
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// minCometBlockBytes is about the size of a header and a commit, below which CometBFT cannot build a block either.
const minCometBlockBytes = 1 << 10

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
	if feature := findRulesV5Feature(updated); err == nil && feature != "" && rules < RulesV5 {
		err = fmt.Errorf("%s need rules version %d, but version %d is in force", feature, RulesV5, rules)
	}
	if err != nil {
		return p, fmt.Errorf("the application's update of the consensus parameters cannot be applied: %w", err)
	}
	return next, nil
}

// findRulesV5Feature returns a plural description of what earlier rules cannot honor in updated, or an empty string.
func findRulesV5Feature(updated cmttypes.ConsensusParams) string {
	switch {
	case updated.ABCI.VoteExtensionsEnableHeight != 0:
		return "vote extensions"
	case updated.Block.MaxBytes != -1 && updated.Block.MaxBytes < MinBlockBytesLimit:
		return fmt.Sprintf("block.max_bytes is %d, and values below %d", updated.Block.MaxBytes, MinBlockBytesLimit)
	case !slices.Contains(updated.Validator.PubKeyTypes, cmttypes.ABCIPubKeyTypeEd25519):
		return fmt.Sprintf("validator.pub_key_types is %q, and lists without ed25519", updated.Validator.PubKeyTypes)
	}
	return ""
}

func (p Params) replaceCometParams(updated cmttypes.ConsensusParams) (Params, error) {
	if err := checkUpdatedParams(updated); err != nil {
		return p, err
	}
	p.updated = &updated
	p.MaxEvidenceAgeBlocks = updated.Evidence.MaxAgeNumBlocks
	p.MaxBlockBytes = MaxBlockBytesLimit
	if updated.Block.MaxBytes != -1 {
		p.MaxBlockBytes = min(max(updated.Block.MaxBytes, MinBlockBytesLimit), MaxBlockBytesLimit)
	}
	return p, nil
}

func checkUpdatedParams(updated cmttypes.ConsensusParams) error {
	if maxBytes := updated.Block.MaxBytes; maxBytes != -1 && maxBytes < minCometBlockBytes {
		return fmt.Errorf("block.max_bytes is %d, expected -1 or at least %d", maxBytes, minCometBlockBytes)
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
