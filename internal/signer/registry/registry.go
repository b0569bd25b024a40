// Package registry describes what an operator has configured in a signer cluster: its members, keys,
// credentials and stock nodes. Every replica and the admin home hold a copy. Copies merge in any
// order to the same result, so a replica that was down or restored catches up from any other.
//
// The registry says which keys exist, never what they may sign.
package registry

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// Registry is immutable once shared: Merge returns a new value.
type Registry struct {
	Version int     `json:"version"`
	Cluster Cluster `json:"cluster"`
	// Keys has one entry for each chain ID under which a private key signs.
	Keys map[protocol.KeyID]Key `json:"keys,omitempty"`
	// Credentials are indexed by serial.
	Credentials map[string]Credential `json:"credentials,omitempty"`
	// Attachments are indexed by Attachment.GetID.
	Attachments map[string]Attachment `json:"attachments,omitempty"`
}

// Cluster lists the replicas. Their order is their index in the replication protocol.
type Cluster struct {
	Revision uint64     `json:"revision"`
	Name     string     `json:"name"`
	ID       chain.Hash `json:"id"`
	Members  []Member   `json:"members"`
}

// Member is one replica.
type Member struct {
	transport.Endpoint
	Witness bool `json:"witness,omitempty"`
}

// Key is a consensus key. A removed key keeps its entry, so that a stale copy cannot bring it back.
type Key struct {
	Revision  uint64          `json:"revision"`
	Name      string          `json:"name"`
	PublicKey chain.PublicKey `json:"public_key"`
	ChainID   string          `json:"chain_id"`
	// Stock marks a key of a chain that runs unmodified CometBFT.
	Stock bool `json:"stock,omitempty"`
	// Activated means that the key was generated here, or that its history has been imported. From
	// then on an import only raises the mark: an old state file must not unfence a restored cluster.
	Activated bool `json:"activated,omitempty"`
	// Export is set once a stock key has been retired and its final record read.
	Export  *Export `json:"export,omitempty"`
	Removed bool    `json:"removed,omitempty"`
}

// Export remembers where a stock key went. No chain records that, and the same history handed to a
// second destination would give two signers.
type Export struct {
	// Destination is a cluster ID, or zero for a file.
	Destination chain.Hash `json:"destination"`
	// Delivered means that the destination cluster has imported the history.
	Delivered  bool             `json:"delivered,omitempty"`
	History    protocol.History `json:"history"`
	LastIssued *protocol.Vote   `json:"last_issued,omitempty"`
}

// Credential is an issued certificate. A revocation is permanent.
type Credential struct {
	pki.Subject
	Revoked bool `json:"revoked,omitempty"`
}

// Attachment tells one replica to serve a key to a stock CometBFT node.
type Attachment struct {
	Revision uint64         `json:"revision"`
	Key      protocol.KeyID `json:"key,string"`
	Replica  string         `json:"replica"`
	// Address is the node's priv_validator_laddr, and RPCAddress its optional JSON-RPC URL.
	Address    string `json:"address"`
	RPCAddress string `json:"rpc_address,omitempty"`
	// ReferenceRPCAddress is the optional JSON-RPC URL of a node outside the operator's backups.
	ReferenceRPCAddress string `json:"reference_rpc_address,omitempty"`
	Removed             bool   `json:"removed,omitempty"`
}

// GetID names the connection. The privval protocol has no key selector, so an address has one key.
func (a Attachment) GetID() string { return a.Replica + " " + a.Address }

// FindMember returns the index of the named replica.
func (c Cluster) FindMember(name string) (int, error) {
	var names []string
	for index, member := range c.Members {
		if member.Name == name {
			return index, nil
		}
		names = append(names, member.Name)
	}
	return 0, fmt.Errorf("cluster %q has no replica %q, only %q", c.Name, name, names)
}

// ListEndpoints returns the endpoints of all replicas, by index.
func (c Cluster) ListEndpoints() []transport.Endpoint {
	endpoints := make([]transport.Endpoint, len(c.Members))
	for index, member := range c.Members {
		endpoints[index] = member.Endpoint
	}
	return endpoints
}

// ToProtocol returns the key as the signing protocol describes it.
func (k Key) ToProtocol() protocol.Key {
	return protocol.Key{ChainID: k.ChainID, PublicKey: k.PublicKey, Stock: k.Stock}
}

// ID returns the key's ID in the signing protocol.
func (k Key) ID() protocol.KeyID { return k.ToProtocol().ID() }

// ListKeys returns the keys that are not removed, ordered by name.
func (r *Registry) ListKeys() []Key {
	keys := slices.DeleteFunc(slices.Collect(maps.Values(r.Keys)), func(key Key) bool { return key.Removed })
	slices.SortFunc(keys, func(a, b Key) int {
		// Shorter names first, so that key-2 precedes key-10.
		return cmp.Or(
			cmp.Compare(len(a.Name), len(b.Name)),
			cmp.Compare(a.Name, b.Name),
			bytes.Compare(a.PublicKey[:], b.PublicKey[:]),
		)
	})
	return keys
}

// FindKey returns the key called name, unless it is removed.
func (r *Registry) FindKey(name string) (Key, error) {
	var matches []Key
	mayBePublicKey := len(name) == len(chain.PublicKey{}.String())
	for _, key := range r.Keys {
		if !key.Removed && (key.Name == name || mayBePublicKey && key.PublicKey.String() == name) {
			matches = append(matches, key)
		}
	}
	switch len(matches) {
	case 0:
		return Key{}, fmt.Errorf("cluster %q has no key %q", r.Cluster.Name, name)
	case 1:
		return matches[0], nil
	default:
		// Two copies of the admin home can choose one name, and one public key can serve several chains.
		return Key{}, fmt.Errorf("cluster %q has %d keys that match %q, expected a unique name or public key",
			r.Cluster.Name, len(matches), name)
	}
}

// NewChange returns a registry with no entries, to be filled and then merged into this one.
func (r *Registry) NewChange() *Registry {
	return &Registry{
		Version: FormatVersion, Cluster: r.Cluster,
		Keys: map[protocol.KeyID]Key{}, Credentials: map[string]Credential{}, Attachments: map[string]Attachment{},
	}
}

// Merge returns the later version of every entry of both registries, and whether that differs from
// the receiver.
func (r *Registry) Merge(other *Registry) (merged *Registry, changed bool) {
	merged = r.NewChange()
	if compareVersions(other.Cluster, r.Cluster, func(cluster Cluster) uint64 { return cluster.Revision }) > 0 {
		merged.Cluster, changed = other.Cluster, true
	}
	changes := []bool{
		changed,
		mergeEntries(merged.Keys, r.Keys, other.Keys, func(key Key) uint64 { return key.Revision }),
		mergeEntries(
			merged.Attachments,
			r.Attachments,
			other.Attachments,
			func(attachment Attachment) uint64 { return attachment.Revision },
		),
		mergeEntries(merged.Credentials, r.Credentials, other.Credentials, func(credential Credential) uint64 {
			if credential.Revoked {
				return 1
			}
			return 0
		}),
	}
	return merged, slices.Contains(changes, true)
}

func mergeEntries[Index comparable, Entry any](
	merged, own, other map[Index]Entry,
	getRevision func(Entry) uint64,
) (changed bool) {
	maps.Copy(merged, own)
	for index, entry := range other {
		if existing, found := own[index]; !found || compareVersions(entry, existing, getRevision) > 0 {
			merged[index], changed = entry, true
		}
	}
	return changed
}

// compareVersions orders by revision, and breaks a tie by content so that every copy decides alike.
func compareVersions[Entry any](a, b Entry, getRevision func(Entry) uint64) int {
	if order := cmp.Compare(getRevision(a), getRevision(b)); order != 0 {
		return order
	}
	if reflect.DeepEqual(a, b) {
		return 0
	}
	encodedA, _ := json.Marshal(a) // Entries hold only strings, numbers and keys, which always encode.
	encodedB, _ := json.Marshal(b)
	return bytes.Compare(encodedA, encodedB)
}

// ListPublicKeys returns the set of public keys whose private keys the cluster must hold.
func (r *Registry) ListPublicKeys() map[chain.PublicKey]bool {
	publicKeys := map[chain.PublicKey]bool{}
	for _, key := range r.Keys {
		if !key.Removed {
			publicKeys[key.PublicKey] = true
		}
	}
	return publicKeys
}
