package mempool

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestReplicatedTransactionsAreSavedInAHalt(t *testing.T) {
	options := newOptions(&nonceApplication{})
	options.Path = filepath.Join(t.TempDir(), "mempool")
	crashed := startMempool(t, options)
	waitUntilSaved := func(text string) {
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(options.Path)
			return bytes.Contains(content, []byte(text))
		}, p2ptest.Timeout, 10*time.Millisecond)
	}
	sendBackup(t, crashed, 1, "1 0 0")
	waitUntilSaved("1 0 0")
	submitAll(t, crashed, "2 0 0")
	crashed.markReplicated(toBytes("2 0 0"), &holderConnection{id: p2p.ID{2}})
	waitUntilSaved("2 0 0")
	waitForReap(t, startMempool(t, options), "1 0 0", "2 0 0")
}
