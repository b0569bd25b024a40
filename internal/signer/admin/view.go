package admin

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// exchangeWithoutStoring sends contents to the replica at index, and returns its status and its valid registry, if any.
func (a *Admin) exchangeWithoutStoring(
	ctx context.Context, index int, contents *registry.Registry, selection keySelection,
) (response control.Response, received *registry.Registry, err error) {
	member, update := contents.Cluster.Members[index], home.Update{Registry: contents}
	if member.Witness {
		update = a.home.SignUpdate(update)
	}
	request := control.Request{Update: &update, Status: true, StatusKeys: selection}
	response, err = a.callEndpoint(ctx, member.Endpoint, request)
	if err != nil || response.Update == nil || response.Update.Registry == nil {
		return response, nil, err
	}
	received = a.home.RestrictUpdate(*response.Update, pki.Subject{Role: pki.RoleReplica, Name: member.Name}).Registry
	if err := errors.Join(received.Validate(), contents.Cluster.CheckSameRoles(received.Cluster)); err != nil {
		return response, nil, err
	}
	return response, received, nil
}

// readReplica returns the status of the replica at index, and writes nothing to the home, except an observer's
// addresses of the replicas. A read-only Admin learns the replica's registry.
func (a *Admin) readReplica(ctx context.Context, index int, selection keySelection) (control.Response, error) {
	response, received, err := a.exchangeWithoutStoring(ctx, index, a.GetRegistry(), selection)
	if received != nil && a.options.IsReadOnly {
		a.viewMutex.Lock()
		defer a.viewMutex.Unlock()
		merged, _ := a.GetRegistry().Merge(received)
		a.view.Store(merged)
		if a.home.GetCredential().Subject.Role == pki.RoleObserver {
			// An observer's home may be read-only. It then keeps its first addresses.
			_ = storeMembers(a.home, merged)
		}
	}
	return response, err
}

// storeMembers gives observerHome the replicas' addresses in contents, if those are later.
func storeMembers(observerHome *home.Home, contents *registry.Registry) error {
	if observerHome.GetRegistry().Contains(contents.NewChange()) {
		return nil
	}
	_, err := observerHome.Merge(home.Update{Registry: contents.NewChange()})
	return err
}

// newReader returns a read-only Admin of the same home.
func (a *Admin) newReader() *Admin {
	reader := &Admin{options: a.options, home: a.home}
	reader.options.IsReadOnly = true
	return reader
}

// refreshView makes GetRegistry of a read-only Admin include what the replicas that answer know.
func (a *Admin) refreshView(ctx context.Context) replies {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return a.callCurrentMembers(func(index int) (control.Response, error) { return a.readReplica(ctx, index, noKeys) })
}

// Synchronize makes GetRegistry include every change that has succeeded in another home, and so precedes the first read
// of a command. It fails unless a majority answers, and does not wait for the remaining replica. A read-only Admin
// stores nothing.
func (a *Admin) Synchronize(ctx context.Context) error {
	exchange := a.synchronizeReplica
	if a.options.IsReadOnly {
		exchange = a.readReplica
	}
	for {
		members := a.GetRegistry().Cluster.Members
		attempt, cancel := context.WithCancel(ctx)
		var answerCount atomic.Int32
		all := a.callEach(func(index int) (control.Response, error) {
			response, err := exchange(attempt, index, noKeys)
			if err == nil && protocol.IsMajority(int(answerCount.Add(1)), len(members)) {
				cancel()
			}
			return response, err
		})
		if cancel(); slices.Equal(members, a.GetRegistry().Cluster.Members) {
			return all.checkMajority()
		}
	}
}

// HasOnlyInitialRegistry reports whether this is an observer's home, which stores no later keys, and no replica has
// answered.
func (a *Admin) HasOnlyInitialRegistry() bool {
	return a.home.GetCredential().Subject.Role == pki.RoleObserver && a.view.Load() == nil
}

// CheckMajority fails unless Synchronize could succeed, and stores nothing.
func (a *Admin) CheckMajority(ctx context.Context) error { return a.newReader().Synchronize(ctx) }
