// Package identity tells peers which validator keys a distant node holds. A node's endorsements cross each link once,
// and messages then name the node by an alias of that link.
package identity

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// MaxKeys bounds the keys of one node.
	MaxKeys = 1024
	// MaxOutsiderKeys bounds the keys outside the validator sets that a node lists for itself.
	MaxOutsiderKeys  = 32
	endorsementBytes = 192
)

// Identity is a node with the keys that have endorsed it.
type Identity struct {
	Node mesh.NodeID
	// Validators are proved only once IsVerified is set. They must not be modified.
	Validators []chain.Address
	IsVerified bool

	// encoded is Node followed by the endorsements.
	encoded string
	// linkCount is the number of aliases under which peers have introduced this identity.
	linkCount int
}

func decodeIdentity(encoded []byte) (*Identity, error) {
	size := len(encoded) - len(mesh.NodeID{})
	if size < 0 || size%endorsementBytes != 0 || size > MaxKeys*endorsementBytes {
		return nil, fmt.Errorf("identity has %d bytes of endorsements, expected %d for each of at most %d keys", size,
			endorsementBytes, MaxKeys)
	}
	decoded := &Identity{Node: mesh.NodeID(encoded), encoded: string(encoded)}
	for _, endorsement := range decoded.listEndorsements() {
		decoded.Validators = append(decoded.Validators, endorsement.Validator.Address())
	}
	return decoded, nil
}

func (i *Identity) listEndorsements() (endorsements []*chain.Endorsement) {
	for encoded := range slices.Chunk([]byte(i.encoded[len(i.Node):]), endorsementBytes) {
		endorsement, _ := chain.DecodeEndorsement(encoded) // It fails only for another size.
		endorsements = append(endorsements, endorsement)
	}
	return endorsements
}

// ListChecks returns what must be valid for the node to have signed signBytes for its Validators.
func (i *Identity) ListChecks(chainID string, signBytes []byte, signature chain.Signature) []chain.SignatureCheck {
	checks := []chain.SignatureCheck{{Key: chain.PublicKey(i.Node), SignBytes: signBytes, Signature: signature}}
	if i.IsVerified {
		return checks
	}
	var previous *chain.Endorsement
	for _, endorsement := range i.listEndorsements() {
		pair := endorsement.ListChecks(chainID, chain.PublicKey(i.Node))
		// The keys of one signer credential share its signature of the node.
		if previous != nil && previous.Credential == endorsement.Credential &&
			previous.NodeSignature == endorsement.NodeSignature {
			pair = pair[:1]
		}
		checks, previous = append(checks, pair...), endorsement
	}
	return checks
}

// HashValidators returns what the node's signatures must cover. Otherwise other validators could endorse the node, and
// pass its messages off as theirs.
func (i *Identity) HashValidators() []byte {
	digest := sha256.New()
	for _, validator := range i.Validators {
		digest.Write(validator[:])
	}
	return digest.Sum(nil)
}

// IsMember reports whether validator is in the current or the next set of state.
func IsMember(state *chain.State, validator chain.Address) bool {
	_, isCurrent := state.Validators.IndexOf(validator)
	_, isNext := state.NextValidators.IndexOf(validator)
	return isCurrent || isNext
}

// FindMember returns the first of Validators that IsMember. Limits are charged to that one.
func (i *Identity) FindMember(state *chain.State) (member chain.Address, isFound bool) {
	index := slices.IndexFunc(i.Validators, func(validator chain.Address) bool { return IsMember(state, validator) })
	if index < 0 {
		return member, false
	}
	return i.Validators[index], true
}

// IsAffordable is false if mostly keys without stake would have to be verified, of which anyone can create any number.
func (i *Identity) IsAffordable(state *chain.State) bool {
	if i.IsVerified {
		return true
	}
	members := map[chain.Address]bool{}
	for _, validator := range i.Validators {
		if IsMember(state, validator) {
			members[validator] = true
		}
	}
	return len(i.Validators) <= 2*(MaxOutsiderKeys+len(members))
}
