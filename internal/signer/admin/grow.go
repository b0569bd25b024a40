package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// PrepareGrowth writes directory/NAME for each replica that is to join a cluster of one. It skips a replica whose
// home an earlier call has written, and changes nothing for the running one.
func (a *Admin) PrepareGrowth(ctx context.Context, specs []ReplicaSpec, directory string) error {
	cluster, err := a.planGrowth(ctx, specs)
	if err != nil {
		return err
	}
	for _, spec := range specs {
		path := filepath.Join(directory, spec.Name)
		if existing, err := home.Open(path, nil); err == nil && reflect.DeepEqual(existing.GetRegistry().Cluster, cluster) {
			continue
		}
		next := a.newChange()
		next.Cluster = cluster
		replicaHome, err := a.createReplicaHome(next, spec, path)
		if err != nil {
			return err
		}
		next.Cluster = a.GetRegistry().Cluster
		if err := a.mergeChange(next); err != nil {
			return err
		}
		if err := replicaHome.Complete(); err != nil {
			return err
		}
	}
	return nil
}

// GrowCluster makes the running replicas of PrepareGrowth members. It can be repeated.
func (a *Admin) GrowCluster(ctx context.Context, specs []ReplicaSpec) error {
	cluster, err := a.planGrowth(ctx, specs)
	if err != nil {
		return err
	}
	for _, member := range cluster.Members {
		connection, err := a.dialReplica(ctx, member.Endpoint)
		if err != nil {
			return fmt.Errorf("replica %s must be running, so nothing was changed: %w", member.Name, err)
		}
		connection.Close(errAnswered)
	}
	next := a.newChange()
	next.Cluster = cluster
	return a.publishChange(ctx, next)
}

func (a *Admin) planGrowth(ctx context.Context, specs []ReplicaSpec) (registry.Cluster, error) {
	if err := a.waitForMajority(ctx); err != nil {
		return registry.Cluster{}, err
	}
	current := a.GetRegistry().Cluster
	first := current
	first.Members = current.Members[:1]
	grown, err := addMembers(first, specs)
	switch {
	case err != nil || len(current.Members) < len(grown.Members):
		return grown, err
	case len(specs) > 0 && slices.Equal(current.Members, grown.Members):
		return current, nil
	}
	return current, fmt.Errorf("cluster %q has %d replicas and %d were given, expected 1 and 2",
		current.Name, len(current.Members), len(specs))
}
