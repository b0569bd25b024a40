package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// errAlreadyReplaced ends a repetition, which looks the same as the replacement of a stolen successor.
var errAlreadyReplaced = errors.New("the earlier replacement with this --output is complete, so nothing was revoked " +
	"or written: use its home, and run this command again only if that home is lost or stolen")

// undeliveredReplacement is stored in the admin home while a running replica lacks a replacement. The successor's home
// may have moved to its machine when the command is repeated.
type undeliveredReplacement struct {
	Serial string `json:"serial"`
	Path   string `json:"path"`
}

func (a *Admin) getUndeliveredPath(replica string) string {
	return a.home.Join("config/.undelivered-" + replica)
}

// ReplaceReplica writes a new home for a lost replica to path, and revokes the old one's certificates. An empty
// spec.Address keeps the address. The new home has no log, so it starts fenced. One running replica is enough.
// A repetition after errPartialDelivery completes the delivery, and returns errAlreadyReplaced.
func (a *Admin) ReplaceReplica(ctx context.Context, spec ReplicaSpec, path string) error {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	ctx, unlock, err := a.lockAuthority(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	status := a.waitForCompleteStatus(ctx)
	a.getLock(ctx).checked.Store(a.GetRegistry())
	checkQuorum := func(all replies) error {
		if all.countReachable() == 0 && status.HasAnswer() {
			return fmt.Errorf("no replica has stored it: %w", all.joinErrors())
		}
		return nil
	}
	if a.isUndelivered(spec, absolutePath) && status.HasAnswer() {
		if _, err := a.deliverRegistry(ctx, checkQuorum); err != nil {
			return err
		}
		return cmp.Or(os.Remove(a.getUndeliveredPath(spec.Name)), errAlreadyReplaced)
	}
	next, err := a.planReplacement(spec, status)
	if err != nil {
		return err
	}
	spec.MetricsListen = cmp.Or(spec.MetricsListen, a.inheritMetricsAddress(spec))
	replicaHome, err := a.createReplicaHome(next, spec, path)
	if err == nil {
		err = a.confirmLock(ctx, next)
	}
	if err == nil {
		err = a.mergeChange(next)
	}
	if err != nil {
		return err
	}
	// A fault of the third replica must not withhold the successor, which may be needed to repair it.
	_, deliveryErr := a.deliverRegistry(ctx, checkQuorum)
	if ignorePartialDelivery(deliveryErr) != nil {
		return fmt.Errorf("%s is incomplete, so repeat the command: %w", path, deliveryErr)
	}
	if err := replicaHome.Complete(); err != nil || deliveryErr == nil {
		return err
	}
	marker := protocol.EncodeJSON(undeliveredReplacement{replicaHome.GetCredential().Subject.Serial, absolutePath})
	markerErr := configfile.WriteServiceFile(a.getUndeliveredPath(spec.Name), marker, 0o600)
	return fmt.Errorf("%s can be started, but %w", path, errors.Join(deliveryErr, markerErr))
}

// inheritMetricsAddress returns the one that this home has last seen the replica use. If that was on the host of the
// replica's address, it follows a change of that host.
func (a *Admin) inheritMetricsAddress(spec ReplicaSpec) string {
	address, cluster := a.home.ReadMetricsAddress(spec.Name), a.GetRegistry().Cluster
	host, port, err := net.SplitHostPort(address)
	index, findErr := cluster.FindMember(spec.Name)
	if err != nil || findErr != nil {
		return ""
	}
	// Both addresses have passed Cluster.Validate.
	formerHost, _, _ := net.SplitHostPort(cluster.Members[index].Address)
	nextHost, _, _ := net.SplitHostPort(spec.Address)
	if host == formerHost {
		host = cmp.Or(nextHost, host)
	}
	return net.JoinHostPort(host, port)
}

// isUndelivered reports whether ReplaceReplica with these arguments has written the current successor, and then failed.
func (a *Admin) isUndelivered(spec ReplicaSpec, absolutePath string) bool {
	var marker undeliveredReplacement
	current := a.GetRegistry()
	index, err := current.Cluster.FindMember(spec.Name)
	return err == nil && configfile.ReadJSON(a.getUndeliveredPath(spec.Name), &marker) == nil &&
		marker.Path == absolutePath && !current.Credentials[marker.Serial].Revoked &&
		(spec.Address == "" || spec.Address == current.Cluster.Members[index].Address)
}

func (a *Admin) planReplacement(spec ReplicaSpec, status Status) (*change, error) {
	next := a.newChange()
	index, err := next.Cluster.FindMember(spec.Name)
	switch {
	case err != nil:
		return nil, err
	case len(next.Cluster.Members) == 1 && !status.Replicas[index].isOutdated:
		return nil, fmt.Errorf("replica %q is the whole cluster: use `haltsafe key migrate` or `haltsafe signer recover`",
			spec.Name)
	case !status.HasAnswer() && !status.Replicas[index].isOutdated:
		return nil, fmt.Errorf(
			"no replica answers, so nothing was changed: %s; if all are lost, use `haltsafe signer recover`",
			status.Replicas[index].Error)
	}
	if err := status.checkReplicaLoss(index); err != nil {
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
	if spec.Address != "" {
		next.Cluster.Revision++
		next.Cluster.Members = slices.Clone(next.Cluster.Members)
		next.Cluster.Members[index].Address = spec.Address
	}
	if err := next.Cluster.Validate(); err != nil {
		return nil, err
	}
	next.revokePredecessors(a.GetRegistry(), pki.Subject{Role: pki.RoleReplica, Name: spec.Name})
	return next, nil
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
	for _, key := range s.Keys {
		if key.needsReplica(s.Replicas, lostIndex) && len(s.Replicas) > 1 {
			return refuse("no other replica has a node of key %q: attach one first", key.Name)
		}
	}
	if err := s.checkOtherReplicas(lostIndex, indexes); err != nil {
		return refuse("%v", err)
	}
	for _, key := range s.Keys {
		for index, replica := range s.Replicas {
			if _, isFenced := key.Fences[replica.Name]; isFenced && key.CanSign && index != lostIndex {
				return refuse("replica %s is fenced for key %q", replica.Name, key.Name)
			}
		}
	}
	return nil
}

// checkOtherReplicas fails unless the replicas other than that at lostIndex are a working majority without those at
// lostIndexes.
func (s Status) checkOtherReplicas(lostIndex int, lostIndexes []int) error {
	if len(s.Replicas) == 1 {
		return errors.New("it is the only one")
	}
	for index, replica := range s.Replicas {
		switch {
		case index == lostIndex:
			continue
		case !replica.Reachable:
			return fmt.Errorf("replica %s is unavailable", replica.Name)
		case slices.Contains(lostIndexes, index):
			return fmt.Errorf("replica %s is selected too", replica.Name)
		case replica.isStalled():
			return fmt.Errorf("replica %s is waiting for its disk", replica.Name)
		}
		for peerIndex, peer := range s.Replicas {
			if peerIndex != index && peerIndex != lostIndex && !replica.PeersAlive[peerIndex] {
				return fmt.Errorf("replica %s does not hear replica %s", replica.Name, peer.Name)
			}
		}
	}
	return nil
}
