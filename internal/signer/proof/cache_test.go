package proof

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestMemoComputesOnceForEachEntriesAndArgument(t *testing.T) {
	var memo Memo[int, int]
	callCount := 0
	get := func(argument int, entries ...Entry) int {
		return memo.GetOrCompute(entries, argument, func() int { callCount++; return callCount })
	}
	first, second := Entry{Attestation: &protocol.Attestation{}}, Entry{Attestation: &protocol.Attestation{}}
	for range 2 {
		require.Equal(t, []int{1, 2, 3, 4}, []int{get(0, first), get(0, second), get(1, first), get(0, first, second)})
	}
}

func TestFilterRunsOnceForEachListOfPendingClaims(t *testing.T) {
	callCount := 0
	hasSequence := memoizeByPending(func(entry Entry) bool {
		callCount++
		return len(entry.Pending) > 0 && entry.Pending[len(entry.Pending)-1].Sequence > 0
	})
	claims := []protocol.PendingClaim{{Sequence: 0}, {Sequence: 1}}
	var results []bool
	for range 2 {
		for _, pending := range [][]protocol.PendingClaim{nil, claims[:1], claims[1:], claims} {
			results = append(results, hasSequence(Entry{Attestation: &protocol.Attestation{Pending: pending}}))
		}
	}
	require.Equal(t, []bool{false, false, true, true, false, false, true, true}, results)
	require.Equal(t, 4, callCount)
}

func TestEqualEvidenceIsDecodedOnceUnlessItIsLarge(t *testing.T) {
	height := &Height{evidence: &evidenceCache{}}
	height.validators = chaintest.NewChain(1).State.Validators
	decode := func(paddingSize int) *evidence {
		const unknownField = 99
		encoded := protowire.AppendTag(nil, unknownField, protowire.BytesType)
		decoded, err := decodeEvidence(height, protowire.AppendBytes(encoded, bytes.Repeat([]byte{1}, paddingSize)))
		require.NoError(t, err)
		return decoded
	}
	require.Same(t, decode(1), decode(1))
	require.NotSame(t, decode(1), decode(2))
	require.NotSame(t, decode(maxCachedEvidenceBytes), decode(maxCachedEvidenceBytes))
}

func TestInvalidSignatureIsNotRememberedAsValid(t *testing.T) {
	publicKey, _ := chaintest.NewKey("attester")
	cache, checks := &signatureCache{}, []chain.SignatureCheck{{Key: publicKey, Signature: chain.Signature{1}}}
	for range 2 {
		require.Equal(t, []bool{false}, cache.verifyBatch(checks))
	}
}
