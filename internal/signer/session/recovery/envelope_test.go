package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

func TestEnvelopesHoldRepeatedPendingClaimsOnceAndOnlyPartsOfOrigins(t *testing.T) {
	var messages []Message
	var authors []chain.Address
	for index := range 100 {
		attestation := &protocol.Attestation{Pending: make([]protocol.PendingClaim, 500+index/10)}
		authors = append(authors, chain.Address{1, byte(index)})
		encoded := chain.MustMarshal(NewPayload(1, NewAnswer(attestation)))
		messages = append(messages, NewMessage(authors[index], base.Recovery{To: chain.Address{2}, Payload: encoded}))
	}
	payloads := EncodeEnvelopes(messages)
	require.Len(t, payloads, 2)
	var decoded []Message
	for _, payload := range payloads {
		decoded = append(decoded, DecodeMessages(authors[1:], payload)...)
	}
	require.Len(t, decoded, len(messages)-1)
	for index, message := range decoded {
		require.Equal(t, authors[index+1], message.Author)
		require.Equal(t, messages[index+1].encoded, chain.MustMarshal(message.Payload))
	}
}
