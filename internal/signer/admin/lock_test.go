package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockExcludesOtherCommandsUntilItIsReleased(t *testing.T) {
	first, _ := newAdminWithKey(t)
	second, _ := newAdminWithKey(t)
	tryLock := func(ctx context.Context, holder *Admin) error {
		other, err := Open(holder.home.Path, holder.options)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(ctx, 2*pollInterval)
		defer cancel()
		_, unlock, err := other.lockCluster(ctx)
		if err == nil {
			unlock()
		}
		return err
	}
	locked, unlock, err := lockClusters(t.Context(), first, second)
	require.NoError(t, err)
	for _, holder := range []*Admin{first, second} {
		require.ErrorContains(t, tryLock(t.Context(), holder), "another command")
		require.NoError(t, tryLock(locked, holder))
	}
	unlock()
	_, unlock, err = first.lockCluster(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.ErrorContains(t, tryLock(locked, first), "another command")
}
