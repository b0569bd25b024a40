package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// convertToVersion2 adapts an exchange to a replica that a rolling upgrade has not reached yet.
func convertToVersion2(
	request control.Request, handleResponse func(control.Response) error,
) (control.Request, func(control.Response) error) {
	omitted := &registry.Registry{}
	if update := request.Update; update != nil {
		omitted.Keys, omitted.ClaimFloors = update.Registry.Keys, update.Registry.ClaimFloors
		request.Update = new(update.ConvertToVersion2())
	}
	return request, func(response control.Response) error {
		if request.Lock {
			return errors.New("it runs an earlier release, which grants no lock")
		}
		if response.Update != nil && response.Update.Registry != nil && !response.Update.Registry.Contains(omitted) {
			response.Error = "it runs an earlier release, and stores changes of keys only after its upgrade"
		}
		if status := response.Status; status != nil {
			// Version 2 does not report what a peer has stored.
			for index, isAlive := range status.PeersAlive {
				if isAlive {
					status.PeerStates[index] = control.PeerRunning
				}
			}
		}
		return handleResponse(response)
	}
}

// checkReplicaVersions refuses a change that a replica which has answered cannot store. Once in this home, it would
// fail every later exchange with that replica.
func (a *Admin) checkReplicaVersions(next *change) error {
	current := a.GetRegistry()
	for _, member := range current.Cluster.Members {
		if a.runsEarlierRelease(member.Name) &&
			!current.Contains(&registry.Registry{Keys: next.Keys, ClaimFloors: next.ClaimFloors, Marks: next.Marks}) {
			return fmt.Errorf("replica %s runs an earlier release, so no key was changed: upgrade it first", member.Name)
		}
	}
	return nil
}

func (a *Admin) runsEarlierRelease(replica string) bool {
	version, hasAnswered := a.protocolVersions.Load(replica)
	return hasAnswered && version != transport.Administration.MaxVersion
}

// checkHomeFormat precedes a write to this home. If that is a replica's, the replica may be unable to read the result.
func (a *Admin) checkHomeFormat(ctx context.Context) error {
	subject := a.home.GetCredential().Subject
	if subject.Role != pki.RoleReplica || !a.home.HasEarlierFormat() {
		return nil
	}
	if index, err := a.GetRegistry().Cluster.FindMember(subject.Name); err == nil && !a.options.IsReadOnly {
		_, _ = a.callReplica(ctx, index, control.Request{}) // This records its version, if it runs.
	}
	if a.options.IsReadOnly || a.runsEarlierRelease(subject.Name) {
		return fmt.Errorf("%w: replica %s runs an earlier release, so upgrade it or use the admin home",
			errLocalHome, subject.Name)
	}
	return nil
}

// checkRevokedNames fails if a key holder cannot refuse the unregistered certificates of a revoked name.
func (a *Admin) checkRevokedNames(serialsOrNames []string) error {
	current := a.GetRegistry()
	for _, name := range serialsOrNames {
		for _, member := range current.Cluster.Members {
			if current.RevokedNames[name] && !member.Witness && a.runsEarlierRelease(member.Name) {
				return fmt.Errorf("the certificates of %q that `credential list` shows are revoked, but replica %s runs an "+
					"earlier release, and accepts any that another admin home has not registered: upgrade it", name, member.Name)
			}
		}
	}
	return nil
}
