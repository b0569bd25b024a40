package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/store"
)

func TestKeepHighestSignatureOfFirstHeight(t *testing.T) {
	opened := executiontest.NewNetwork(t, 0, 10).StartNode(t, executiontest.Options{})
	// A stopped node runs no consensus.
	n := &node{store: opened.Store, executor: opened.Executor, launchSignatures: store.LaunchSignatures{}, stopped: true}
	newPrevote := func(height int64, round int32) chain.SignedMessage {
		position := chain.Position{Height: height, Round: round, Step: chain.StepPrevote}
		return chain.SignedMessage{Message: chain.Message{Position: position}, Signature: chain.Signature{1}}
	}
	deliverResult := func(signed chain.SignedMessage) {
		n.handleSignerOutput(client.Output{Results: []client.Result{
			{Key: chain.PublicKey{1}, SignResult: protocol.SignResult{Outcome: protocol.OutcomeSigned, Signed: signed}},
		}})
	}
	deliverResult(newPrevote(1, 0))
	deliverResult(newPrevote(1, 3))
	deliverResult(newPrevote(1, 2))
	record := &protocol.Record{Issued: []chain.SignedMessage{newPrevote(1, 1), newPrevote(5, 0)}}
	n.handleSignerOutput(client.Output{Records: []client.Record{{Key: chain.PublicKey{2}, Record: record}}})
	opened.CommitBlock(t)
	deliverResult(newPrevote(2, 0))
	stored, err := opened.Store.LoadLaunchSignatures()
	require.NoError(t, err)
	require.Equal(t, store.LaunchSignatures{{1}: newPrevote(1, 3), {2}: newPrevote(1, 1)}, stored)
}
