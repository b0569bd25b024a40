package home

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"reflect"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// minDeltaEntryCount is the number of keys and credentials from which a delta is worth the risk of a second exchange.
const minDeltaEntryCount = 128

// ErrNeedsRegistry means that the receiver of a delta has other entries than its sender assumed.
var ErrNeedsRegistry = errors.New("the whole registry is needed")

// encodedRegistry is the JSON of a registry.
type encodedRegistry struct {
	text   []byte
	digest chain.Hash
}

// encodings has the results of encodeRegistry. Every exchange with a replica or a peer needs the same one or two.
var encodings, _ = lru.New[*registry.Registry, func() encodedRegistry](2) // It fails only for a size below 1.

func encodeRegistry(contents *registry.Registry) encodedRegistry {
	encode := sync.OnceValue(func() encodedRegistry {
		text := protocol.EncodeJSON(contents)
		return encodedRegistry{text, sha256.Sum256(text)}
	})
	if cached, found, _ := encodings.PeekOrAdd(contents, encode); found {
		return cached()
	}
	return encode()
}

// NewDelta returns the update without the keys and credentials of base, which the receiver probably has. It returns
// the update itself if that is small, or if ExpandDelta could not restore it from base.
func (u Update) NewDelta(base *registry.Registry) Update {
	if u.Registry == nil || len(u.Registry.Keys)+len(u.Registry.Credentials) < minDeltaEntryCount {
		return u
	}
	delta, encoded := *u.Registry, encodeRegistry(u.Registry)
	var hasKeys, hasCredentials bool
	delta.Keys, hasKeys = subtractEntries(delta.Keys, base.Keys)
	delta.Credentials, hasCredentials = subtractEntries(delta.Credentials, base.Credentials)
	if !hasKeys || !hasCredentials || u.Signed != nil && !bytes.Equal(u.Signed.Content, encoded.text) {
		return u
	}
	if u.Signed != nil {
		u.Signed = new(*u.Signed)
		u.Signed.Content = nil
	}
	u.Registry, u.Digest = &delta, encoded.digest
	return u
}

// IsDelta reports whether the update needs ExpandDelta.
func (u Update) IsDelta() bool { return !u.Digest.IsZero() }

// ExpandDelta returns exactly the update that the sender passed to NewDelta, or ErrNeedsRegistry. base may have any of
// the delta's entries already. The result is as untrusted as its sender.
func (u Update) ExpandDelta(base *registry.Registry) (Update, error) {
	if !u.IsDelta() || u.Registry == nil {
		return u, nil
	}
	whole := new(*u.Registry)
	whole.Keys, whole.Credentials = addEntries(base.Keys, whole.Keys), addEntries(base.Credentials, whole.Credentials)
	// Most deltas are empty, and DeepEqual does not visit a map that both share.
	if reflect.DeepEqual(whole, base) {
		whole = base
	}
	encoded := encodeRegistry(whole)
	if encoded.digest != u.Digest {
		return Update{}, ErrNeedsRegistry
	}
	if u.Signed != nil {
		u.Signed = new(*u.Signed)
		u.Signed.Content = encoded.text
		if whole == base || whole.Validate() == nil {
			decodedRegistries.Add(u.Digest, whole)
		}
	}
	u.Registry, u.Digest = whole, chain.Hash{}
	return u, nil
}

// SetDeltaBase remembers, in memory, the registry with which the named replica has answered.
func (h *Home) SetDeltaBase(replica string, base *registry.Registry) {
	h.deltaBases.Store(replica, base)
}

// GetDeltaBase returns the last argument of SetDeltaBase for replica, or nil.
func (h *Home) GetDeltaBase(replica string) *registry.Registry {
	stored, _ := h.deltaBases.Load(replica)
	base, _ := stored.(*registry.Registry)
	return base
}

// subtractEntries returns the entries that base lacks or has otherwise, and whether entries has every index of base.
func subtractEntries[Index comparable, Entry any](entries, base map[Index]Entry) (map[Index]Entry, bool) {
	if reflect.DeepEqual(entries, base) {
		return nil, true
	}
	changed, commonCount := map[Index]Entry{}, 0
	for index, entry := range entries {
		known, found := base[index]
		if found {
			commonCount++
		}
		if !found || !reflect.DeepEqual(entry, known) {
			changed[index] = entry
		}
	}
	return changed, commonCount == len(base)
}

func addEntries[Index comparable, Entry any](base, added map[Index]Entry) map[Index]Entry {
	if len(added) == 0 {
		return base
	}
	entries := make(map[Index]Entry, len(base)+len(added))
	maps.Copy(entries, base)
	maps.Copy(entries, added)
	return entries
}
