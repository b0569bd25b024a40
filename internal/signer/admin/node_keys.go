package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// ListNodes returns the nodes whose latest unrevoked credential is for one of keys. It lists a node once for each
// key if the order of its credentials is unknown. An earlier credential for another key may be that of another node
// with the same name, so it counts while it is connected, and is listed in omitted otherwise.
func (a *Admin) ListNodes(ctx context.Context, keys []registry.Key) (nodes, omitted []NodeSpec) {
	contents := a.GetRegistry()
	names, latest := contents.ListNodeNames(), contents.ListLatestNodeNames()
	listLinks := a.newLinkLister(ctx, contents)
	for _, key := range keys {
		for _, name := range names[key.ID()] {
			isNode := func(link control.Link) bool { return link.Name == name && key.IsUsableBy(link.Subject) }
			if slices.Contains(latest[key.ID()], name) || slices.ContainsFunc(listLinks(), isNode) {
				nodes = append(nodes, NodeSpec{name, key.Name})
			} else {
				omitted = append(omitted, NodeSpec{name, key.Name})
			}
		}
	}
	return nodes, omitted
}

// MapNodeKeys returns, by node, the names of the keys of its latest unrevoked credentials, except removed keys.
func (a *Admin) MapNodeKeys() map[string][]string {
	contents := a.GetRegistry()
	names, latest := map[string][]string{}, contents.ListLatestNodeNames()
	for _, key := range contents.ListKeys() {
		for _, node := range latest[key.ID()] {
			names[node] = append(names[node], key.Name)
		}
	}
	return names
}

// ListMigratingNodes returns what the credentials of target must cover when keys move there, and the omitted nodes of
// ListNodes. A node has one credential per cluster, so that also covers the keys that the node already uses in target.
func (a *Admin) ListMigratingNodes(
	ctx context.Context, target *Admin, keys []registry.Key,
) (nodes, omitted []NodeSpec, err error) {
	contents := a.GetRegistry()
	nodes, omitted = a.ListNodes(ctx, keys)
	groups, err := groupNodeKeys(contents, nodes)
	if err != nil {
		return nil, nil, err
	}
	held := map[string][]pki.Subject{}
	for _, credential := range contents.Credentials {
		if !credential.Revoked {
			held[credential.Name] = append(held[credential.Name], credential.Subject)
		}
	}
	// Two credentials with one name may be those of two nodes.
	for _, node := range groups {
		coversAll := func(subject pki.Subject) bool {
			return !slices.ContainsFunc(node.keys, func(key registry.Key) bool { return !key.IsUsableBy(subject) })
		}
		if len(node.keys) > 1 && !slices.ContainsFunc(held[node.name], coversAll) {
			return nil, nil, fmt.Errorf("node %q has credentials for keys %q and %q: revoke the unused one, or leave out "+
				"--credentials and run `haltsafe signer credential issue`", node.name, node.keys[0].Name, node.keys[1].Name)
		}
	}
	retained, err := target.listRetainedKeys(ctx, groups, held)
	return append(nodes, retained...), omitted, err
}

// listRetainedKeys returns the keys of the nodes' latest credentials that one credential has together with a key that
// moves: one of sourceSubjects, by node name, or a connected one. A name alone does not identify a node, so any other
// key of those credentials is an error: it would either stop on a node that is down now, or go to another node.
func (a *Admin) listRetainedKeys(
	ctx context.Context, nodes []nodeKeys, sourceSubjects map[string][]pki.Subject,
) (retained []NodeSpec, err error) {
	contents := a.GetRegistry()
	latest, byName := contents.ListLatestNodeNames(), map[string]nodeKeys{}
	for _, node := range nodes {
		byName[node.name] = node
	}
	listLinks := a.newLinkLister(ctx, contents)
	for _, key := range contents.ListKeys() {
		for _, name := range latest[key.ID()] {
			node, isMigrating := byName[name]
			isMoving := func(other registry.Key) bool { return other.ID() == key.ID() }
			if !isMigrating || key.ChainID != node.keys[0].ChainID || slices.ContainsFunc(node.keys, isMoving) {
				continue
			}
			hasBoth := func(subject pki.Subject) bool {
				return key.IsUsableBy(subject) &&
					slices.ContainsFunc(node.keys, func(moving registry.Key) bool { return moving.IsUsableBy(subject) })
			}
			isSameNode := func(link control.Link) bool { return link.Name == name && hasBoth(link.Subject) }
			if !slices.ContainsFunc(sourceSubjects[name], hasBoth) && !slices.ContainsFunc(listLinks(), isSameNode) {
				return nil, fmt.Errorf("a node %q uses key %q of cluster %q, and may not be the node of key %q: leave out "+
					"--credentials, and run `haltsafe signer credential issue` there, with --add if it is the same node, or "+
					"else with another name", name, key.Name, contents.Cluster.Name, node.keys[0].Name)
			}
			retained = append(retained, NodeSpec{name, key.Name})
		}
	}
	return retained, nil
}

// newLinkLister returns a function that reads the connected nodes at its first call.
func (a *Admin) newLinkLister(ctx context.Context, contents *registry.Registry) func() []control.Link {
	return sync.OnceValue(func() []control.Link {
		reader := a.newReader()
		reader.view.Store(contents) // A recovery must not store a removal of its keys.
		return reader.GetStatus(ctx).listNodeLinks()
	})
}
