//go:build integration

package promises_test

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	signerclient "github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// conflictDepth is how many of a key's latest positions each exchange contradicts.
	conflictDepth = 30
	// racePeriod is the number of heights between two nil prevotes that race with the key's own nodes.
	racePeriod   = 7
	exchangeTime = 400 * time.Millisecond
)

// signerRecorder is a third node of one key that disagrees with the other two. It remembers every vote that
// any replica has shown it, so it still contradicts a vote after all replicas have been rolled back.
type signerRecorder struct {
	record     *record
	credential signerclient.Credential
	// votes and lastSequence are guarded by record.mutex.
	votes        map[chain.Position]chain.Message
	lastSequence uint64
}

func (r *signerRecorder) recordReplica(ctx context.Context, replica transport.Endpoint) {
	repeatUntilDone(ctx, func(ctx context.Context) {
		connection, err := signerclient.Dial(ctx, platform.NewProduction().Network, r.credential, replica)
		if err != nil {
			return
		}
		for _, frame := range r.listFrames() {
			frame.Key = r.credential.GetKeyID()
			connection.Send(transport.KindMessage, frame.Encode())
		}
		ctx, cancel := context.WithTimeout(ctx, exchangeTime)
		defer cancel()
		// The exchange ends with the timeout or with a fault.
		_ = signerclient.ServeFrames(ctx, connection, func(frame *protocol.ReplicaFrame) {
			r.record.update(func() { r.addAnswer(replica.Name, frame) })
		})
	})
}

// listFrames reads the issued votes back, and asks for conflicting ones under every claim that the key has had.
func (r *signerRecorder) listFrames() []protocol.NodeFrame {
	frames := []protocol.NodeFrame{
		{Control: &protocol.NodeControl{Hello: &protocol.Hello{Standby: true}}},
		{Control: &protocol.NodeControl{Read: &protocol.Read{ID: 1, Votes: true}}},
	}
	height := r.record.getHeight()
	r.record.update(func() {
		var messages []chain.Message
		positions := slices.SortedFunc(maps.Keys(r.votes), chain.Position.Compare)
		for _, position := range positions[max(len(positions)-conflictDepth, 0):] {
			message := chain.Message{Position: position}
			if r.votes[position].Block.IsNil() {
				message.Block = chain.BlockID{Hash: chain.Hash{1}, PartsHash: chain.Hash{1}, PartCount: 1, Time: 1}
			}
			messages = append(messages, message)
		}
		if height > 0 && height%racePeriod == 0 {
			messages = append(messages, chain.Message{Position: chain.Position{Height: height + 1, Step: chain.StepPrevote}})
		}
		for sequence := range r.lastSequence + 1 {
			for _, message := range messages {
				proposition := protocol.AcceptRequest{
					SignPayload: protocol.SignPayload{Message: message}, Sequence: sequence, ProofOfLockRound: -1,
				}
				frames = append(frames, protocol.NodeFrame{
					Requests: []protocol.VoteRequest{{ID: uint64(len(frames)), AcceptRequest: proposition}},
				})
			}
		}
	})
	return frames
}

func (r *signerRecorder) addAnswer(replicaName string, frame *protocol.ReplicaFrame) {
	if frame.Control != nil && frame.Control.Status != nil {
		r.lastSequence = max(r.lastSequence, frame.Control.Status.Claims.Latest.GetSequence())
		r.record.marks[string(r.credential.PublicKey[:])][replicaName] = frame.Control.Status.HighWaterMark
	}
	record, reply := r.record, frame.Vote
	switch {
	case reply == nil:
	case reply.Outcome != protocol.OutcomeSigned:
		record.refusalCounts[reply.Outcome.String()]++
	case reply.Signed.Step != chain.StepSkip:
		signed := reply.Signed
		record.signatures = append(record.signatures, signatureAnswer{
			Source: "replica " + replicaName, PublicKey: r.credential.PublicKey[:], SignBytes: signed.SignBytes(record.chainID),
			Signature: signed.Signature[:],
		})
		if signed.Step != chain.StepProposal {
			r.votes[signed.Position] = signed.Message
		}
	}
}
