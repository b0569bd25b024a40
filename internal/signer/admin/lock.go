package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
)

// lockTimeout is how long a command waits for another one.
const lockTimeout = time.Minute

// lockKey indexes the clusterLock of a cluster in a context.
type lockKey struct{ clusterID chain.Hash }

// clusterLock excludes other commands.
type clusterLock struct{ isReleased atomic.Bool }

// lockCluster excludes other commands until unlock, and reloads the home. A command takes the lock before it reads
// what it checks, and releases it before it waits for a chain. It reads the passphrase first, if it needs that.
// A call with the returned context is a no-op until unlock, which may be called more than once.
func (a *Admin) lockCluster(ctx context.Context) (locked context.Context, unlock func(), err error) {
	key := lockKey{a.GetRegistry().Cluster.ID}
	if held, found := ctx.Value(key).(*clusterLock); found && !held.isReleased.Load() {
		return ctx, func() {}, nil
	}
	unlockHome, err := a.lockHome(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := a.home.Reload(); err != nil {
		unlockHome()
		return nil, nil, err
	}
	lock := &clusterLock{}
	return context.WithValue(ctx, key, lock), func() {
		lock.isReleased.Store(true)
		unlockHome()
	}, nil
}

// lockClusters is lockCluster for two clusters, in an order that cannot deadlock.
func lockClusters(ctx context.Context, first, second *Admin) (locked context.Context, unlock func(), err error) {
	if bytes.Compare(first.GetRegistry().Cluster.ID[:], second.GetRegistry().Cluster.ID[:]) > 0 {
		first, second = second, first
	}
	ctx, unlockFirst, err := first.lockCluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	ctx, unlockSecond, err := second.lockCluster(ctx)
	if err != nil {
		unlockFirst()
		return nil, nil, err
	}
	return ctx, func() { unlockSecond(); unlockFirst() }, nil
}

func (a *Admin) lockHome(ctx context.Context) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		if unlock, err := a.home.TryLock(); !errors.Is(err, home.ErrLocked) {
			return unlock, err
		}
		if !platform.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("another command is using %s: repeat this one when that has ended", a.home.Path)
		}
	}
}
