package platform

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLowPriorityAppliesOnlyToItsWork(t *testing.T) {
	const maxNice = 19
	readNice := func() int {
		nice, err := getThreadNice()
		assert.NoError(t, err)
		return nice
	}
	normalNice := readNice()
	for range 20 {
		var workNice int
		spawnedNice := make(chan int, 1)
		RunAtLowPriority(func() {
			go func() { spawnedNice <- readNice() }()
			workNice = readNice()
		})
		require.Equal(t, min(normalNice+niceIncrement, maxNice), workNice)
		require.Equal(t, normalNice, <-spawnedNice)
		require.Equal(t, normalNice, readNice())
	}
}
