package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// callTimeout covers storing thousands of keys, with a sync for each.
	callTimeout = 2 * time.Minute
	// majorityTimeout is how long a change waits for a majority, and stragglerTimeout for the remaining replica.
	majorityTimeout  = 15 * time.Second
	stragglerTimeout = time.Second
	pollInterval     = 100 * time.Millisecond
)

var (
	errAnswered     = errors.New("the replica has answered")
	errOutdatedHome = errors.New("it runs from an outdated home")
	errLocalHome    = errors.New("update this home")
)

// keySelection names the keys whose statuses a request asks for. Each takes up to 5 kB of JSON.
type keySelection []protocol.KeyID

var allKeys, noKeys keySelection = nil, keySelection{}

func selectKeys(keys ...registry.Key) keySelection {
	selection := make(keySelection, len(keys))
	for index, key := range keys {
		selection[index] = key.ID()
	}
	return selection
}

// reply is one replica's answer. status is set if the replica was reached and asked for it.
type reply struct {
	status *control.ReplicaStatus
	err    error
}

// replies are indexed by replica.
type replies []reply

func (r replies) countReachable() (count int) {
	for _, reply := range r {
		if reply.err == nil {
			count++
		}
	}
	return count
}

func (r replies) joinErrors() error {
	errs := make([]error, len(r))
	for index, reply := range r {
		errs[index] = reply.err
	}
	return errors.Join(errs...)
}

func (r replies) checkMajority() error {
	if count := r.countReachable(); !protocol.IsMajority(count, len(r)) {
		return fmt.Errorf("%d of %d replicas succeeded, expected a majority:\n%w", count, len(r), r.joinErrors())
	}
	return nil
}

// listMembers identifies the processes that answered.
func (r replies) listMembers() []chain.ClaimMember {
	members := make([]chain.ClaimMember, len(r))
	for index, reply := range r {
		if reply.status != nil {
			members[index] = reply.status.Replica.Member
		}
	}
	return members
}

// groupByKey returns, for each key, its status on the replicas that answered.
func (r replies) groupByKey() map[protocol.KeyID][]*protocol.KeyStatus {
	statuses := map[protocol.KeyID][]*protocol.KeyStatus{}
	for _, reply := range r {
		if reply.status != nil {
			for _, key := range reply.status.Keys {
				id := key.Key.ID()
				statuses[id] = append(statuses[id], key)
			}
		}
	}
	return statuses
}

// dialReplica tries again for as long as the replica is busy. Each such attempt has waited in its queue.
func (a *Admin) dialReplica(ctx context.Context, endpoint transport.Endpoint) (*transport.Connection, error) {
	for {
		connection, err := transport.Administration.Dial(ctx, a.options.Environment.Network, a.home.GetCredential(), endpoint)
		if errors.Is(err, transport.ErrIncompatibleRelease) {
			return nil, runningReplicaError{err}
		}
		if !errors.Is(err, transport.ErrBusy) {
			return connection, err
		}
	}
}

func (a *Admin) callReplica(ctx context.Context, index int, request control.Request) (control.Response, error) {
	return a.callEndpoint(ctx, a.GetRegistry().Cluster.Members[index].Endpoint, request)
}

// callEndpoint sends one request on a new connection.
func (a *Admin) callEndpoint(
	ctx context.Context,
	endpoint transport.Endpoint,
	request control.Request,
) (response control.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var unrecorded []unrecordedCommand
	if request.Update != nil {
		if unrecorded, err = a.reportUnrecordedCommands(ctx, endpoint); err != nil {
			return response, err
		}
	}
	err = a.sendRequest(ctx, endpoint, request, func(answer control.Response) error {
		response = answer
		return errAnswered
	})
	switch {
	case !errors.Is(err, errAnswered):
		return response, err
	case response.Error != "":
		return response, runningReplicaError{errors.New(response.Error)}
	default:
		a.deleteUnrecordedCommands(unrecorded)
		return response, nil
	}
}

// sendRequest returns the reason for which the connection has ended. An error of handleResponse ends it.
func (a *Admin) sendRequest(
	ctx context.Context, endpoint transport.Endpoint, request control.Request, handleResponse func(control.Response) error,
) error {
	if request.Update != nil && a.home.GetCredential().Subject.Role != pki.RoleObserver {
		base := cmp.Or(a.home.GetDeltaBase(endpoint.Name), request.Update.Registry)
		err := a.exchangeFrames(ctx, endpoint, request, base, handleResponse)
		if !errors.Is(err, home.ErrNeedsRegistry) {
			return err
		}
	}
	return a.exchangeFrames(ctx, endpoint, request, nil, handleResponse)
}

// exchangeFrames is sendRequest on one connection. The request's update may travel as a delta from base, unless that is
// nil.
func (a *Admin) exchangeFrames(
	ctx context.Context, endpoint transport.Endpoint, request control.Request, base *registry.Registry,
	handleResponse func(control.Response) error,
) error {
	connection, err := a.dialReplica(ctx, endpoint)
	if err != nil {
		return err
	}
	if err := a.GetRegistry().CheckCertificate(connection.Remote); err != nil {
		err = fmt.Errorf("%w: %w", errOutdatedHome, err)
		connection.Close(err)
		return err
	}
	request.Invocation = cmp.Or(request.Invocation, a.options.Invocation)
	whole := request.Update
	if base != nil {
		request.Update = new(whole.NewDelta(base))
	}
	if request.Update != nil {
		request.Update = new(request.Update.OmitSignedRegistry())
	}
	connection.Send(transport.KindAdmin, protocol.EncodeJSON(request))
	hasResponse := false
	return runningReplicaError{connection.Serve(ctx, func(frames []transport.Frame) error {
		if hasResponse {
			return errors.New("the replica has sent a second response")
		}
		hasResponse = true
		response, err := decodeResponse(frames[0].Payload, whole)
		switch {
		case errors.Is(err, home.ErrNeedsRegistry):
			connection.Close(err)
			return nil
		case err != nil:
			return fmt.Errorf("decode response: %w", err)
		case response.Update != nil && response.Update.Registry != nil:
			a.home.SetDeltaBase(endpoint.Name, response.Update.Registry)
		}
		if err := handleResponse(response); err != nil {
			connection.Close(err)
		}
		return nil
	})}
}

// decodeResponse takes the update of the request, which may be nil.
func decodeResponse(payload []byte, sent *home.Update) (response control.Response, err error) {
	if err := json.Unmarshal(payload, &response); err != nil {
		return response, err
	}
	if response.Status != nil && response.KeyStatuses != nil {
		if response.Status.Keys, err = response.KeyStatuses.ListStatuses(); err != nil {
			return response, err
		}
	}
	switch {
	case sent == nil || response.Update == nil:
	case response.Update.NeedsRegistry:
		err = home.ErrNeedsRegistry
	default:
		*response.Update, err = response.Update.ExpandDelta(sent.Registry)
	}
	return response, err
}

// callEach runs call for every replica at once.
func (a *Admin) callEach(call func(index int) (control.Response, error)) replies {
	members := a.GetRegistry().Cluster.Members
	all := make(replies, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			response, err := call(index)
			if all[index].status = response.Status; err != nil {
				all[index].err = fmt.Errorf("replica %s: %w", member.Name, err)
			}
		})
	}
	calls.Wait()
	return all
}

// sendCommands sends the same commands to every replica, and returns the statuses after them.
func (a *Admin) sendCommands(ctx context.Context, commands []protocol.Command, selection keySelection) replies {
	return a.callEach(func(index int) (control.Response, error) {
		return a.callReplica(ctx, index, control.Request{Commands: commands, Status: true, StatusKeys: selection})
	})
}

// readStatuses returns, for each of keys, its status on the replicas that answer.
func (a *Admin) readStatuses(ctx context.Context, keys ...registry.Key) map[protocol.KeyID][]*protocol.KeyStatus {
	return a.sendCommands(ctx, nil, selectKeys(keys...)).groupByKey()
}

// synchronize exchanges the registry and missing private keys with every replica, and reads their statuses.
func (a *Admin) synchronize(ctx context.Context, selection keySelection) replies {
	all := a.callCurrentMembers(func(index int) (control.Response, error) {
		return a.synchronizeReplica(ctx, index, selection)
	})
	if lock := a.getLock(ctx); lock != nil && all.checkMajority() == nil {
		lock.checked.CompareAndSwap(nil, a.GetRegistry())
	}
	return all
}

// callCurrentMembers is callEach for a call that merges registries. It starts again if that changes the members.
func (a *Admin) callCurrentMembers(call func(index int) (control.Response, error)) replies {
	for {
		members := a.GetRegistry().Cluster.Members
		if all := a.callEach(call); slices.Equal(members, a.GetRegistry().Cluster.Members) {
			return all
		}
	}
}

func (a *Admin) synchronizeReplica(ctx context.Context, index int, selection keySelection) (control.Response, error) {
	var response control.Response
	var replicaErr error
	err := a.exchangeUpdates(index, func(update home.Update) (received home.Update, err error) {
		request := control.Request{Update: &update, Status: true, StatusKeys: selection}
		// A replica that only holds this home's revocations in memory still sends its own registry.
		if response, replicaErr = a.callReplica(ctx, index, request); replicaErr != nil && response.Update == nil {
			return received, replicaErr
		}
		if response.Update == nil || response.Status == nil {
			return received, errors.New("response lacks the registry or the status")
		}
		if a.home.GetCredential().Subject.Role == pki.RoleAdmin {
			// A home that cannot store this cannot store a change either.
			name := a.GetRegistry().Cluster.Members[index].Name
			_ = a.home.RecordLocation(name, response.Status.Location)
			_ = a.home.RecordMetricsAddress(name, response.Status.MetricsListen)
		}
		return *response.Update, nil
	})
	return response, cmp.Or(replicaErr, err)
}

// exchangeUpdates makes the admin home and the replica at index equal. The first exchange carries the
// registries, and a second the private keys that either side then finds missing.
func (a *Admin) exchangeUpdates(index int, exchange func(home.Update) (home.Update, error)) error {
	member := a.GetRegistry().Cluster.Members[index]
	var requestedKeys []chain.PublicKey
	for range 2 {
		sent, err := a.home.NewUpdate(requestedKeys)
		if err != nil {
			return fmt.Errorf("%w: %w", errLocalHome, err)
		}
		if member.Witness {
			sent = a.home.SignUpdate(sent)
		}
		received, err := exchange(sent)
		if err != nil {
			return err
		}
		received = a.home.RestrictUpdate(received, pki.Subject{Role: pki.RoleReplica, Name: member.Name})
		changed, err := a.home.Merge(received)
		if err != nil {
			return fmt.Errorf("%w: %w", errLocalHome, err)
		}
		requestedKeys = received.MissingKeys
		if !changed && len(requestedKeys) == 0 && len(a.home.ListMissingKeys()) == len(sent.MissingKeys) {
			break
		}
	}
	return nil
}

// waitForMajority synchronizes until a majority answers. It then gives a replica that is just starting a moment more.
// Only an attempt that began after the timeout fails the wait, because a pause of this host expires every open dial.
func (a *Admin) waitForMajority(ctx context.Context) error {
	for started := time.Now(); ; {
		elapsed, all := time.Since(started), a.synchronize(ctx, noKeys)
		err := all.checkMajority()
		if err == nil {
			elapsed = time.Since(started)
		}
		if all.joinErrors() == nil || elapsed > getRetryTimeout(err) || !platform.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// getRetryTimeout returns for how long to synchronize again after majorityErr, the result of checkMajority.
func getRetryTimeout(majorityErr error) time.Duration {
	_, isRefused := errors.AsType[*transport.RefusalError](majorityErr)
	if majorityErr == nil || isRefused || errors.Is(majorityErr, errLocalHome) ||
		errors.Is(majorityErr, transport.ErrIncompatibleRelease) {
		return stragglerTimeout
	}
	return majorityTimeout
}
