package lowpriority

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLowerOnlyTheWorkingThread(t *testing.T) {
	const maxNice = 19
	before, err := getThreadNice()
	require.NoError(t, err)
	for range 20 {
		var during int
		Run(func() { during, err = getThreadNice() })
		require.NoError(t, err)
		require.Equal(t, min(maxNice, before+niceIncrement), during)
		after, err := getThreadNice()
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}
