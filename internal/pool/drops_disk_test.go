package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDropIsReportedAfterAPowerLossUntilItIsAcceptedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, application := openPlainNode(t)
		restartAfterWrites := func() {
			time.Sleep(time.Second)
			node = node.restartAfterPowerLoss()
		}
		node.acceptAll("refused", "kept")
		application.refusedPrefix.Store("refused")
		node.commitBlock()
		node.runWork()
		expected := node.GetStatus(hashText("refused"))
		require.NotNil(t, expected.Drop)
		node.acceptAll("later") // Its write removes the dropped transaction from the log.
		for range 2 {
			restartAfterWrites()
			require.Equal(t, expected, node.GetStatus(hashText("refused")))
		}
		application.refusedPrefix.Store("none")
		node.acceptAll("refused")
		restartAfterWrites()
		require.Equal(t, Status{Transaction: []byte("refused")}, node.GetStatus(hashText("refused")))
	})
}

func TestOldestDropLeavesTheDiskToo(t *testing.T) {
	node, _ := openPlainNode(t)
	node.ledger.recentDrops.Resize(1)
	node.ledger.mutex.Lock()
	for _, text := range []string{"old", "new", "new"} {
		node.ledger.saveDrop(hashText(text), Drop{Reason: DropExpired})
	}
	node.ledger.mutex.Unlock()
	node.HandOver(t.Context())
	node = node.restartAfterPowerLoss()
	require.Nil(t, node.GetStatus(hashText("old")).Drop)
	node.requireDropped("new", DropExpired)
}
