package mempool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// An entry is queued for eviction again whenever a nonce gap before it closes.
func TestRandomSubmissionsEvictNoEntryTwice(t *testing.T) {
	mempool := newIdleMempool(t, &nonceApplication{})
	mempool.options.MaxBytes = 1000
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		mempool.pool = newPool()
		for range 60 {
			text := fmt.Sprintf("%-30s", fmt.Sprint(random.IntN(2), random.IntN(3), 20*random.IntN(2)))
			from := []source{sourceClient, sourceClient, sourcePeer}[random.IntN(3)]
			if random.IntN(3) == 0 {
				size := 20 + random.IntN(2)*random.IntN(500)
				text, from = fmt.Sprintf("%-*s", size, fmt.Sprint(3+random.IntN(200), 0, random.IntN(99))), sourceClient
			}
			mempool.admitTransactions(t.Context(), toBytes(text), from, 0)
		}
		require.Len(t, mempool.listLocal(), mempool.local.count, "seed=%d", seed)
	}
}
