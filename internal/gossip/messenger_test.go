package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func countAdmitted(table budgetTable, now time.Time, template expense, firstSequence, count uint64) (admitted int) {
	for template.sequence = firstSequence; template.sequence < firstSequence+count; template.sequence++ {
		if table.canAfford(now, template) {
			table.charge(now, template)
			admitted++
		}
	}
	return admitted
}

func TestFloodUsesOnlyBudgetOfItsOrigin(t *testing.T) {
	table, now := newBudgetTable(), time.Now()
	keyless := expense{isBroadcast: true, isRecent: true}
	flooder, honest := keyless, keyless
	flooder.validator = chain.Address{1}
	honest.validator = chain.Address{2}
	require.Equal(t, 20, countAdmitted(table, now, keyless, 1, 1000))
	require.Equal(t, 80, countAdmitted(table, now, flooder, 1, 1000))
	require.Equal(t, 5, countAdmitted(table, now, honest, 1001, 5))
	countAdmitted(table, now, honest, 1, 1000) // A peer replays the honest validator's old messages.
	require.Equal(t, 5, countAdmitted(table, now, honest, 1006, 5))
	require.Equal(t, 10, countAdmitted(table, now.Add(time.Second), flooder, 1001, 1000))
}

func TestRefuseRoutedMessageWithFalseOrigin(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T) {
		network := startNetwork(t, 3)
		sender, receiver := network.nodes[0], network.nodes[1]
		for expected, edit := range map[string]func(*gossippb.Routed){
			"invalid signature": func(message *gossippb.Routed) { message.Payload = []byte("edited") },
			"endorsement of node": func(message *gossippb.Routed) {
				message.Endorsement = network.nodes[2].host.GetEndorsement()
			},
		} {
			message := sender.messenger.signPayload(recoveryTopic, chain.Address{}, []byte("original"))
			edit(message)
			err := receiver.messenger.handleMessage(newPeerState(p2p.Peer{}), chain.MustMarshal(message))
			require.ErrorContains(t, err, expected)
		}
		sender.SendRecovery(chain.Address{}, []byte("authentic"))
		network.waitUntil([]int{1}, "only the authentic payload", func(_ int, node testNode) bool {
			return slices.Equal(node.recoveries, []string{"authentic"})
		})
	})
}
