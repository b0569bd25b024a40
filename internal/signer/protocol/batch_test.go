package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

func newProofFrame(key int, proof []byte) *NodeFrame {
	return &NodeFrame{
		Key: KeyID(key), HeightProofs: [][]byte{proof}, Evidence: &Evidence{Kind: EvidenceHalt, Encoded: proof},
		Certificates: []Certificate{{Kind: KindPolka, Rank: Rank{Height: 1}, Encoded: proof}},
		Control:      &NodeControl{Challenge: &ChallengeRequest{Encoded: proof}},
	}
}

func requireRoundTrip(t *testing.T, frames []*NodeFrame) (batches [][]byte) {
	var decoded []*NodeFrame
	batches = EncodeBatches(frames)
	for _, batch := range batches {
		require.LessOrEqual(t, len(batch), MaxNodeFrameBytes)
		part, err := DecodeNodeBatch(batch)
		require.NoError(t, err)
		decoded = append(decoded, part...)
	}
	require.Equal(t, frames, decoded)
	return batches
}

func TestBatchHoldsEachProofOnce(t *testing.T) {
	proof := bytes.Repeat([]byte{7}, 10_000)
	var frames []*NodeFrame
	for key := range 60 {
		frames = append(frames, newProofFrame(key, slices.Clone(proof)))
	}
	batches := requireRoundTrip(t, frames)
	require.Len(t, batches, 1)
	require.Less(t, len(batches[0]), 2*len(proof))

	replies := []*ReplicaFrame{{Certificates: frames[0].Certificates}, {Certificates: frames[1].Certificates}}
	batch := EncodeBatches(replies)[0]
	require.Less(t, len(batch), 2*len(proof))
	decoded, err := DecodeReplicaBatch(batch)
	require.NoError(t, err)
	require.Equal(t, replies, decoded)
}

func TestBatchesSplitAtTheirLimits(t *testing.T) {
	var large []*NodeFrame
	for key := range 3 {
		large = append(large, &NodeFrame{HeightProofs: [][]byte{{1}, bytes.Repeat([]byte{byte(key)}, 3<<20)}})
	}
	require.Len(t, requireRoundTrip(t, large), 2)
	require.Len(t, requireRoundTrip(t, slices.Repeat([]*NodeFrame{{Key: 1}}, MaxBatchFrames+1)), 2)
}

func TestMalformedBatchIsRefused(t *testing.T) {
	for expected, wire := range map[string]*signerpb.Batch{
		"proof index is 01, expected a varint below 1": {
			Frames: [][]byte{newProofFrame(1, []byte{1}).Encode()}, Shared: [][]byte{{9}},
		},
		"batch has 4097 frames, limit is 4096": {
			Frames: slices.Repeat([][]byte{(&NodeFrame{Key: 1}).Encode()}, MaxBatchFrames+1),
		},
	} {
		_, err := DecodeNodeBatch(chain.MustMarshal(wire))
		require.ErrorContains(t, err, expected)
	}
}
