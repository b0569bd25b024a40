package lease

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestElectionRulesEqualEarlierRelease compares the rules on which all copies must agree. expectedDigest is the result
// of this test on the source of release 0.3.0, whose TaggedHeight stands for IncumbentHeight.
func TestElectionRulesEqualEarlierRelease(t *testing.T) {
	const expectedDigest = "db245aa7ab897635"
	random, digest := rand.New(rand.NewPCG(1, 0)), sha256.New()
	for range 3000 {
		height, epoch := 200+random.Int64N(1000), Epoch(random.Uint64N(4))
		terms := Terms{Absent: Range{height - Length - 1 - random.Int64N(4)*random.Int64N(8), height - 2}}
		terms.IncumbentHeight = random.Int64N(2) * (height - incumbencyLength + random.Int64N(3) - 1)
		var votes []ElectionCommit
		for voteHeight := height - 1; len(votes) < int(height%6); {
			voteHeight -= 1 + random.Int64N(2)*random.Int64N(15)
			votes = append(votes, ElectionCommit{Height: voteHeight, IsNil: random.IntN(2) == 0})
		}
		voteCount, isCandidate := epoch.countVotes(votes, terms.Absent.First-random.Int64N(40), height)
		fmt.Fprintln(digest, isClaimHeight(height), voteCount, isCandidate, epoch.isVotingHeight(height),
			terms.allowsKind(votes, height, false), terms.allowsKind(votes, height, true))
	}
	require.Equal(t, expectedDigest, fmt.Sprintf("%x", digest.Sum(nil)[:8]))
}
