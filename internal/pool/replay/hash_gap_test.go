package replay

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalNamesOnlyBlocksThatNoPeerHas(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	for height := 3; height <= 20; height++ {
		stores[0].AddBlock(height)
	}
	stores[1].AddBlock(20)
	history := startHistories(t, stores...)[1]
	var err error
	require.Eventually(t, func() bool {
		err = history.SearchBlocks(hashText("new"), 1)
		return err != nil && strings.Contains(err.Error(), "mempool.replay_check_height =")
	}, 30*time.Second, 10*time.Millisecond)
	require.ErrorContains(t, err, "mempool.replay_check_height = 3 ")
}

func TestCopyingPeerDoesNotAnswerThatItLacksABlock(t *testing.T) {
	stores := []*testBlocks{{}, {}}
	for _, blocks := range stores {
		blocks.AddBlock(3)
	}
	histories := startHistories(t, stores...)
	require.Eventually(t, func() bool { return histories[1].unobtainableHeight.Load() == 2 },
		time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		histories[0].isCopyingHashes.Store(true)
		return histories[1].unobtainableHeight.Load() == 0
	}, time.Minute, time.Millisecond)
}
