// Package chaintest builds deterministic validator sets and votes for tests.
package chaintest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// ChainID is the ID of every chain that NewChain returns.
const ChainID = "test-chain"

// Chain is a genesis whose private keys are known.
type Chain struct {
	Genesis *chain.Genesis
	State   *chain.State
	Keys    map[chain.PublicKey]ed25519.PrivateKey
}

// NewKey derives a key pair from name.
func NewKey(name string) (chain.PublicKey, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte(name))
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return chain.PublicKey(privateKey[ed25519.SeedSize:]), privateKey
}

// NewBlockID derives a complete block ID from name.
func NewBlockID(name string) chain.BlockID {
	return chain.BlockID{
		Hash: sha256.Sum256([]byte(name)), PartsHash: sha256.Sum256([]byte("parts " + name)), PartCount: 1,
		Time: 1_800_000_000e9,
	}
}

// NewChain returns a chain with one validator per entry of powers. It panics on invalid powers.
func NewChain(powers ...int64) *Chain { return NewChainWithRules(chain.NewestRules, powers...) }

// NewChainWithRules is NewChain for a genesis with rules.
func NewChainWithRules(rules chain.RulesVersion, powers ...int64) *Chain {
	testChain := &Chain{
		Genesis: chain.NewGenesis(ChainID, time.Unix(1_700_000_000, 0).UTC()),
		Keys:    map[chain.PublicKey]ed25519.PrivateKey{},
	}
	for index, power := range powers {
		name := fmt.Sprintf("validator-%d", index+1)
		publicKey, privateKey := NewKey(name)
		testChain.Keys[publicKey] = privateKey
		testChain.Genesis.Validators = append(testChain.Genesis.Validators, chain.GenesisValidator{
			Name: name, PublicKey: publicKey, Power: power,
		})
	}
	testChain.Genesis.RulesVersion = rules
	var err error
	if testChain.State, err = testChain.Genesis.NewState(); err != nil {
		panic(err)
	}
	return testChain
}

// Sign signs message as validator index of set.
func (c *Chain) Sign(set *chain.ValidatorSet, index int, message chain.Message) chain.SignedMessage {
	signature := ed25519.Sign(c.Keys[set.At(index).PublicKey], message.SignBytes(c.Genesis.ChainID))
	return chain.SignedMessage{Message: message, Signature: chain.Signature(signature)}
}

// SignGroup signs message as each validator of indexes, or as all of set if there are none.
func (c *Chain) SignGroup(set *chain.ValidatorSet, message chain.Message, indexes ...int) *chain.VoteGroup {
	if len(indexes) == 0 {
		for index := range set.Len() {
			indexes = append(indexes, index)
		}
	}
	group := &chain.VoteGroup{Message: message}
	for _, index := range indexes {
		group.Add(index, c.Sign(set, index, message).Signature)
	}
	return group
}
