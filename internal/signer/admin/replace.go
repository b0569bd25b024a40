package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// ReplaceReplica writes a new home for a lost replica to path, and revokes the old one's certificates. An empty
// spec.Address keeps the address. The new home has no log, so it starts fenced. One running replica is enough.
func (a *Admin) ReplaceReplica(ctx context.Context, spec ReplicaSpec, path string) error {
	status := a.GetStatus(ctx)
	next := a.newChange()
	index, err := next.Cluster.FindMember(spec.Name)
	switch {
	case err != nil:
		return err
	case len(next.Cluster.Members) == 1 && !status.Replicas[index].isOutdated:
		return fmt.Errorf("replica %q is the whole cluster: use `haltsafe key migrate` or `haltsafe signer recover`",
			spec.Name)
	case !status.HasAnswer() && !status.Replicas[index].isOutdated:
		return fmt.Errorf("no replica answers, so nothing was changed: %s; if all are lost, use `haltsafe signer recover`",
			status.Replicas[index].Error)
	}
	if err := status.checkReplicaLoss(index); err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	if spec.Address != "" {
		next.Cluster.Revision++
		next.Cluster.Members = slices.Clone(next.Cluster.Members)
		next.Cluster.Members[index].Address = spec.Address
	}
	if err := next.Cluster.Validate(); err != nil {
		return err
	}
	next.revokePredecessors(a.GetRegistry(), pki.Subject{Role: pki.RoleReplica, Name: spec.Name})
	replicaHome, err := a.createReplicaHome(next, spec, path)
	if err != nil {
		return err
	}
	if err := a.mergeChange(next); err != nil {
		return err
	}
	if all := a.synchronize(ctx, noKeys); all.countReachable() == 0 && status.HasAnswer() {
		return fmt.Errorf("no replica has stored the change, so repeat the command: %w", all.joinErrors())
	}
	return replicaHome.Complete()
}

func (a *Admin) createReplicaHome(next *change, spec ReplicaSpec, path string) (*home.Home, error) {
	replicaHome, err := a.createHome(next, pki.Subject{Role: pki.RoleReplica, Name: spec.Name}, path)
	if err != nil {
		return nil, err
	}
	return replicaHome, a.configureReplica(replicaHome, spec)
}

// checkReplicaLoss fails if one of the replicas at indexes is running, and the others could not sign without it.
func (s Status) checkReplicaLoss(indexes ...int) error {
	position := slices.IndexFunc(indexes, s.isRunning)
	if position < 0 {
		return nil
	}
	lostIndex := indexes[position]
	refuse := func(format string, arguments ...any) error {
		return fmt.Errorf("replica %s is running and signing needs it, because %s",
			s.Replicas[lostIndex].Name, fmt.Sprintf(format, arguments...))
	}
	if len(s.Replicas) == 1 {
		return refuse("it is the only one")
	}
	for index, replica := range s.Replicas {
		if index == lostIndex {
			continue
		}
		if !replica.Reachable || slices.Contains(indexes, index) {
			return refuse("replica %s is unavailable", replica.Name)
		}
		for peerIndex, peer := range s.Replicas {
			if peerIndex != index && peerIndex != lostIndex && !replica.PeersAlive[peerIndex] {
				return refuse("replica %s does not hear replica %s", replica.Name, peer.Name)
			}
		}
		for _, key := range s.Keys {
			if _, isFenced := key.Fences[replica.Name]; isFenced && key.CanSign {
				return refuse("replica %s is fenced for key %q", replica.Name, key.Name)
			}
		}
	}
	return nil
}
