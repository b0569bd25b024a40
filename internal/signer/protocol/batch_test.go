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

func TestStatusesOfAlikeKeysShareOneTemplate(t *testing.T) {
	var statuses []*KeyStatus
	var frames []*ReplicaFrame
	for index := range byte(20) {
		key := chain.PublicKey{1, index}
		claim := &chain.Claim{Validator: key, Sequence: 1, Members: make([]chain.ClaimMember, MaxReplicas)}
		signed := *claim
		signed.Signatures = []chain.ClaimSignature{{Signer: key}}
		statuses = append(statuses, &KeyStatus{
			Key: Key{ChainID: "test", PublicKey: key}, Nonce: uint64(index), Power: int64(index), Height: int64(index / 19),
			Claims: chain.ClaimEntry{Latest: claim}, Migration: Migration{Claim: &signed},
			Fence: &Fence{Remedy: key.String()}, Nodes: []NodeProgress{{Name: key.String()}}, NodeReportsHalt: new(false),
			FirstClaim: &FirstClaim{Signature: chain.Signature{index}},
		})
		frames = append(frames, &ReplicaFrame{Control: &ReplicaControl{Status: statuses[index], StatusVersion: 7}})
	}
	list := NewStatusList(statuses)
	require.Len(t, list.Templates, 2)
	joined, err := list.ListStatuses()
	require.NoError(t, err)
	require.Equal(t, statuses, joined)

	batch := EncodeBatches(frames)[0]
	require.Equal(t, 2, bytes.Count(batch, []byte(`"chain_id"`)))
	decoded, err := DecodeReplicaBatch(batch)
	require.NoError(t, err)
	require.Equal(t, frames, decoded)

	list.Parts[0].Template = 2
	_, err = list.ListStatuses()
	require.ErrorContains(t, err, "status has template 2, expected an index below 2")
}

func TestFramesHoldRepeatedPendingClaimsOnce(t *testing.T) {
	var pending []PendingClaim
	for index := range byte(100) {
		pending = append(pending, PendingClaim{Validator: chain.Address{index}, Sequence: 2})
	}
	var frames []*ReplicaFrame
	peerFrame := &PeerFrame{Control: &PeerControl{RecordReplies: []RecordReply{{ID: 1}}}}
	for index := range 40 {
		own := slices.Clone(pending[index/39:])
		retirement := Retirement{Index: index, AttesterState: AttesterRecord{Pending: own}}
		frames = append(frames, &ReplicaFrame{Control: &ReplicaControl{
			Attestation: &Attestation{Pending: own},
			Status:      &KeyStatus{Migration: Migration{Retirement: &retirement}, PendingClaims: own},
		}})
		peerFrame.Control.RecordReplies = append(peerFrame.Control.RecordReplies, RecordReply{Pending: own})
	}
	batch, listSize := EncodeBatches(frames)[0], len(EncodeJSON(pending))
	require.Less(t, len(batch), 10*listSize)
	decoded, err := DecodeReplicaBatch(batch)
	require.NoError(t, err)
	require.Equal(t, frames, decoded)

	require.Less(t, len(peerFrame.Encode()), 10*listSize)
	decodedFrame, err := DecodePeerFrame(peerFrame.Encode())
	require.NoError(t, err)
	require.Equal(t, peerFrame.Control, decodedFrame.Control)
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
