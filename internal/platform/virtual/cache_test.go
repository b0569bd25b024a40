//go:build virtualtime

package virtual

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyExactValidVerdictsAreShared(t *testing.T) {
	valid, invalid, inexact := []byte(rand.Text()), []byte(rand.Text()), []byte(rand.Text())
	var batch BatchVerdicts
	require.False(t, batch.IsKnownValid(0, nil, invalid))
	require.False(t, batch.IsKnownValid(1, nil, valid))
	batch.Publish([]bool{false, true}, true)
	require.False(t, batch.IsKnownValid(0, nil, inexact))
	batch.Publish([]bool{true}, false)

	var other BatchVerdicts
	require.True(t, other.IsKnownValid(0, nil, valid))
	require.False(t, other.IsKnownValid(1, nil, invalid))
	require.False(t, other.IsKnownValid(2, nil, inexact))
	require.False(t, other.IsKnownValid(3, [][]byte{valid}), "a message is no key")
}

func TestVerifyOnceRepeatsOnlyFailedVerifications(t *testing.T) {
	for verdict, expectedCount := range map[bool]int{true: 1, false: 3} {
		input, callCount := []byte(rand.Text()), 0
		for range 3 {
			require.Equal(t, verdict, VerifyOnce(func() bool { callCount++; return verdict }, input))
		}
		require.Equal(t, expectedCount, callCount)
	}
}

func TestCacheEvictsOldestResultAtMaxCount(t *testing.T) {
	cache, callCount := Cache[int]{MaxCount: 2}, 0
	var results []int
	for _, input := range []byte{1, 2, 1, 3, 2, 1} {
		result, err := cache.Get(func() (int, error) { callCount++; return callCount, nil }, []byte{input})
		require.NoError(t, err)
		results = append(results, result)
	}
	require.Equal(t, []int{1, 2, 1, 3, 2, 4}, results)
}

func TestShareReadOnlyReturnsFirstEqualSlice(t *testing.T) {
	text := rand.Text()
	first := ShareReadOnly([]byte(text))
	require.Same(t, &first[0], &ShareReadOnly([]byte(text))[0])
	require.Equal(t, []byte(text+"x"), ShareReadOnly([]byte(text+"x")))
}
