// Package registry describes what an operator has configured in a signer cluster: its members, keys,
// credentials and stock nodes. Every replica and the admin home hold a copy. Copies merge in any
// order to the same result, so a replica that was down or restored catches up from any other.
//
// The registry says which keys exist. It can restrict what they sign, and never permits a signature.
package registry

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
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
	// RevokedNames are the nodes and observers that were revoked by name. That covers each of their certificates without
	// a Credential.Sequence, since an earlier release did not always register one.
	RevokedNames map[string]bool `json:"revoked_names,omitempty"`
	// Attachments are indexed by Attachment.GetID.
	Attachments map[string]Attachment `json:"attachments,omitempty"`
	// TrustRoots are indexed by chain ID.
	TrustRoots map[string]TrustRoot `json:"trust_roots,omitempty"`
	// Marks close the slots that native keys have used for a former genesis. No proof can restore them.
	Marks map[protocol.KeyID]Mark `json:"marks,omitempty"`
	// StockRoots are those of stock chains.
	StockRoots  map[string]chainwatch.TrustRoot        `json:"stock_roots,omitempty"`
	ClaimFloors map[protocol.KeyID]lease.ClaimFloor    `json:"claim_floors,omitempty"`
	StopHeights map[protocol.KeyID]protocol.StopHeight `json:"stop_heights,omitempty"`
}

// Cluster lists the replicas. Their order is their index in the replication protocol.
type Cluster struct {
	Revision uint64     `json:"revision"`
	Name     string     `json:"name"`
	ID       chain.Hash `json:"id"`
	Members  []Member   `json:"members"`
	// Operator is the name that all clusters of one operator share. It may be empty.
	Operator string `json:"operator,omitempty"`
}

// Member is one replica.
type Member struct {
	transport.Endpoint
	Witness bool `json:"witness,omitempty"`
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

// getRank lets a growth win against a change of the single replica that has the same revision.
func (c Cluster) getRank() uint64 {
	return c.Revision*(protocol.MaxReplicas+1) + uint64(len(c.Members))
}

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

// NewChange returns a registry with no entries, to be filled and then merged into this one.
func (r *Registry) NewChange() *Registry {
	return &Registry{
		Version: FormatVersion, Cluster: r.Cluster, Keys: map[protocol.KeyID]Key{}, Credentials: map[string]Credential{},
		Attachments: map[string]Attachment{}, TrustRoots: map[string]TrustRoot{}, RevokedNames: map[string]bool{},
		Marks:      map[protocol.KeyID]Mark{},
		StockRoots: map[string]chainwatch.TrustRoot{}, ClaimFloors: map[protocol.KeyID]lease.ClaimFloor{},
		StopHeights: map[protocol.KeyID]protocol.StopHeight{},
	}
}

// MayHoldKeys reports whether subject is an administrator or a key-holding replica.
func (r *Registry) MayHoldKeys(subject pki.Subject) bool {
	index, err := r.Cluster.FindMember(subject.Name)
	return subject.Role == pki.RoleAdmin ||
		subject.Role == pki.RoleReplica && err == nil && !r.Cluster.Members[index].Witness
}

// Merge returns the later version of every entry of both registries, and whether that differs from
// the receiver.
func (r *Registry) Merge(other *Registry) (merged *Registry, changed bool) {
	merged = r.NewChange()
	if compareVersions(other.Cluster, r.Cluster, Cluster.getRank) > 0 {
		merged.Cluster = other.Cluster
		changed = true
	}
	// Most exchanges add no certificate, and a copy of 100,000 takes tens of megabytes.
	if hasLaterEntry(r.Credentials, other.Credentials, Credential.getRevision) {
		changed = mergeEntries(merged.Credentials, r.Credentials, other.Credentials, Credential.getRevision)
	} else {
		merged.Credentials = r.Credentials
	}
	changes := []bool{
		changed,
		mergeEntries(merged.Keys, r.Keys, other.Keys, func(key Key) uint64 { return key.Revision }),
		mergeEntries(merged.Attachments, r.Attachments, other.Attachments, func(a Attachment) uint64 { return a.Revision }),
		mergeEntries(merged.RevokedNames, r.RevokedNames, other.RevokedNames, func(bool) uint64 { return 0 }),
		mergeTrustRoots(merged.TrustRoots, r.TrustRoots, other.TrustRoots),
		mergeMarks(merged.Marks, r.Marks, other.Marks),
		mergeEntries(merged.StockRoots, r.StockRoots, other.StockRoots, chainwatch.TrustRoot.GetRank),
		mergeEntries(merged.ClaimFloors, r.ClaimFloors, other.ClaimFloors, lease.ClaimFloor.GetRank),
		mergeEntries(merged.StopHeights, r.StopHeights, other.StopHeights,
			func(stop protocol.StopHeight) uint64 { return stop.Revision }),
	}
	return merged, slices.Contains(changes, true)
}

// Contains reports whether r has every entry of other, or a later version of it.
func (r *Registry) Contains(other *Registry) bool {
	if r == other {
		return true
	}
	_, changed := r.Merge(other)
	return !changed
}

func hasLaterEntry[Index comparable, Entry any](own, other map[Index]Entry, getRevision func(Entry) uint64) bool {
	for index, entry := range other {
		if existing, found := own[index]; !found || compareVersions(entry, existing, getRevision) > 0 {
			return true
		}
	}
	return false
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

// GetOperatorID returns the hash of Operator that claims carry, or zero if it is empty.
func (c Cluster) GetOperatorID() chain.Hash {
	if c.Operator == "" {
		return chain.Hash{}
	}
	return sha256.Sum256([]byte("haltsafe/operator/1 " + strings.ToLower(c.Operator)))
}
