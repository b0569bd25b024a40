package p2p

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/platform"
)

func TestBecomeRelayOnlyAfterPreferredNodesFail(t *testing.T) {
	keys := make([]Key, MinRelayCount+2)
	for index := range keys {
		keys[index] = GenerateKey()
	}
	slices.SortFunc(keys, func(first, second Key) int { return second.ID().Compare(first.ID()) })
	const address = "127.0.0.1:1" // The host never runs, so it dials nothing.
	options := Options{
		Config: DefaultConfig(), Key: keys[0], ChainID: chaintest.ChainID, Environment: platform.NewProduction(),
	}
	options.Listen = "127.0.0.1:0"
	for _, key := range keys[1:] {
		options.Seeds = append(options.Seeds, FormatAddress(key.ID(), address))
	}
	host, err := New(options)
	require.NoError(t, err)
	defer host.listener.Close()
	require.Empty(t, host.Relays(), "the ranks of the seeds are unknown")

	for _, key := range keys[1:] {
		record, err := host.verifyRecord(signRecord(chaintest.ChainID, key, address, 1, nil))
		require.NoError(t, err)
		host.book.addRecord(record)
	}
	host.book.recordResult(keys[1].ID(), errRefused)
	host.updateRelays()
	require.Empty(t, host.Relays(), "MinRelayCount better ranked nodes may still answer")

	host.book.recordResult(keys[2].ID(), errRefused)
	host.updateRelays()
	require.Equal(t, []ID{host.ID()}, host.Relays())
}
