package chain

import (
	"errors"
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"
)

// RulesVersion selects the rules by which a block is validated and executed. A chain's version
// rises when it commits a header that names a higher one, and applies from the next block. The
// activation height is therefore decided by consensus, and no setting can make two nodes differ on it.
type RulesVersion uint32

// The versions that this binary implements. docs/operating/upgrading.md lists their differences.
const (
	RulesV1 RulesVersion = iota + 1
	RulesV2
	RulesV3
	RulesV4
	RulesV5
	NewestRules = RulesV5
)

// MaxActiveValidators is the largest set that can complete a halt proof, whose attestations share one message.
const MaxActiveValidators = 2500

// GetMaxValidators returns the size to which a validator set may grow under v.
func (v RulesVersion) GetMaxValidators() int {
	if v == RulesV1 {
		return MaxValidators
	}
	return MaxActiveValidators
}

// ErrUnknownRules means that the chain needs a newer binary.
var ErrUnknownRules = errors.New("unknown rules version")

// Validate returns ErrUnknownRules unless this binary implements v.
func (v RulesVersion) Validate() error {
	if v < RulesV1 || v > NewestRules {
		return fmt.Errorf("%w %d: this binary implements versions %d to %d; install a newer release",
			ErrUnknownRules, v, RulesV1, NewestRules)
	}
	return nil
}

// Encode returns v as headers and states hold it. Version 1 predates those fields, so it is zero.
func (v RulesVersion) Encode() uint64 {
	if v == RulesV1 {
		return 0
	}
	return uint64(v)
}

func decodeRulesVersion(encoded uint64) RulesVersion {
	return max(RulesV1, RulesVersion(min(encoded, uint64(^RulesVersion(0)))))
}

// GetNextRules returns the rules version of the block after header.
func GetNextRules(header *cmttypes.Header) RulesVersion {
	return decodeRulesVersion(header.Version.App)
}
