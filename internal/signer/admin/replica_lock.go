package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var errReplicaLocked = errors.New("another command is changing the cluster")

// replicaLocks exclude the commands of other homes. A replica grants its lock to one connection at a time, so the
// lock ends with its process or its route.
type replicaLocks struct {
	memberCount int
	heldCount   atomic.Int32
	cancel      context.CancelFunc
	connections sync.WaitGroup
}

func (l *replicaLocks) hasMajority() bool {
	return protocol.IsMajority(int(l.heldCount.Load()), l.memberCount)
}

func (l *replicaLocks) release() {
	l.cancel()
	l.connections.Wait()
}

// lockReplicas returns once it has the locks of a majority, or of all replicas that answer.
func (a *Admin) lockReplicas(ctx context.Context) (*replicaLocks, error) {
	waiting, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		locks, err := a.tryLockReplicas(ctx)
		if err == nil {
			return locks, nil
		}
		locks.release()
		if !platform.Sleep(waiting, rand.N(4*pollInterval)) {
			return nil, fmt.Errorf("%w; repeat this one when that has ended", err)
		}
	}
}

func (a *Admin) tryLockReplicas(ctx context.Context) (locks *replicaLocks, err error) {
	endpoints := a.GetRegistry().Cluster.ListEndpoints()
	locks = &replicaLocks{memberCount: len(endpoints)}
	ctx, locks.cancel = context.WithCancel(ctx)
	results := make(chan error, len(endpoints))
	for _, endpoint := range endpoints {
		locks.connections.Go(func() {
			isHeld := false
			err := a.sendRequest(ctx, endpoint, control.Request{Lock: true}, func(response control.Response) error {
				if response.LockHolder != "" {
					return fmt.Errorf("%w: %.200q", errReplicaLocked, response.LockHolder)
				}
				isHeld = true
				locks.heldCount.Add(1)
				results <- nil
				return nil
			})
			if isHeld {
				locks.heldCount.Add(-1)
			} else {
				results <- err
			}
		})
	}
	for range endpoints {
		if result := <-results; errors.Is(result, errReplicaLocked) {
			err = result
		}
		if locks.hasMajority() {
			return locks, nil
		}
	}
	return locks, err
}
