package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// RevokeCredentials revokes the certificate with each serial, or all certificates of each named node, observer or
// administrator, and closes their connections. Without mayStopSigning it refuses to stop a key.
func (a *Admin) RevokeCredentials(ctx context.Context, serialsOrNames []string, mayStopSigning bool) error {
	if mayStopSigning {
		return a.forceRevocation(ctx, serialsOrNames)
	}
	return a.applyCheckedRevocation(ctx, serialsOrNames)
}

func (a *Admin) applyCheckedRevocation(ctx context.Context, serialsOrNames []string) error {
	return a.applyCheckedChange(ctx, func(current *registry.Registry, status Status, next *change) error {
		if err := a.planRevocation(current, status, next, serialsOrNames); err != nil || current.Contains(next.Registry) {
			return err
		}
		return a.checkRevocations(status, next, false)
	})
}

// forceRevocation applies a revocation wherever it can reach. It has no guard that another command could invalidate,
// so it waits neither for the lock nor for a majority, and it goes on if this home cannot be written.
func (a *Admin) forceRevocation(ctx context.Context, serialsOrNames []string) error {
	reader := a.newReader()
	status := reader.GetStatus(ctx)
	next := reader.newChange()
	if err := a.planRevocation(reader.GetRegistry(), status, next, serialsOrNames); err != nil {
		return errors.Join(err, status.checkComplete())
	}
	err := a.mergeChange(next)
	if err != nil || reader.view.Load() != nil {
		contents, _ := reader.GetRegistry().Merge(next.Registry)
		reader.view.Store(contents)
		if all := reader.refreshView(ctx); err != nil {
			return fmt.Errorf("%d of %d replicas have the revocation, but this home cannot store it, so repair that and "+
				"repeat the command: %w", all.countReachable(), len(all), errors.Join(err, all.joinErrors()))
		}
	}
	if _, err := a.deliverRegistry(ctx, replies.checkMajority); err != nil {
		return err
	}
	// A replica that has answered only now may know more certificates with these names.
	next = a.newChange()
	if err := a.planRevocation(a.GetRegistry(), a.GetStatus(ctx), next, serialsOrNames); err != nil ||
		a.GetRegistry().Contains(next.Registry) {
		return err
	}
	return a.publishChange(ctx, next)
}

func (a *Admin) planRevocation(current *registry.Registry, status Status, next *change, serialsOrNames []string) error {
	known := status.addConnectedCertificates(current)
	for _, selector := range serialsOrNames {
		count := next.revokeCredentials(known, func(subject pki.Subject) bool {
			if subject.IsClient() && subject.Name == selector {
				next.RevokedNames[selector] = true
				return true
			}
			return strings.EqualFold(subject.Serial, selector) || subject.Role == pki.RoleAdmin && subject.Name == selector
		})
		if count == 0 {
			return fmt.Errorf("cluster %q has issued no certificate with serial or node name %q", known.Cluster.Name, selector)
		}
	}
	if own := a.home.GetCredential().Subject; next.Credentials[own.Serial].Revoked {
		return fmt.Errorf("certificate %s is that of this home: use `signer credential rotate %s`", own.Serial, own.Name)
	}
	return nil
}

// addConnectedCertificates returns contents with the certificates of connected nodes that it lacks. An earlier
// release told the replicas of a certificate only with the next command from the home that had issued it.
func (s Status) addConnectedCertificates(contents *registry.Registry) *registry.Registry {
	connected := contents.NewChange()
	for _, replica := range s.Replicas {
		if !replica.Reachable {
			continue
		}
		for _, link := range replica.Nodes {
			if _, found := contents.Credentials[link.Serial]; !found {
				connected.Credentials[link.Serial] = registry.Credential{Subject: link.Subject}
			}
		}
	}
	merged, _ := contents.Merge(connected)
	return merged
}

func (c *change) revokeCredentials(current *registry.Registry, matches func(pki.Subject) bool) (count int) {
	for serial, credential := range current.Credentials {
		if matches(credential.Subject) {
			c.Credentials[serial] = registry.Credential{Subject: credential.Subject, Revoked: true}
			count++
		}
	}
	return count
}

func (c *change) revokePredecessors(current *registry.Registry, successor pki.Subject) {
	c.revokeCredentials(current, func(subject pki.Subject) bool {
		return subject.Role == successor.Role && subject.Name == successor.Name && subject.Serial != successor.Serial
	})
}

// checkRevocations fails if next disconnects a replica that signing needs, or the last node of a signing key.
func (a *Admin) checkRevocations(status Status, next *change, mayStopSigning bool) error {
	if mayStopSigning {
		return nil
	}
	after, _ := a.GetRegistry().Merge(next.Registry)
	var lostIndexes []int
	for index, replica := range status.Replicas {
		for serial, credential := range next.Credentials {
			isInUse := !replica.Reachable || replica.Serial == serial
			if credential.Revoked && credential.Role == pki.RoleReplica && credential.Name == replica.Name && isInUse {
				lostIndexes = append(lostIndexes, index)
			}
		}
	}
	errs := []error{status.checkComplete(), status.checkReplicaLoss(lostIndexes...)}
	nodes := status.listNodeLinks()
	// A certificate that another copy of this home has issued and never registered ends with its approver.
	endsUnregistered := next.Credentials[a.home.GetCredential().Subject.Serial].Revoked
	remainingNodes := slices.DeleteFunc(slices.Clone(nodes), func(link control.Link) bool {
		credential, isRegistered := after.Credentials[link.Serial]
		return credential.Revoked || endsUnregistered && !isRegistered
	})
	for _, key := range status.Keys {
		usesKey := func(link control.Link) bool { return key.IsUsableBy(link.Subject) }
		hasNode := key.NodeCount > 0 && slices.ContainsFunc(nodes, usesKey)
		if key.CanSign && hasNode && !slices.ContainsFunc(remainingNodes, usesKey) {
			errs = append(errs, fmt.Errorf("key %q would lose its last node: issue that a new credential first", key.Name))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nnothing was changed; if the certificate is stolen, repeat with --stop-signing", err)
	}
	return nil
}
