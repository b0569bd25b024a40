package chain

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// VoteGroup holds votes with identical sign bytes. A commit or a polka is one group. A group that
// has been passed to another component is immutable: Clone it before calling Add.
type VoteGroup struct {
	Message
	// Signers indexes the validator set of the message's height.
	Signers Bitmap
	// Signatures has one entry per signer, in ascending index.
	Signatures []Signature
}

// Certificate is a set of votes with different messages, such as the precommits and skips that
// ended a round.
type Certificate []*VoteGroup

// NewVoteGroup returns the group that holds only the vote of validator index.
func NewVoteGroup(index int, vote SignedMessage) *VoteGroup {
	group := &VoteGroup{Message: vote.Message}
	group.Add(index, vote.Signature)
	return group
}

// Len returns the number of votes.
func (g *VoteGroup) Len() int { return len(g.Signatures) }

// Add inserts the vote of validator index, and reports whether it was absent.
func (g *VoteGroup) Add(index int, signature Signature) bool {
	if g.Signers.Has(index) {
		return false
	}
	g.Signers.Set(index)
	g.Signatures = slices.Insert(g.Signatures, g.Signers.CountBelow(index), signature)
	return true
}

// Get returns the vote of validator index.
func (g *VoteGroup) Get(index int) (SignedMessage, bool) {
	if !g.Signers.Has(index) {
		return SignedMessage{}, false
	}
	return SignedMessage{Message: g.Message, Signature: g.Signatures[g.Signers.CountBelow(index)]}, true
}

// All yields each validator index with its signature, in ascending order.
func (g *VoteGroup) All() iter.Seq2[int, Signature] {
	return func(yield func(int, Signature) bool) {
		offset := 0
		for index := range g.Signers.All() {
			if !yield(index, g.Signatures[offset]) {
				return
			}
			offset++
		}
	}
}

// Select returns a new group with the votes whose validators are in signers.
func (g *VoteGroup) Select(signers Bitmap) *VoteGroup {
	selected := &VoteGroup{Message: g.Message, Signatures: make([]Signature, 0, min(g.Len(), signers.Count()))}
	for index, signature := range g.All() {
		if signers.Has(index) {
			selected.Signers.Set(index)
			selected.Signatures = append(selected.Signatures, signature)
		}
	}
	return selected
}

// Clone returns a deep copy.
func (g *VoteGroup) Clone() *VoteGroup {
	return &VoteGroup{Message: g.Message, Signers: g.Signers.Clone(), Signatures: slices.Clone(g.Signatures)}
}

// ToProto converts the group to its wire form. A nil group gives nil.
func (g *VoteGroup) ToProto() *chainpb.VoteGroup {
	if g == nil {
		return nil
	}
	signatures := make([]byte, 0, len(Signature{})*g.Len())
	for index := range g.Signatures {
		signatures = append(signatures, g.Signatures[index][:]...)
	}
	return &chainpb.VoteGroup{Message: g.Message.ToProto(), Signers: g.Signers, Signatures: signatures}
}

// VoteGroupFromProto checks the structure of a wire group and copies it. It verifies no signature.
// An absent group is an error; see OptionalVoteGroupFromProto.
func VoteGroupFromProto(wire *chainpb.VoteGroup) (*VoteGroup, error) {
	message, err := MessageFromProto(wire.GetMessage())
	if err != nil {
		return nil, err
	}
	if message.Step == StepProposal {
		return nil, errors.New("vote group holds a proposal")
	}
	signers := Bitmap(wire.GetSigners())
	if len(signers) > MaxValidators/8 {
		return nil, fmt.Errorf("signer bitmap has %d bytes, limit is %d", len(signers), MaxValidators/8)
	}
	count := signers.Count()
	if len(wire.GetSignatures()) != count*len(Signature{}) {
		return nil, fmt.Errorf("vote group has %d signers and %d signature bytes", count, len(wire.GetSignatures()))
	}
	group := &VoteGroup{Message: message, Signers: signers.Clone(), Signatures: make([]Signature, count)}
	for index := range group.Signatures {
		group.Signatures[index] = Signature(wire.GetSignatures()[index*len(Signature{}):])
	}
	return group, nil
}

// OptionalVoteGroupFromProto is VoteGroupFromProto, except that nil gives nil.
func OptionalVoteGroupFromProto(wire *chainpb.VoteGroup) (*VoteGroup, error) {
	if wire == nil {
		return nil, nil //nolint:nilnil // An absent group is a valid value.
	}
	return VoteGroupFromProto(wire)
}

// ToProto converts the certificate to its wire form. An empty certificate gives nil.
func (c Certificate) ToProto() *chainpb.Certificate {
	if len(c) == 0 {
		return nil
	}
	wire := &chainpb.Certificate{Groups: make([]*chainpb.VoteGroup, len(c))}
	for index, group := range c {
		wire.Groups[index] = group.ToProto()
	}
	return wire
}

// CertificateFromProto checks the structure of each group. Nil gives an empty certificate.
func CertificateFromProto(wire *chainpb.Certificate) (Certificate, error) {
	var certificate Certificate
	for index, wireGroup := range wire.GetGroups() {
		group, err := VoteGroupFromProto(wireGroup)
		if err != nil {
			return nil, fmt.Errorf("certificate group %d: %w", index, err)
		}
		certificate = append(certificate, group)
	}
	return certificate, nil
}
