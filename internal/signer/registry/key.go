package registry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ErrRemoved accompanies the entry of a removed key.
var ErrRemoved = errors.New("it was removed")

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
	// Reused means that the private key had an entry for another chain before this one.
	Reused bool `json:"reused,omitempty"`
	// Generating means that the command which drew the key has not told the replicas yet.
	Generating bool `json:"generating,omitempty"`
	// Export is set once a stock key has been retired and its final record read.
	Export  *Export `json:"export,omitempty"`
	Removed bool    `json:"removed,omitempty"`
}

// Export remembers where a stock key went. No chain records that, and the same history handed to a
// second destination would give two signers.
type Export struct {
	// ID is random. PreviousID is that of the Export which the destination cluster had for the key at the time, so any
	// other one there means that the key has arrived and left again.
	ID         uint64 `json:"id,omitempty,string"`
	PreviousID uint64 `json:"previous_id,omitempty,string"`
	// Destination is a cluster ID, or zero for a file.
	Destination chain.Hash `json:"destination"`
	// Delivered means that the destination cluster has imported the history.
	Delivered  bool                     `json:"delivered,omitempty"`
	History    protocol.ProtectionState `json:"history"`
	LastIssued *protocol.SignPayload    `json:"last_issued,omitempty"`
	// EarlierVotes precede the mark at its height, in ascending order. A halted chain may still need them.
	EarlierVotes []chain.Message `json:"earlier_votes,omitempty"`
}

// GetExportID returns that of Export, or zero.
func (k Key) GetExportID() uint64 {
	if k.Export == nil {
		return 0
	}
	return k.Export.ID
}

// ToProtocol returns the key as the signing protocol describes it.
func (k Key) ToProtocol() protocol.Key {
	return protocol.Key{ChainID: k.ChainID, PublicKey: k.PublicKey, Stock: k.Stock}
}

// ID returns the key's ID in the signing protocol.
func (k Key) ID() protocol.KeyID { return k.ToProtocol().ID() }

// IsUsableBy reports whether subject may request the key's signatures. A certificate that names no chain predates
// the reuse of keys, so it was issued for the key's first chain.
func (k Key) IsUsableBy(subject pki.Subject) bool {
	return subject.MayUseKey(k.ChainID, k.PublicKey) && (subject.ChainID != "" || !k.Reused)
}

// ListKeys returns the keys that are not removed, ordered by name, with Reused as FindReusedKeys derives it.
func (r *Registry) ListKeys() []Key {
	keys, isReused := make([]Key, 0, len(r.Keys)), r.FindReusedKeys()
	for id, key := range r.Keys {
		if key.Reused = isReused[id]; !key.Removed {
			keys = append(keys, key)
		}
	}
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

// FindKey returns the key with the given name, public key or address. It visits every key, so a loop uses KeyIndex.
func (r *Registry) FindKey(selector string) (Key, error) {
	return r.selectKey(maps.Values(r.Keys), selector)
}

// selectKey returns the one of candidates that matches selector.
func (r *Registry) selectKey(candidates iter.Seq[Key], selector string) (Key, error) {
	var matches, removed []Key
	for key := range candidates {
		switch {
		case !key.matches(selector):
		case key.Removed:
			removed = append(removed, key)
		default:
			matches = append(matches, key)
		}
	}
	switch {
	case len(matches) == 1:
		return matches[0], nil
	case len(matches) > 1:
		// Two copies of the admin home can choose one name, and one public key can serve several chains.
		return Key{}, fmt.Errorf("cluster %q has %d keys that match %q, expected a unique name or public key",
			r.Cluster.Name, len(matches), selector)
	case len(removed) > 0:
		return removed[0], fmt.Errorf("cluster %q has no key %q: %w", r.Cluster.Name, selector, ErrRemoved)
	}
	return Key{}, fmt.Errorf("cluster %q has no key %q", r.Cluster.Name, selector)
}

func (k Key) matches(selector string) bool {
	// Most names are shorter than an address, which spares the encoding.
	return k.Name == selector || len(selector) >= 2*len(chain.Address{}) &&
		(k.PublicKey.String() == selector || strings.EqualFold(k.PublicKey.Address().String(), selector))
}

// ListPublicKeys returns the set of public keys whose private keys the cluster must hold.
func (r *Registry) ListPublicKeys() map[chain.PublicKey]bool {
	publicKeys := make(map[chain.PublicKey]bool, len(r.Keys))
	for _, key := range r.Keys {
		if !key.Removed {
			publicKeys[key.PublicKey] = true
		}
	}
	return publicKeys
}
