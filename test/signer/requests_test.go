package signer_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// Indexes of the key holders.
const (
	replicaA = 0
	replicaB = 1
)

func newPrevote(height int64, block byte) chain.Message {
	return chain.Message{
		Position: chain.Position{Height: height, Step: chain.StepPrevote},
		Block:    chain.BlockID{Hash: chain.Hash{block}, PartsHash: chain.Hash{block}, PartCount: 1, Time: height},
	}
}

func encodeRequest(key protocol.KeyID, message chain.Message) []byte {
	return (&protocol.NodeFrame{
		Key: key, Control: &protocol.NodeControl{Hello: &protocol.Hello{}},
		Requests: []protocol.VoteRequest{
			{
				ID: 1, AcceptRequest: protocol.AcceptRequest{
					SignPayload: protocol.SignPayload{Message: message}, ProofOfLockRound: -1,
				},
			},
		},
	}).Encode()
}

// sendFrame returns the first final answer to one frame, or the reason why the connection ended.
func sendFrame(
	ctx context.Context, credential client.Credential, replica int, kind transport.Kind, payload []byte,
) (reply *protocol.VoteReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	connection, err := client.Dial(ctx, platform.NewProduction().Network, credential, credential.Replicas[replica])
	if err != nil {
		return nil, err
	}
	connection.Send(kind, payload)
	err = client.ServeFrames(ctx, connection, func(frame *protocol.ReplicaFrame) {
		if frame.Control != nil && frame.Control.Error != "" {
			connection.Close(errors.New(frame.Control.Error))
		} else if reply == nil && frame.Vote != nil && frame.Vote.Outcome != protocol.OutcomeContested {
			reply = frame.Vote
			cancel()
		}
	})
	if reply != nil {
		return reply, nil
	}
	return nil, err
}

// requestVote returns nil only for a valid signature of that slot and block. A stock key tags the timestamp.
func requestVote(ctx context.Context, credential client.Credential, replica int, message chain.Message) error {
	reply, err := sendFrame(ctx, credential, replica, transport.KindMessage, encodeRequest(credential.GetKeyID(), message))
	switch {
	case err != nil:
		return err
	case reply.Outcome != protocol.OutcomeSigned:
		return fmt.Errorf("%v: %s", reply.Outcome, reply.Reason)
	case reply.Signed.Position != message.Position || reply.Signed.Block.Hash != message.Block.Hash:
		return fmt.Errorf("the slot holds %v", reply.Signed.Message)
	case !reply.Signed.Verify(chainID, credential.PublicKey):
		return errors.New("invalid signature")
	}
	return nil
}

// requireSignature repeats the request, as a node does, until it is signed.
func requireSignature(t *testing.T, credential client.Credential, replica int, message chain.Message) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, requestVote(t.Context(), credential, replica, message))
	}, waitTimeout, 10*time.Millisecond)
}

// requireRefusal checks the answer of both key holders.
func requireRefusal(t *testing.T, credential client.Credential, message chain.Message, expectedPattern string) {
	t.Helper()
	for _, replica := range []int{replicaA, replicaB} {
		err := requestVote(t.Context(), credential, replica, message)
		require.Error(t, err)
		require.Regexp(t, expectedPattern, err.Error())
	}
}
