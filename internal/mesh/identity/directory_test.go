package identity_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

type testNode struct {
	*meshtest.Node
	*identity.Directory
	checkCount int
}

func addNode(network *meshtest.Network, state *chain.State, keys ...chain.PublicKey) *testNode {
	n := &testNode{}
	n.Node = network.AddNode(meshtest.NodeOptions{}, func(m *mesh.Mesh) {
		n.Directory = identitytest.NewDirectory(m, state, keys, &n.checkCount)
	})
	return n
}

func TestAliasesAreReusedWithinLimitsOfLink(t *testing.T) {
	network, state := meshtest.NewNetwork(1), chaintest.NewChain(1).State
	sender, receiver := addNode(network, state), addNode(network, state)
	network.Connect(sender.Node, receiver.Node, time.Millisecond)
	var alias []byte
	var named *identity.Identity
	for index := range 9000 {
		named, _ = sender.Decode(fmt.Appendf(nil, "%032d", index))
		sender.Call(func() { alias = sender.EncodeAlias(sender.Mesh.GetPeers()[0], named) })
	}
	if network.Run(time.Second); len(network.Closures) > 0 {
		t.Fatalf("closures are %v, expected none", network.Closures)
	}
	from := receiver.Mesh.GetPeers()[0]
	if decoded, _, err := receiver.DecodeAlias(from, alias); err != nil || decoded.Node != named.Node {
		t.Errorf("alias %x gives %v and %v, expected node %v", alias, decoded, err, named.Node)
	}
	if _, _, err := receiver.DecodeAlias(from, []byte{0x10, 0}); err == nil {
		t.Error("a freed alias gives no error")
	}
}

func TestVerifyManyKeysOnceAndBoundThoseWithoutStake(t *testing.T) {
	network, state := meshtest.NewNetwork(2), chaintest.NewChain(1).State
	var keys []chain.PublicKey
	for index := range 100 {
		keys = append(keys, chain.PublicKey{2, byte(index)})
	}
	signer, verifier := addNode(network, state, append(keys, state.Validators.At(0).PublicKey)...), addNode(network, state)
	decoded, err := verifier.Decode(signer.Own.Encode())
	if _, isMember := decoded.FindMember(state); err != nil || !isMember || !decoded.IsAffordable(state) {
		t.Fatalf("identity is %v with error %v, expected an affordable one with the validator", decoded, err)
	}
	for range 2 {
		if !verifier.VerifySignature(decoded, []byte("text"), signer.Mesh.Sign([]byte("text"))) {
			t.Fatal("a valid signature is refused")
		}
	}
	// The message, the credential's signature of the node, and one for each key.
	if expected := 2 + identity.MaxOutsiderKeys + 1; verifier.checkCount != expected {
		t.Errorf("batches had %d signatures, expected %d", verifier.checkCount, expected)
	}
	encoded := signer.Own.Encode()
	for _, key := range keys {
		encoded = append(encoded, identitytest.Endorse(signer.Mesh, key).Encode()...)
	}
	if padded, _ := verifier.Decode(encoded); padded.IsAffordable(state) {
		t.Errorf("an identity with %d keys and one validator is affordable", len(padded.Validators))
	}
}

func TestMembershipIsComputedOnceForEachValidatorSet(t *testing.T) {
	network, state := meshtest.NewNetwork(3), chaintest.NewChain(1, 1).State
	member := state.Validators.At(1)
	named := addNode(network, state, chain.PublicKey{2}, member.PublicKey).Own
	if found, _ := named.FindMember(state); found != member.Address {
		t.Fatalf("member is %v, expected %v", found, member.Address)
	}
	// Only a second search of the keys would find this one.
	named.Validators[0] = state.Validators.At(0).Address
	if found, _ := named.FindMember(state); found != member.Address {
		t.Errorf("member is %v, expected the cached %v", found, member.Address)
	}
	other, _ := chain.NewValidatorSet([]chain.Validator{state.Validators.At(0)})
	if found, _ := named.FindMember(&chain.State{Validators: other, NextValidators: other}); found != named.Validators[0] {
		t.Errorf("member of another set is %v, expected %v", found, named.Validators[0])
	}
}
