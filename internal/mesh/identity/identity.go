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
	linkCount  int
	membership membership
}

// membership relates an identity to two validator sets. It is cached, since an item of 70 bytes can name MaxKeys keys.
type membership struct {
	current, next *chain.ValidatorSet
	// firstIndex is that of the first of Validators that IsMember, or zero. count is that of the distinct ones.
	firstIndex, count int
}

func (i *Identity) getMembership(state *chain.State) membership {
	if i.membership.current != state.Validators || i.membership.next != state.NextValidators {
		i.membership = membership{current: state.Validators, next: state.NextValidators}
		members := map[chain.Address]bool{}
		for index, validator := range slices.Backward(i.Validators) {
			if IsMember(state, validator) {
				members[validator], i.membership.firstIndex = true, index
			}
		}
		i.membership.count = len(members)
	}
	return i.membership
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

// ListChecks returns what must be valid for the node to have signed signBytes for its Validators. Verify remaining only
// if first is valid: that has the endorsement of FindMember, whose stake pays for the others.
func (i *Identity) ListChecks(
	state *chain.State, chainID string, signBytes []byte, signature chain.Signature,
) (first, remaining []chain.SignatureCheck) {
	first = []chain.SignatureCheck{{Key: chain.PublicKey(i.Node), SignBytes: signBytes, Signature: signature}}
	if i.IsVerified || len(i.Validators) == 0 {
		return first, nil
	}
	endorsements, firstIndex := i.listEndorsements(), i.getMembership(state).firstIndex
	previous := endorsements[firstIndex]
	first = append(first, previous.ListChecks(chainID, chain.PublicKey(i.Node))...)
	for _, endorsement := range slices.Delete(endorsements, firstIndex, firstIndex+1) {
		pair := endorsement.ListChecks(chainID, chain.PublicKey(i.Node))
		// The keys of one signer credential share its signature of the node.
		if previous.Credential == endorsement.Credential && previous.NodeSignature == endorsement.NodeSignature {
			pair = pair[:1]
		}
		remaining, previous = append(remaining, pair...), endorsement
	}
	return first, remaining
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
	if found := i.getMembership(state); found.count > 0 {
		return i.Validators[found.firstIndex], true
	}
	return member, false
}

// IsAffordable is false if mostly keys without stake would have to be verified, of which anyone can create any number.
func (i *Identity) IsAffordable(state *chain.State) bool {
	return i.IsVerified || len(i.Validators) <= 2*(MaxOutsiderKeys+i.getMembership(state).count)
}
