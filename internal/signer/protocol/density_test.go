package protocol_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

func TestEmptyElementsAreRefusedBeforeDecoding(t *testing.T) {
	const elementCount = 100_000
	for _, wire := range []*signerpb.NodeFrame{
		{Requests: slices.Repeat([]*signerpb.VoteRequest{{}}, elementCount)},
		{HeightProofs: make([][]byte, elementCount)},
		{Control: []byte(`{"command":{"retire":{"earlier":[{}` + strings.Repeat(",{}", elementCount) + `]}}}`)},
	} {
		wire.Version = protocol.FrameVersion
		_, err := protocol.DecodeNodeFrame(chain.MustMarshal(wire))
		require.ErrorContains(t, err, "elements")
	}
	entries := slices.Repeat([]*proofpb.BundleEntry{{}}, elementCount)
	nested := &proofpb.Evidence{Bundles: []*proofpb.Bundle{{Entries: entries}}}
	err := protocol.UnmarshalUntrusted(chain.MustMarshal(nested), nested, nested.UnmarshalVT)
	require.ErrorContains(t, err, "elements")
}
