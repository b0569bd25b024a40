package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// ReplaceReplica writes a new home for a lost replica to path, and revokes the old one's
// certificates. An empty spec.Address keeps the address. The new home has no log, so it starts fenced.
func (a *Admin) ReplaceReplica(ctx context.Context, spec ReplicaSpec, path string) error {
	if err := a.waitForMajority(ctx); err != nil {
		return fmt.Errorf("if a majority is lost for good, use `haltsafe signer recover`: %w", err)
	}
	cluster := a.GetRegistry().Cluster
	index, err := cluster.FindMember(spec.Name)
	if err != nil {
		return err
	}
	if len(cluster.Members) == 1 {
		return fmt.Errorf(
			"replica %q is the whole cluster: use `haltsafe key migrate` or `haltsafe signer recover`",
			spec.Name,
		)
	}
	next := &change{Registry: a.GetRegistry().NewChange()}
	if spec.Address != "" {
		next.Cluster.Revision, next.Cluster.Members = cluster.Revision+1, slices.Clone(cluster.Members)
		next.Cluster.Members[index].Address = spec.Address
	}
	if err := next.Cluster.Validate(); err != nil {
		return err
	}
	certificates, err := a.issueCertificates(pki.Subject{Role: pki.RoleReplica, Name: spec.Name})
	if err != nil {
		return err
	}
	next.revokePredecessors(a.GetRegistry(), certificates[0].Subject)
	contents, _ := a.GetRegistry().Merge(next.Registry)
	// The replica fetches the private keys from its peers, or from the next admin command.
	replicaHome, err := home.Create(path, certificates[0], contents, a.options.ReadSecret)
	if err != nil {
		return err
	}
	if err := a.configureReplica(replicaHome, spec.MetricsListen); err != nil {
		return err
	}
	return a.publishChange(ctx, next)
}
