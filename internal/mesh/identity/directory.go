package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// A message is an encoded Identity, which gets the next alias of its link, or is empty, which frees them all. An alias
// has 2 bytes, big-endian. The sender frees the aliases before they would exceed either limit.
const (
	AliasBytes     = 2
	maxLinkAliases = 8192
	maxLinkBytes   = 4 << 20
)

// Verifier is chain.VerifyBatch, except in tests.
type Verifier func([]chain.SignatureCheck) (areAllValid bool, verdicts []bool)

// Directory holds the identities that peers have introduced, and this node's own.
type Directory struct {
	// Own must not be modified. It is replaced when its keys change.
	Own *Identity
	// State is the node's latest.
	State *chain.State
	// VerifyBatch may be called outside the event loop.
	VerifyBatch Verifier

	mesh         *mesh.Mesh
	endorsements []*chain.Endorsement
	byEncoding   map[string]*Identity
	// links is indexed by mesh.Peer.Index.
	links []*link
}

type link struct {
	sent                     map[*Identity]uint16
	received                 []*Identity
	sentBytes, receivedBytes int
}

// NewDirectory registers a directory without own keys.
func NewDirectory(m *mesh.Mesh, state *chain.State, verifyBatch Verifier) *Directory {
	d := &Directory{State: state, VerifyBatch: verifyBatch, mesh: m, byEncoding: map[string]*Identity{}}
	d.SetEndorsements(nil)
	m.Register(mesh.ProtocolIdentities, protocol{d})
	return d
}

// SetState follows the validator sets.
func (d *Directory) SetState(state *chain.State) {
	d.State = state
	if len(d.endorsements) > MaxOutsiderKeys {
		d.SetEndorsements(d.endorsements)
	}
}

// SetEndorsements replaces this node's keys. Own lists up to MaxKeys of them, and MaxOutsiderKeys that are no members.
func (d *Directory) SetEndorsements(endorsements []*chain.Endorsement) {
	d.endorsements = endorsements
	encoded, keyCount, outsiderCount := slices.Clone(d.mesh.Self.ID[:]), 0, 0
	for _, endorsement := range endorsements {
		isMember := IsMember(d.State, endorsement.Validator.Address())
		if !isMember {
			outsiderCount++
		}
		if keyCount < MaxKeys && (isMember || outsiderCount <= MaxOutsiderKeys) {
			encoded = append(encoded, endorsement.Encode()...)
			keyCount++
		}
	}
	if d.Own == nil || d.Own.encoded != string(encoded) {
		d.Own, _ = decodeIdentity(encoded) // It has at most MaxKeys.
		d.Own.IsVerified = true
	}
}

// VerifySignature checks at once that signer has signed signBytes, and holds its keys.
func (d *Directory) VerifySignature(signer *Identity, signBytes []byte, signature chain.Signature) bool {
	if signer.IsVerified {
		return d.mesh.VerifySignature(signer.Node, signBytes, signature)
	}
	first, remaining := signer.ListChecks(d.State, d.mesh.Self.ChainID, signBytes, signature)
	if signer.IsVerified, _ = d.VerifyBatch(first); signer.IsVerified && len(remaining) > 0 {
		signer.IsVerified, _ = d.VerifyBatch(remaining)
	}
	return signer.IsVerified
}

// HasRoom reports whether EncodeAlias would keep the aliases that it has returned so far.
func (d *Directory) HasRoom(to *mesh.Peer, named *Identity) bool {
	link := d.links[to.Index]
	return len(link.sent) < maxLinkAliases && link.sentBytes+len(named.encoded) <= maxLinkBytes
}

// EncodeAlias returns the alias of named for a peer, and introduces it if necessary. The alias is for a message of
// SendUrgent, since the reuse of aliases could overtake one of Send.
func (d *Directory) EncodeAlias(to *mesh.Peer, named *Identity) []byte {
	link := d.links[to.Index]
	alias, isKnown := link.sent[named]
	if !isKnown {
		if !d.HasRoom(to, named) {
			clear(link.sent)
			link.sentBytes = 0
			d.mesh.SendUrgent(to, mesh.ProtocolIdentities, mesh.MaxStatusInterval, nil)
		}
		alias = uint16(len(link.sent))
		link.sent[named] = alias
		link.sentBytes += len(named.encoded)
		d.mesh.SendUrgent(to, mesh.ProtocolIdentities, mesh.MaxStatusInterval, []byte(named.encoded))
	}
	return binary.BigEndian.AppendUint16(nil, alias)
}

// DecodeAlias returns the identity whose alias begins message, and the rest of message.
func (d *Directory) DecodeAlias(from *mesh.Peer, message []byte) (*Identity, []byte, error) {
	received := d.links[from.Index].received
	if len(message) < AliasBytes || int(binary.BigEndian.Uint16(message)) >= len(received) {
		return nil, nil, fmt.Errorf("alias %.2x is not among the %d introduced identities", message, len(received))
	}
	return received[binary.BigEndian.Uint16(message)], message[AliasBytes:], nil
}

// Encode returns an identity for a message that cannot use an alias.
func (i *Identity) Encode() []byte { return []byte(i.encoded) }

// Decode reverses Identity.Encode. It returns the known identity, if a peer has introduced it.
func (d *Directory) Decode(encoded []byte) (*Identity, error) {
	if known := d.byEncoding[string(encoded)]; known != nil {
		return known, nil
	}
	return decodeIdentity(encoded)
}

func (d *Directory) freeAliases(link *link) {
	for _, freed := range link.received {
		if freed.linkCount--; freed.linkCount == 0 {
			delete(d.byEncoding, freed.encoded)
		}
	}
	link.received, link.receivedBytes = nil, 0
}

// protocol implements mesh.Protocol.
type protocol struct{ *Directory }

func (p protocol) AddPeer(peer *mesh.Peer) {
	for len(p.links) <= peer.Index {
		p.links = append(p.links, nil)
	}
	p.links[peer.Index] = &link{sent: map[*Identity]uint16{}}
}

func (p protocol) RemovePeer(peer *mesh.Peer) {
	p.freeAliases(p.links[peer.Index])
	p.links[peer.Index] = nil
}

func (p protocol) HandleMessage(from *mesh.Peer, message []byte) error {
	link := p.links[from.Index]
	if len(message) == 0 {
		p.freeAliases(link)
		return nil
	}
	if link.receivedBytes += len(message); len(link.received) == maxLinkAliases || link.receivedBytes > maxLinkBytes {
		return fmt.Errorf("peer has introduced %d identities of %d bytes, limits are %d and %d", len(link.received)+1,
			link.receivedBytes, maxLinkAliases, maxLinkBytes)
	}
	introduced, err := p.Decode(message)
	if err != nil {
		return err
	}
	introduced.linkCount++
	p.byEncoding[introduced.encoded], link.received = introduced, append(link.received, introduced)
	return nil
}

func (protocol) AppendStatus(buffer []byte, _ *mesh.Peer) []byte { return buffer }
func (protocol) ResumeSending(*mesh.Peer)                        {}

func (protocol) HandleStatus(_ *mesh.Peer, section []byte) error {
	if len(section) != 0 {
		return errors.New("status of identities is not empty")
	}
	return nil
}
