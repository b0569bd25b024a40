package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestRepeatFilterDropsOnlyUnansweredQueries(t *testing.T) {
	var filter repeatFilter
	admitFrame := func(frame *protocol.NodeFrame) bool { return filter.admitFrame(frame, frame.Encode()) }
	controls := []*protocol.NodeControl{{Hello: &protocol.Hello{}}, {Report: &protocol.Report{Height: 1}}, {Read: &protocol.Read{ID: 1}}, {Read: &protocol.Read{ID: 2}}}
	for range 2 {
		for _, isFirst := range []bool{true, false} {
			for _, control := range controls {
				require.Equal(t, isFirst, admitFrame(&protocol.NodeFrame{Control: control}))
			}
			// A replica may drop these without an answer.
			require.True(t, admitFrame(&protocol.NodeFrame{Requests: []protocol.VoteRequest{{ID: 1}}}))
			require.True(t, admitFrame(&protocol.NodeFrame{Control: &protocol.NodeControl{HaltProof: &protocol.HaltProof{Height: 1}}}))
		}
		filter.reset()
	}
}
