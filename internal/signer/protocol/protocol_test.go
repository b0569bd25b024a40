package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var (
	lock    = protocol.Lock{Height: 7, Round: 1, Block: chaintest.NewBlockID("X")}
	message = chain.Message{
		Position: chain.Position{Height: 7, Round: 2, Step: chain.StepPrecommit},
		Block:    lock.Block,
	}
	certificate = protocol.Certificate{
		Kind:    protocol.KindPolka,
		Rank:    protocol.Rank{Height: 7, Round: 2},
		Encoded: []byte("polka"),
	}
	proposition = protocol.AcceptRequest{
		SignPayload: protocol.SignPayload{Message: message}, Sequence: 3, ProofOfLockRound: -1, StockNode: 4,
		Needs: protocol.Ranks{{Height: 6}, {Height: 7, Round: 2}, {Height: 7, Round: 1}},
	}
)

type frame interface{ Encode() []byte }

// fuzzDecoder checks that sample survives a round trip, and that so does whatever else decodes.
func fuzzDecoder[Frame frame](f *testing.F, decode func([]byte) (Frame, error), sample Frame) {
	decoded, err := decode(sample.Encode())
	require.NoError(f, err)
	require.Equal(f, sample, decoded)
	_, err = decode([]byte{8, 99})
	require.ErrorContains(f, err, "format version 99")
	f.Add(sample.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decode(encoded); err == nil {
			_, err = decode(decoded.Encode())
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeNodeFrame(f *testing.F) {
	fuzzDecoder(f, protocol.DecodeNodeFrame, &protocol.NodeFrame{
		Key:          1,
		Control:      &protocol.NodeControl{Veto: &protocol.Veto{Nonce: 7}},
		HeightProofs: [][]byte{[]byte("height")},
		Evidence: &protocol.Evidence{
			Kind:    protocol.EvidenceLock,
			Height:  7,
			Nonce:   8,
			Round:   1,
			Encoded: []byte("evidence"),
		},
		Certificates: []protocol.Certificate{certificate},
		Requests:     []protocol.VoteRequest{{ID: 2, AcceptRequest: proposition, ExtensionSignBytes: []byte("extension")}},
	})
}

func FuzzDecodeReplicaFrame(f *testing.F) {
	fuzzDecoder(f, protocol.DecodeReplicaFrame, &protocol.ReplicaFrame{
		Key:          1,
		Certificates: []protocol.Certificate{certificate},
		Control: &protocol.ReplicaControl{
			Status: &protocol.KeyStatus{State: protocol.StateIntact, LastIssued: &proposition.SignPayload, Nonce: 1 << 63},
		},
		Vote: &protocol.VoteReply{
			ID:      2,
			Outcome: protocol.OutcomeSigned,
			Signed:  chain.SignedMessage{Message: message, Signature: chain.Signature{1}},
			ExtensionSignature: &chain.Signature{
				2,
			},
			Cause:         protocol.OutcomeLocked,
			Lock:          lock,
			Reason:        "reason",
			PrimarySilent: true,
		},
	})
}

func FuzzDecodePeerFrame(f *testing.F) {
	fuzzDecoder(f, protocol.DecodePeerFrame, &protocol.PeerFrame{
		Process:       1,
		Number:        2,
		Echo:          protocol.Echo{Process: 3, Number: 4},
		SilentProcess: 5,
		Certificates:  []protocol.ChainCertificate{{ChainID: "chain", Certificate: certificate}},
		Control: &protocol.PeerControl{
			Joins: []protocol.Join{{Key: 1 << 63, ProtectionState: protocol.ProtectionState{Lock: lock}}},
		},
		Votes: []protocol.PeerVote{
			{
				Key:           1,
				AcceptRequest: proposition,
				Counter:       2,
				To:            chain.Incarnation{Counter: 3, Random: 4},
				Durable:       true,
				Issued:        true,
				Query:         true,
				Refusal:       protocol.OutcomeFencedRound,
				Lock:          lock,
			},
		},
		PrimaryHeights: []protocol.PrimaryHeight{{Key: 1, Height: 7}},
	})
}

func TestMergeIsCommutativeAndLosesNoRestriction(t *testing.T) {
	height, round := rapid.Int64Range(0, 3), rapid.Int32Range(0, 2)
	history := rapid.Custom(func(t *rapid.T) protocol.ProtectionState {
		return protocol.ProtectionState{
			HighWaterMark: chain.Position{Height: height.Draw(t, "mark height"), Round: round.Draw(t, "mark round")},
			Lock:          protocol.Lock{Height: height.Draw(t, "lock height"), Round: round.Draw(t, "lock round")},
			FencedRounds: protocol.FencedRounds{
				Height:      height.Draw(t, "burn height"),
				Round:       round.Draw(t, "burn round"),
				LockUnknown: rapid.Bool().Draw(t, "lock unknown"),
			},
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		first, second := history.Draw(t, "first"), history.Draw(t, "second")
		merged := first.Merge(second)
		require.Equal(t, merged, second.Merge(first))
		require.Equal(t, merged, merged.Merge(first))
		require.GreaterOrEqual(t, merged.HighWaterMark.Compare(first.HighWaterMark), 0)
		require.False(t, first.Lock.IsAbove(merged.Lock))
		if height, round := height.Draw(t, "height"), round.Draw(t, "round"); first.FencedRounds.Covers(height, round) {
			require.True(t, merged.FencedRounds.Covers(height, round))
		}
	})
}
