package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// A node's first key can have left the validator set, while its payload carries the veto of another.
func TestRecoveryNeedsAnyValidatorAmongItsOrigins(t *testing.T) {
	validators := chaintest.NewChain(1, 1).State.Validators
	state := &chain.State{Validators: validators, NextValidators: validators}
	outsider := chain.Address{1}
	require.True(t, includesValidator(state, []chain.Address{outsider, validators.At(1).Address}))
	require.False(t, includesValidator(state, []chain.Address{outsider}))
}
