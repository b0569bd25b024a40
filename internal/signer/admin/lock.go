package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// lockTimeout is how long a command waits for another one.
const lockTimeout = time.Minute

// lockKey indexes the clusterLock of a cluster in a context.
type lockKey struct{ clusterID chain.Hash }

// clusterLock excludes other commands.
type clusterLock struct {
	isReleased atomic.Bool
	replicas   *replicaLocks
	// initial is the home's registry when the lock was taken. checked, if set, is the one after the first exchange
	// with a majority, and after each change of this command.
	initial *registry.Registry
	checked atomic.Pointer[registry.Registry]
}

// getLock returns nil unless ctx holds the lock of this cluster.
func (a *Admin) getLock(ctx context.Context) *clusterLock {
	if lock, found := ctx.Value(lockKey{a.GetRegistry().Cluster.ID}).(*clusterLock); found && !lock.isReleased.Load() {
		return lock
	}
	return nil
}

// lockCluster excludes the other commands of all homes until unlock, and reloads this home. A command takes it
// after it has read the passphrase and before it reads what it checks, and releases it before it waits for a chain.
// A call with the returned context is a no-op until unlock, which may be called more than once.
func (a *Admin) lockCluster(ctx context.Context) (locked context.Context, unlock func(), err error) {
	if a.getLock(ctx) != nil {
		return ctx, func() {}, nil
	}
	unlockHome, err := a.lockHome(ctx)
	if err != nil {
		return nil, nil, err
	}
	lock := &clusterLock{}
	if err = a.home.Reload(); err == nil {
		lock.initial = a.GetRegistry()
		lock.replicas, err = a.lockReplicas(ctx)
	}
	if err != nil {
		unlockHome()
		return nil, nil, err
	}
	return context.WithValue(ctx, lockKey{lock.initial.Cluster.ID}, lock), func() {
		lock.isReleased.Store(true)
		lock.replicas.release()
		unlockHome()
	}, nil
}

// confirmLock precedes the storing of next. If a restart, a pause or a cut has left the command without the locks of
// a majority, it takes them again, and fails if another command has changed something meanwhile.
func (a *Admin) confirmLock(ctx context.Context, next *change) error {
	lock := a.getLock(ctx)
	if lock == nil {
		return nil
	}
	expected, _ := cmp.Or(lock.checked.Load(), lock.initial).Merge(next.Registry)
	if !lock.replicas.hasMajority() {
		lock.replicas.release()
		replicas, err := a.lockReplicas(ctx)
		if err != nil {
			return err
		}
		lock.replicas = replicas
		a.synchronize(ctx, noKeys)
		current := a.GetRegistry()
		// The replicas change the other entries by themselves.
		if !expected.Contains(&registry.Registry{
			Cluster: current.Cluster, Keys: current.Keys, Credentials: current.Credentials, Attachments: current.Attachments,
		}) {
			return errors.New("another command has changed the cluster since this one checked it: repeat this one")
		}
	}
	lock.checked.Store(expected)
	return nil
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
