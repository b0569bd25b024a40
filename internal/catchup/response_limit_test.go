package catchup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

func TestDecodeNeitherUnsolicitedNorOversizedResponse(t *testing.T) {
	emptySnapshots := bytes.Repeat([]byte{10<<3 | 2, 0}, 1<<20+1)
	receiver := &client{calls: map[uint64]*call{1: {peer: p2p.ID{1}}}}
	require.NoError(t, receiver.handleResponse(p2p.ID{2}, emptySnapshots))
	require.ErrorContains(t, receiver.handleResponse(p2p.ID{1}, emptySnapshots), "1048577 elements")
}
