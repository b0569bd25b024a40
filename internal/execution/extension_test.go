package execution_test

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// extendingApplication accepts the extensions of one validator.
type extendingApplication struct {
	*app.Application
	accepted  chain.Address
	callCount int
}

func (a *extendingApplication) ExtendVote(context.Context, *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
	a.callCount++
	return &abci.ResponseExtendVote{VoteExtension: []byte("price")}, nil
}

func (a *extendingApplication) VerifyVoteExtension(
	_ context.Context, request *abci.RequestVerifyVoteExtension,
) (*abci.ResponseVerifyVoteExtension, error) {
	if a.callCount++; chain.Address(request.ValidatorAddress) == a.accepted {
		return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_ACCEPT}, nil
	}
	return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_REJECT}, nil
}

func TestKeySignsNoExtensionThatItsOwnApplicationRejects(t *testing.T) {
	application := &extendingApplication{}
	node := executiontest.NewNetwork(t, 0, 10, 10).StartNode(t, executiontest.Options{
		WrapApplication: func(builtIn *app.Application) abci.Application {
			application.Application = builtIn
			return application
		},
	})
	validators, decision := node.State().Validators, node.DecideBlock(t, node.ProposeBlock(t))
	application.accepted = validators.At(1).Address
	keys := []chain.PublicKey{validators.At(0).PublicKey, validators.At(1).PublicKey}
	for range 2 {
		own, err := node.ExtendVote(t.Context(), decision.Block, decision.Commit.Message, keys)
		require.NoError(t, err)
		require.Equal(t, keys[1:], own.Keys)
		require.Equal(t, "price", string(own.Data))
		require.Equal(t, 3, application.callCount)
	}
}
