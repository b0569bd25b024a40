package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// StopSpec names the processes that an operator plans to stop together.
type StopSpec struct {
	Replicas []string
	// Nodes are names of Haltsafe nodes and privval addresses of stock nodes, or patterns of path.Match for them.
	Nodes []string
	// Networks are the address ranges of a site. They select every replica, node and RPC server inside them.
	Networks []netip.Prefix
	// ExceptKeys names the keys that may miss blocks.
	ExceptKeys []string
}

// stopTarget is what a StopSpec selects.
type stopTarget struct {
	replicaIndexes []int
	// hasNode is indexed by the name of a Haltsafe node, and hasAttachment and hasRPC by the ID of an attachment.
	hasNode, hasAttachment, hasRPC map[string]bool
	// nodeNames has those of both kinds of node.
	nodeNames map[string]bool
}

// site decides whether an address lies in one of networks.
type site struct {
	networks []netip.Prefix
	// resolveHost takes a host name or an IP address.
	resolveHost func(host string) ([]netip.Addr, error)
	// isInside caches the results by host, and errs has the hosts that could not be resolved.
	isInside map[string]bool
	errs     []error
	// hasMatch is indexed like networks.
	hasMatch []bool
}

func newSite(ctx context.Context, networks []netip.Prefix) *site {
	return &site{
		networks: networks, isInside: map[string]bool{}, hasMatch: make([]bool, len(networks)),
		resolveHost: func(host string) ([]netip.Addr, error) { return net.DefaultResolver.LookupNetIP(ctx, "ip", host) },
	}
}

// containsAddress takes HOST:PORT or a URL, as a replica uses or sees it. A socket file and the loopback address are
// on that replica's machine, which lies in the site if isReplicaInside is set.
func (s *site) containsAddress(address string, isReplicaInside bool) bool {
	if len(s.networks) == 0 || address == "" {
		return false
	}
	if !strings.Contains(address, "://") {
		address = "tcp://" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		s.errs = append(s.errs, fmt.Errorf("cannot tell whether %s is in the site", registry.RedactURL(address)))
		return false
	}
	if parsed.Scheme == "unix" {
		return isReplicaInside
	}
	host := parsed.Hostname()
	return s.containsHost(host) || isReplicaInside && registry.IsLocalHost(host)
}

func (s *site) containsHost(host string) bool {
	if isInside, found := s.isInside[host]; found {
		return isInside
	}
	addresses, err := s.resolveHost(host)
	if err != nil {
		s.errs = append(s.errs, fmt.Errorf("cannot tell whether host %q is in the site: %w", host, err))
	}
	s.isInside[host] = false
	for index, network := range s.networks {
		if slices.ContainsFunc(addresses, func(address netip.Addr) bool { return network.Contains(address.Unmap()) }) {
			s.isInside[host], s.hasMatch[index] = true, true
		}
	}
	return s.isInside[host]
}

// findStopTarget fails if a part of spec selects nothing, because a mistyped name would always be safe to stop.
func findStopTarget(spec StopSpec, contents *registry.Registry, status Status, site *site) (stopTarget, error) {
	target := stopTarget{
		hasNode: map[string]bool{}, hasAttachment: map[string]bool{}, hasRPC: map[string]bool{}, nodeNames: map[string]bool{},
	}
	var errs []error
	for _, name := range spec.Replicas {
		_, err := contents.Cluster.FindMember(name)
		errs = append(errs, err)
	}
	isPatternUsed := map[string]bool{}
	matchesName := func(name string) (hasMatch bool) {
		for _, pattern := range spec.Nodes {
			// An invalid pattern matches nothing, which is reported below.
			if isMatch, _ := path.Match(pattern, name); isMatch || pattern == name || "tcp://"+pattern == name {
				isPatternUsed[pattern], hasMatch = true, true
			}
		}
		return hasMatch
	}
	for _, credential := range status.addConnectedCertificates(contents).Credentials {
		if credential.Role == pki.RoleNode && !credential.Revoked && matchesName(credential.Name) {
			target.hasNode[credential.Name] = true
		}
	}
	for index, replica := range status.Replicas {
		isInside := site.containsAddress(replica.Address, false)
		if isInside || slices.Contains(spec.Replicas, replica.Name) {
			target.replicaIndexes = append(target.replicaIndexes, index)
		}
		for id, attachment := range contents.Attachments {
			if attachment.Removed || attachment.Replica != replica.Name {
				continue
			}
			if isNamed := matchesName(attachment.Address); site.containsAddress(attachment.Address, isInside) || isNamed {
				target.hasAttachment[id], target.nodeNames[attachment.Address] = true, true
			}
			target.hasRPC[id] = site.containsAddress(attachment.RPCAddress, isInside) || target.hasAttachment[id]
		}
		if !replica.Reachable {
			continue
		}
		for _, link := range replica.Nodes {
			if site.containsAddress(link.Address, isInside) {
				target.hasNode[link.Name] = true
			}
		}
	}
	maps.Copy(target.nodeNames, target.hasNode)
	for _, pattern := range spec.Nodes {
		if !isPatternUsed[pattern] {
			errs = append(errs, fmt.Errorf("cluster %q has no node whose name or privval address matches %q",
				contents.Cluster.Name, pattern))
		}
	}
	for index, network := range site.networks {
		if !site.hasMatch[index] {
			errs = append(errs, fmt.Errorf("cluster %q has no replica or node in %v; a Haltsafe node is selected by the "+
				"source address of its open connections, or by name with --node", contents.Cluster.Name, network))
		}
	}
	return target, errors.Join(append(errs, site.errs...)...)
}
