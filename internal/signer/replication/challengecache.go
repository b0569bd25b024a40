package replication

import (
	"bytes"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
)

const maxCachedChallenges = 16

// challengeCache verifies a challenge once for all keys. It is safe for concurrent use, and drops the oldest entry.
type challengeCache struct {
	mutex   sync.Mutex
	entries []cachedChallenge
}

type cachedChallenge struct {
	height  *proof.Height
	encoded []byte
	verify  func() (*proof.Challenge, error)
}

func (c *challengeCache) verifyChallenge(height *proof.Height, encoded []byte) (*proof.Challenge, error) {
	return c.getOrAddEntry(height, encoded).verify()
}

// deleteBelow frees the challenges of a halt that has ended. Each takes up to 1 MB.
func (c *challengeCache) deleteBelow(height int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = slices.DeleteFunc(c.entries, func(entry cachedChallenge) bool { return entry.height.Number() < height })
}

func (c *challengeCache) getOrAddEntry(height *proof.Height, encoded []byte) cachedChallenge {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.height == height && bytes.Equal(entry.encoded, encoded) {
			return entry
		}
	}
	added := cachedChallenge{height, encoded, sync.OnceValues(func() (*proof.Challenge, error) {
		return proof.VerifyChallenge(height, encoded)
	})}
	if len(encoded) <= proof.MaxChallengeBytes {
		c.entries = append(c.entries[max(0, len(c.entries)-maxCachedChallenges+1):], added)
	}
	return added
}
