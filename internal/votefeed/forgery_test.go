package votefeed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

// measureForgedMessage returns the CPU time for one message with groupCount groups of 200 forged votes.
func measureForgedMessage(t *testing.T, groupCount int) time.Duration {
	c, sender, receiver := newPair(t, 200)
	forged := c.signVotes(newVote(1, 0, chain.StepPrevote, testBlockID), listIndexes(200)...)
	forged.Round = 1000
	message := chain.MustMarshal(chain.Certificate(slices.Repeat([]*chain.VoteGroup{forged}, groupCount)).ToProto())
	startTime := platform.ReadCPUTime()
	sender.Call(func() {
		sender.Mesh.SendUrgent(sender.Mesh.FindPeer(receiver.ID), mesh.ProtocolVotes, 0, []byte{votefeed.KindOwn}, message)
	})
	require.True(t, c.RunUntil(time.Second, func() bool { return len(c.Closures) > 0 }))
	return platform.ReadCPUTime() - startTime
}

func TestVerificationEndsAtFirstForgedGroups(t *testing.T) {
	small, large := measureForgedMessage(t, 2), measureForgedMessage(t, 150)
	t.Logf("2 groups take %v, and 150 take %v", small, large)
	require.Less(t, large, 20*small)
}
