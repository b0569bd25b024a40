package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestLocksOfOneStockPrecommitKeepTheirBlock(t *testing.T) {
	lock := protocol.Lock{Height: 5, Block: chaintest.NewBlockID("X")}
	laterLock, otherLock := lock, protocol.Lock{Height: 5, Block: chaintest.NewBlockID("Y")}
	laterLock.Block.Time++
	partialLock := protocol.NewPartialLock(lease.Polka{
		Position: chain.Position{Height: 5}, Block: [lease.FingerprintSize]byte(lock.Block.Hash[:]),
	})
	for name, locks := range map[string][3]protocol.Lock{
		"no shown precommit":      {{}, protocol.NewPartialLock(lease.Polka{}), {}},
		"two timestamps":          {lock, laterLock, lock},
		"prefix of the block":     {lock, partialLock, lock},
		"prefix of another block": {otherLock, partialLock, {Height: 5}},
	} {
		first, second := protocol.ProtectionState{Lock: locks[0]}, protocol.ProtectionState{Lock: locks[1]}
		require.Equal(t, locks[2], first.Merge(second).Lock, name)
		require.Equal(t, locks[2], second.Merge(first).Lock, name)
	}
}
