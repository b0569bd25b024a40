package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
)

// relayTimeout is how long a change may take to reach a running replica once a majority has it.
const relayTimeout = 3 * time.Second

// errPartialDelivery means that a change is in force, but not on every running replica.
var errPartialDelivery = errors.New("a running replica lacks the change, so repair that and repeat the command")

// runningReplicaError is the failure of a request to a replica that has answered the handshake.
type runningReplicaError struct{ error }

func (e runningReplicaError) Unwrap() error { return e.error }

// isRunning reports whether this home or a peer hears the replica at index.
func (r replies) isRunning(index int) bool {
	_, isConnected := errors.AsType[runningReplicaError](r[index].err)
	return r[index].err == nil || r[index].status != nil || isConnected || r.getPeerState(index) != control.PeerAbsent
}

// getPeerState returns the best that another replica knows about the one at index.
func (r replies) getPeerState(index int) (state control.PeerState) {
	for _, peer := range r {
		if peer.status != nil {
			state = max(state, peer.status.PeerStates[index])
		}
	}
	return state
}

// joinRunningErrors returns the errors of the running replicas to which no peer has relayed the request's update.
func (r replies) joinRunningErrors() error {
	var errs []error
	for index, reply := range r {
		isRelayed := reply.status == nil && r.getPeerState(index) == control.PeerUpdated
		if r.isRunning(index) && !isRelayed {
			errs = append(errs, reply.err)
		}
	}
	return errors.Join(errs...)
}

// checkDelivery takes the replies of synchronize, and names the running replicas that lack this home's registry.
func (r replies) checkDelivery() error {
	if err := r.joinRunningErrors(); err != nil {
		return fmt.Errorf("%w:\n%w", errPartialDelivery, err)
	}
	return nil
}

// deliverRegistry synchronizes until checkQuorum passes, and every running replica has stored this home's registry.
// It polls, because a peer may have to relay the change, and because some changes restart the replicas.
func (a *Admin) deliverRegistry(ctx context.Context, checkQuorum func(replies) error) (replies, error) {
	for started := time.Now(); ; {
		elapsed, all := time.Since(started), a.synchronize(ctx, noKeys)
		err, timeout := all.checkDelivery(), relayTimeout
		if quorumErr := checkQuorum(all); quorumErr != nil {
			err = fmt.Errorf("the change is stored in the admin home, and the next command delivers it again: %w", quorumErr)
			timeout = getRetryTimeout(quorumErr)
		}
		if err == nil || elapsed > timeout || !platform.Sleep(ctx, pollInterval) {
			return all, err
		}
	}
}
