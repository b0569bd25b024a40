package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestOverloadRetainsSilentValidatorOnlyWhileQuorumIsSlow(t *testing.T) {
	everyone, quorum := chain.Bitmap{0b1111}, chain.Bitmap{0b0111}
	for quorumAge, expected := range map[time.Duration]chain.Bitmap{time.Second: quorum, 5 * time.Second: everyone} {
		c := newCluster(t, 1, 4)
		node, validators := c.addNode(), c.state.Validators
		node.overloadDelay = 8 * time.Second
		node.Reachability.ObserveSigners(validators, everyone, c.Now()-15*time.Second)
		node.Reachability.ObserveSigners(validators, quorum, c.Now()-quorumAge)
		require.Equal(t, expected, node.ListReachable())
		require.Equal(t, expected, node.Reachability.SelectSeen(validators, everyone))
	}
}
