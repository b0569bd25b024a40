package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/stream"
)

// testHolder is the BackupPool of a node, in a test with one origin.
type testHolder struct {
	node    *testNode
	backups *Backups
	// storedKeys and hasOtherSite are on the disk.
	storedKeys                   []stream.Key
	hasOtherSite, isOriginStaked bool
	lastKeys                     [maxStripeCount]stream.Key
	lastKey, confirmedKey        stream.Key
	isDiskHung, isRefusing       bool
}

func (h *testHolder) StoreBackup(request BackupRequest, finish func(stream.Key, bool)) {
	if h.isDiskHung {
		return
	}
	h.isOriginStaked = request.IsStaked
	lastKey := &h.lastKeys[request.Stripe]
	isRefused := h.isRefusing || request.PreviousKey > *lastKey
	for _, record := range request.Records {
		if !isRefused && record.Key > *lastKey {
			h.storedKeys, *lastKey = append(h.storedKeys, record.Key), record.Key
		}
	}
	storedKey := *lastKey
	h.node.Mesh.StartJob(func() {}, func() { finish(storedKey, isRefused) })
}

func (h *testHolder) getStoredKey() stream.Key { return slices.Max(append(h.storedKeys, 0)) }

func (h *testHolder) ConfirmBackups(lastKey stream.Key) { h.confirmedKey = lastKey }
func (h *testHolder) SaveOtherSite(isKnown bool)        { h.hasOtherSite = isKnown }
func (h *testHolder) IsOrdered() bool                   { return !h.node.chain.options.hasNonces }
func (h *testHolder) WasOtherSiteSaved() bool           { return h.hasOtherSite }

func (n *testNode) addRecords(count, byteCount int) {
	n.Call(func() {
		for range count {
			n.lastKey++
			n.backups.AddRecord(stream.Record{Key: n.lastKey, Transaction: make([]byte, byteCount)})
		}
	})
}

// waitForBackup returns the node that has exactly the records from firstKey on.
func (n *testNode) waitForBackup(timeout time.Duration, firstKey stream.Key) *testNode {
	n.chain.t.Helper()
	n.chain.waitUntil(timeout, "a confirmation", func() bool { return n.confirmedKey == n.lastKey })
	index := slices.IndexFunc(n.chain.nodes, func(node *testNode) bool { return node.getStoredKey() == n.lastKey })
	require.GreaterOrEqual(n.chain.t, index, 0, "no disk has key %d", n.lastKey)
	require.Len(n.chain.t, n.chain.nodes[index].storedKeys, int(n.lastKey-firstKey)+1)
	return n.chain.nodes[index]
}

func TestEachHolderIsInAnotherSiteAndHasEveryPredecessor(t *testing.T) {
	for name, failHolder := range map[string]func(*testNode){
		"crash":     func(holder *testNode) { holder.Kill() },
		"hung disk": func(holder *testNode) { holder.isDiskHung = true },
		"refusal":   func(holder *testNode) { holder.isRefusing = true },
	} {
		for _, isGuarded := range []bool{false, true} {
			c := startChain(t, chainOptions{powers: listEqualPowers(6), hasBackups: true})
			origin := c.nodes[2]
			if isGuarded {
				origin = c.addGuardedNode(c.nodes[2])
			}
			origin.addRecords(2000, 1000)
			first := origin.waitForBackup(time.Second, 1)
			require.Equal(t, !isGuarded, first.isOriginStaked, "a relay lends its power to nobody")
			origin.Call(func() { origin.backups.RemoveRecord(1) })
			failHolder(first)
			origin.addRecords(1, 1000)
			second := origin.waitForBackup(2*time.Second, 2)
			require.True(t, first != second && first.Index%2 == 1 && second.Index%2 == 1, "%s, isGuarded=%v", name, isGuarded)
		}
	}
}

func TestLateBackupRefusesEveryPrice(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), hasBackups: true})
	for _, node := range c.nodes {
		node.isDiskHung = true
	}
	c.nodes[1].addRecords(1, 100)
	c.Run(maxBackupDelay + submitPeriod)
	require.ErrorIs(t, c.nodes[1].submitNew(testTransactionBytes, 1<<40).refusal, ErrBacklogFull)
	c.nodes[0].isDiskHung, c.nodes[2].isDiskHung = false, false
	c.nodes[1].waitForBackup(5*time.Second, 1)
	require.NoError(t, c.nodes[1].submitNew(testTransactionBytes, 1).refusal)
}

func TestLostHolderIsReplacedWithoutANewRecord(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		c := startChain(t, chainOptions{powers: listEqualPowers(4), hasBackups: true})
		origin := c.nodes[0]
		if isGuarded {
			origin = c.addGuardedNode(origin)
		}
		origin.addRecords(3, 100)
		lost := origin.waitForBackup(time.Second, 1)
		lost.storedKeys = nil
		lost.Kill()
		c.Run(2 * time.Second)
		origin.waitForBackup(0, 1)
	}
}

// The origin has dialed through a proxy on its own host, so only its peers measure the distance.
func TestOriginBehindAProxyIsNotItsOwnHolder(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), siteCount: 1, hasBackups: true})
	origin := c.nodes[3]
	for _, node := range c.nodes[:3] {
		node.Mesh.FindPeer(origin.ID).RoundTrip = 20 * time.Millisecond
	}
	c.Run(2 * time.Second)
	origin.addRecords(1, 100)
	require.NotSame(t, origin, origin.waitForBackup(time.Second, 1))
	c.requireAcceptance(600*time.Millisecond, origin.submitNew(testTransactionBytes, 1))
}

func TestIsolatedSiteConfirmsNoBackupAfterARestartOfAllItsNodes(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6), hasBackups: true})
	c.isHalted = true
	for index, node := range c.nodes {
		if node.Kill(); index%2 == 0 {
			node.Restart()
		}
	}
	c.Connect(c.Nodes[0], c.Nodes[2], time.Millisecond)
	c.Connect(c.Nodes[2], c.Nodes[4], time.Millisecond)
	origin := c.nodes[2]
	origin.addRecords(1, 100)
	c.Run(dropTimeout)
	requireCutOff(t, origin)
	require.Zero(t, origin.confirmedKey)
	c.isHalted = false
	origin.waitForBackup((forgetCommitCount+2)*time.Second, 1)
	require.False(t, origin.hasOtherSite)
}

func TestRestartedSentryIsNoHolder(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), hasBackups: true})
	sentry := c.nodes[2]
	guarded := c.addGuardedNode(sentry)
	sentry.Restart()
	for _, node := range []*testNode{c.nodes[1], c.nodes[3], guarded} {
		c.Connect(sentry.Node, node.Node, c.getRoundTrip(sentry.Node, node.Node))
	}
	guarded.addRecords(1, 100)
	for range 20 { // Blocks arrive faster than the new connections prove their length.
		c.commit.Height++
		for _, node := range c.nodes {
			node.Call(func() { node.HandleCommit(c.commit) })
		}
		c.Run(100 * time.Millisecond)
	}
	require.Equal(t, 1, guarded.waitForBackup(3*time.Second, 1).Index%2)
}

func TestSingleValidatorUsesAFollowerThatAnswers(t *testing.T) {
	c := startChain(t, chainOptions{powers: []int64{10, 0}, hasBackups: true})
	validator, follower := c.nodes[0], c.nodes[1]
	validator.addRecords(1, 100)
	require.Same(t, follower, validator.waitForBackup(time.Second, 1))
	follower.isDiskHung = true
	validator.addRecords(1, 100)
	c.waitUntil(2*time.Second, "a confirmation", func() bool { return validator.confirmedKey == 2 })
}

// The follower and the validator are the only nodes of their site.
func TestOnlyACurrentPeerWithPowerIsAnotherSite(t *testing.T) {
	for _, power := range []int64{0, 1} {
		c := startChain(t, chainOptions{powers: []int64{10, power, 10}, hasBackups: true})
		c.nodes[1].isBehind = true
		c.Run((maxCatchUpLag + forgetCommitCount + 3) * time.Second)
		c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes[2:], 50, time.Second)...)
		c.nodes[2].addRecords(1, 100)
		require.Same(t, c.nodes[0], c.nodes[2].waitForBackup(time.Second, 1))
	}
}

func TestMalformedBackupMessageIsAnError(t *testing.T) {
	node := startChain(t, chainOptions{powers: listEqualPowers(2), hasBackups: true}).nodes[0]
	header, record := encodeMessage(backupHeader{}, nil), appendBackupRecord(nil, stream.Record{Transaction: []byte{1}})
	for _, message := range [][]byte{
		header[:1], slices.Concat(header, record[:3]), slices.Concat(header, slices.Repeat(record, maxBackupRecordCount+1)),
		encodeMessage(backupHeader{Kind: kindRelayedReply + 1}, nil),
		encodeMessage(backupHeader{Stripe: maxStripeCount}, nil),
	} {
		require.Error(t, node.backups.HandleMessage(node.Mesh.GetPeers()[0], message))
	}
}

func TestUnorderedBurstIsStripedOverDistantHolders(t *testing.T) {
	const recordCount = 500
	c := startChain(t, chainOptions{
		powers: listEqualPowers(6), roundTrip: 200 * time.Millisecond, hasBackups: true, hasNonces: true,
	})
	origin := c.nodes[0]
	origin.addRecords(1, 1000)
	c.Run(time.Second)
	origin.addRecords(recordCount-1, 1000)
	c.nodes[1].isDiskHung = true
	c.Run(500 * time.Millisecond)
	require.Less(t, origin.confirmedKey, origin.lastKey, "one stripe has no holder")
	c.nodes[1].isDiskHung = false
	c.nodes[3].isRefusing, c.nodes[5].isRefusing = true, true
	c.waitUntil(5*time.Second, "a confirmation", func() bool { return origin.confirmedKey == origin.lastKey })
	var storedKeys []stream.Key
	for _, holder := range []*testNode{c.nodes[1], c.nodes[3], c.nodes[5]} {
		require.NotEmpty(t, holder.storedKeys)
		storedKeys = append(storedKeys, holder.storedKeys...)
	}
	slices.Sort(storedKeys)
	require.Len(t, slices.Compact(storedKeys), recordCount)
}

func TestUnorderedAnswerAwaitsTheLanesOnlyWithABacklog(t *testing.T) {
	for _, test := range []struct {
		hasNonces, isAccepted bool
		byteCount             int
	}{{true, true, 200}, {false, false, 200}, {true, false, minBulkBytes}} {
		c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5, hasBackups: true, hasNonces: test.hasNonces})
		for _, node := range c.nodes {
			node.isCensoring = true
		}
		origin := c.nodes[4]
		submitted := origin.submitNew(test.byteCount, 1)
		origin.addRecords(1, test.byteCount)
		origin.waitForBackup(backupPeriod, 1)
		require.Equal(t, test.isAccepted, submitted.acceptedAt != 0, "%+v", test)
	}
}
