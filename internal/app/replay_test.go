package app

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// executeRandomBlock favors the operations that change the validator set.
func (c *testChain) executeRandomBlock(random *rand.Rand) {
	owner := random.IntN(testValidatorCount + 1)
	switch choice := random.IntN(40); {
	case choice == 0:
		c.addEvidence(owner, c.height-random.Int64N(5))
		c.finalizeBlock()
	case choice < 8:
		keyIndex := 100 + int(c.height)
		c.absent[getAddress(keyIndex)] = random.IntN(2) == 0
		c.rotateKey(owner, owner, keyIndex)
	case choice < 12:
		c.absent[getAddress(owner)] = random.IntN(2) == 0
		c.finalizeBlock()
	case choice < 20:
		existing, _ := c.state.delegations.Get(delegationKey{getAddress(owner), getAddress(owner)})
		c.execute(owner, transaction.KindUndelegate, owner, existing.Stake)
	default:
		c.execute(owner, transaction.Kind(1+random.IntN(int(transaction.KindUnjail))), owner, random.Uint64N(400))
	}
}

// The expected digests are those of the releases 0.2.0 and 0.3.0.
func TestReleasedRulesKeepTheirHashes(t *testing.T) {
	for rules, expected := range map[chain.RulesVersion]string{
		chain.RulesV1: "2de7c2645a582c20db7b294218976138cdd6ac933e5eb689edbc84f1f0826a48",
		chain.RulesV2: "42626774fd3fa52f0877820fcf817aaa19d997146773a91b29219c83fa332216",
		chain.RulesV3: "fa58a3ebcfb3418b449e3c5b9dccf3360f2295cbef31855a480cda1990a960b9",
	} {
		digest := sha256.New()
		for seed := range uint64(30) {
			network, random := startChain(t, vfs.NewMem(), newTestGenesis()), rand.New(rand.NewPCG(seed, 0))
			network.SetRulesVersion(rules)
			for range 100 {
				network.executeRandomBlock(random)
				digest.Write(fmt.Append(nil, network.appHash, network.powers[network.height+2]))
			}
		}
		assert.Equal(t, expected, fmt.Sprintf("%x", digest.Sum(nil)), "rules version %d", rules)
	}
}

func TestRotationCompletesOnlyToAKeyThatSigned(t *testing.T) {
	for seed := range uint64(30) {
		network, random := startChain(t, vfs.NewMem(), newTestGenesis()), rand.New(rand.NewPCG(seed, 1))
		hasSigned := map[Address]bool{}
		for range 100 {
			network.executeRandomBlock(random)
			for _, vote := range network.last.DecidedLastCommit.Votes {
				address := Address(vote.Validator.Address)
				hasSigned[address] = hasSigned[address] || isPresent(&vote)
			}
			for address, record := range network.state.validators.Select(nil) {
				keyAddress := transaction.DeriveAddress(record.ConsensusKey)
				require.True(t, keyAddress == address || hasSigned[keyAddress], "seed %d, height %d", seed, network.height)
			}
			requireInvariants(t, network.state)
			// A restart must find everything that the next block needs in the checkpoint.
			restored, err := decodeState(network.state.encode(), network.appHash)
			require.NoError(t, err)
			network.replaceState(restored)
		}
	}
}
