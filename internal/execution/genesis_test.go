package execution_test

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution"
)

// validatorApplication adds its validators to those of the request.
type validatorApplication struct {
	abci.BaseApplication
	validators []abci.ValidatorUpdate
}

func (a validatorApplication) InitChain(
	_ context.Context, request *abci.RequestInitChain,
) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{Validators: append(request.Validators, a.validators...)}, nil
}

func TestLeaveGenesisValidatorsToInitChain(t *testing.T) {
	expected := chaintest.NewChain(10)
	genesis, key := *expected.Genesis, expected.Genesis.Validators[0].PublicKey
	genesis.Validators = nil
	state, err := genesis.NewState()
	require.NoError(t, err)
	application := validatorApplication{}
	require.ErrorContains(t, execution.RunInitChain(t.Context(), application, &genesis, state), "names a validator")
	application.validators = []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(key[:], 10)}
	require.NoError(t, execution.RunInitChain(t.Context(), application, &genesis, state))
	require.Equal(t, expected.State.Validators.Hash(), state.Validators.Hash())
}
