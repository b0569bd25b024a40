package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func FuzzDecodeFrames(f *testing.F) {
	f.Add(uint8(transport.KindHello), []byte(`{"name":"main","members":[{"name":"a","address":"127.0.0.1:1"}]}`))
	f.Add(uint8(transport.KindMessage),
		(&protocol.ReplicaFrame{Key: 1, Vote: &protocol.VoteReply{ID: 1, Outcome: protocol.OutcomeClosed}}).Encode())
	f.Add(uint8(transport.KindBatch), protocol.EncodeBatches([]*protocol.ReplicaFrame{
		{Key: 1, Certificates: []protocol.Certificate{{Rank: protocol.Rank{Height: 1}, Encoded: []byte{1}}}}, {Key: 2},
	})[0])
	f.Add(uint8(transport.KindAdmin), []byte(`{}`))
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		clusters, messages, err := decodeFrames([]transport.Frame{{Kind: transport.Kind(kind), Payload: payload}})
		if err != nil || transport.Kind(kind) != transport.KindBatch {
			require.Equal(t, err == nil, len(clusters)+len(messages) == 1)
		}
	})
}
