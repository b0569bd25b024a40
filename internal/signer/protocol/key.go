// Package protocol defines what nodes, signer replicas and administrators exchange: the Go types
// and their encodings. docs/design/signer-protocol.md describes the rules that they implement.
package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// MaxReplicas is the size of the largest cluster.
const MaxReplicas = chain.MaxClaimMembers

// IsMajority reports whether count replicas are more than half of replicaCount.
func IsMajority(count, replicaCount int) bool { return 2*count > replicaCount }

// ListMajorities returns every smallest majority of a cluster of 1 or 3, given one element per replica.
func ListMajorities[Element any](elements []Element, replicaCount int) [][]Element {
	var majorities [][]Element
	for index, last := range elements {
		if replicaCount == 1 {
			majorities = append(majorities, []Element{last})
		}
		for _, first := range elements[:index] {
			majorities = append(majorities, []Element{first, last})
		}
	}
	return majorities
}

// KeyID names one key on one chain in frames and in the log.
type KeyID uint64

// NewKeyID derives the ID from the two values that determine a key's sign bytes and signatures.
func NewKeyID(chainID string, publicKey chain.PublicKey) KeyID {
	digest := sha256.Sum256(slices.Concat(publicKey[:], []byte(chainID)))
	return KeyID(binary.BigEndian.Uint64(digest[:]))
}

func (id KeyID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Key is the public description of a consensus key.
type Key struct {
	ChainID   string          `json:"chain_id"`
	PublicKey chain.PublicKey `json:"public_key"`
	// Stock marks a key of an unmodified CometBFT chain.
	Stock bool `json:"stock,omitempty"`
}

// ID returns the key's ID.
func (k Key) ID() KeyID { return NewKeyID(k.ChainID, k.PublicKey) }

// KeyState says how far a replica's record of a key can be trusted. A lower value is worse.
type KeyState uint8

const (
	// StateNone is attested by a cluster that does not hold the key at a height. Its record says nothing about that
	// height.
	StateNone KeyState = iota
	// StateRestored means that the record may lack signatures.
	StateRestored
	// StateIntact means that the replica has restarted, with no sign of a restore.
	StateIntact
	// StateContinuous means that the record has been in memory since it was known to be complete.
	StateContinuous
)

var keyStateNames = []string{"none", "restored", "intact", "continuous"}

func (s KeyState) String() string { return keyStateNames[min(s, StateContinuous)] }

// MarshalText implements encoding.TextMarshaler.
func (s KeyState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *KeyState) UnmarshalText(text []byte) error {
	index := slices.Index(keyStateNames, string(text))
	if index < 0 {
		return fmt.Errorf("key state is %.40q, expected one of %v", text, keyStateNames)
	}
	*s = KeyState(index)
	return nil
}

// Provenance is what a replica knows about the past of its log of a key. A lower value is worse.
type Provenance uint8

const (
	// ProvenanceUnknown is that of a key which the log does not have.
	ProvenanceUnknown Provenance = iota
	// ProvenanceRestored means that the log may have lost records.
	ProvenanceRestored
	// ProvenanceImported means that the log is undamaged, but that another signer may have signed more.
	ProvenanceImported
	// ProvenanceComplete means that the log holds all that this replica has accepted, unless it was restored unnoticed.
	ProvenanceComplete
)

// Lock is the last non-nil precommit of a key. The zero value is no lock. A lock on no block comes from
// merging two for one round, of which only one can have been signed: then every block needs a polka.
type Lock struct {
	Height int64         `json:"height"`
	Round  int32         `json:"round"`
	Block  chain.BlockID `json:"block"`
}

// IsAbove reports whether lock was taken in a later round than other.
func (l Lock) IsAbove(other Lock) bool {
	return CompareRounds(l.Height, l.Round, other.Height, other.Round) > 0
}

// FencedRounds is the result of a halt proof: the rounds in which an earlier incarnation may have signed.
// They are every round up to (Height, Round), and round 0 of Height+1. The zero value burns nothing.
type FencedRounds struct {
	Height int64 `json:"height"`
	Round  int32 `json:"round"`
	// LockUnknown restricts the key to nil prevotes at Height.
	LockUnknown bool `json:"lock_unknown,omitempty"`
}

// Covers reports whether the key may sign only a skip in the round.
func (b FencedRounds) Covers(height int64, round int32) bool {
	return b.Height > 0 && (CompareRounds(height, round, b.Height, b.Round) <= 0 || height == b.Height+1 && round == 0)
}

// CompareRounds orders two (height, round) pairs.
func CompareRounds(height int64, round int32, otherHeight int64, otherRound int32) int {
	return chain.Position{Height: height, Round: round}.Compare(chain.Position{Height: otherHeight, Round: otherRound})
}

// ProtectionState is the part of a key's record that can be merged: it closes slots and accepts no message.
type ProtectionState struct {
	HighWaterMark chain.Position `json:"mark"`
	Lock          Lock           `json:"lock,omitzero"`
	FencedRounds  FencedRounds   `json:"burn,omitzero"`
}

// Merge returns the history that is as strict as both.
func (h ProtectionState) Merge(other ProtectionState) ProtectionState {
	if other.HighWaterMark.Compare(h.HighWaterMark) > 0 {
		h.HighWaterMark = other.HighWaterMark
	}
	if other.Lock.IsAbove(h.Lock) {
		h.Lock = other.Lock
	} else if !h.Lock.IsAbove(other.Lock) {
		h.Lock.Block = mergeLockedBlocks(h.Lock, other.Lock)
	}
	switch {
	case other.FencedRounds.Height > h.FencedRounds.Height:
		h.FencedRounds = other.FencedRounds
	case other.FencedRounds.Height == h.FencedRounds.Height:
		h.FencedRounds.Round = max(h.FencedRounds.Round, other.FencedRounds.Round)
		h.FencedRounds.LockUnknown = h.FencedRounds.LockUnknown || other.FencedRounds.LockUnknown
	}
	return h
}

// WithoutLock returns the closed slots, which hold for every genesis with the key's chain ID.
func (h ProtectionState) WithoutLock() ProtectionState {
	h.Lock, h.FencedRounds.LockUnknown = Lock{}, false
	return h
}

// GetMarkAbove returns a mark that closes the state's slots and fenced rounds above height, or zero if it has none.
func (h ProtectionState) GetMarkAbove(height int64) chain.Position {
	switch fencedHeight := h.FencedRounds.Height; {
	case fencedHeight > height && fencedHeight+1 >= h.HighWaterMark.Height:
		return chain.Position{Height: fencedHeight + 2}
	case h.HighWaterMark.Height > height:
		return h.HighWaterMark
	}
	return chain.Position{}
}

// SignPayload is a message as the record holds it. Despite the name it may be a proposal.
type SignPayload struct {
	chain.Message
}
