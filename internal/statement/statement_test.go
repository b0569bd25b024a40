package statement

import (
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

func TestStatementsKeepGateOpenAtBareQuorum(t *testing.T) {
	c := newMesh(t, 1, 45, 6)
	c.Run(2 * time.Second)
	for _, n := range c.nodes[31:] {
		n.SetSilent(true)
	}
	voters := c.nodes[:31]
	setDemand(voters...)
	c.waitForStatements(3*time.Second, voters, voters)
	c.Run(3 * time.Second)
	if c.RunUntil(8*time.Second, func() bool { return c.findOldestAge(voters, voters) >= gateBound }) {
		t.Errorf("a statement has reached age %v, expected under %v", c.findOldestAge(voters, voters), gateBound)
	}
	if count := voters[0].ListReachable().Count(); count != len(voters) || len(c.Closures) > 0 {
		t.Errorf("%d validators are reachable, expected %d; closures are %v", count, len(voters), c.Closures)
	}
}

func TestLoadIsIndependentOfAskers(t *testing.T) {
	const validatorCount = 20
	c := newCluster(t, 2, validatorCount)
	for index := range validatorCount {
		c.addNode(index)
	}
	for range 2 * validatorCount {
		c.addNode()
	}
	c.ConnectRandomly(4, identitytest.GetRoundTrip)
	c.Run(2 * time.Second)
	if _, checks := c.measureLoad(time.Second, c.nodes); checks != 0 {
		t.Errorf("a node verifies %d signatures a second without demand, expected none", checks)
	}
	setDemand(c.nodes...)
	c.waitForStatements(5*time.Second, c.nodes, c.nodes[:validatorCount])
	if _, checks := c.measureLoad(8*time.Second, c.nodes); checks > validatorCount*5/4 {
		t.Errorf("a node verifies %d signatures a second while %d ask, expected at most %d", checks, len(c.nodes),
			validatorCount*5/4)
	}
}

func TestBeaconsJoinOtherPackets(t *testing.T) {
	c := newMesh(t, 16, 30, 12)
	n := c.nodes[0]
	// It drops the waves and statements, so only beacons can add packets.
	n.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
		return protocol != mesh.ProtocolStatements || header[0] != kindBeacon
	}
	countPackets := func() int {
		n.SentPackets = 0
		c.Run(4 * time.Second)
		return n.SentPackets
	}
	n.Call(func() { n.Mesh.SetStatusInterval(300 * time.Millisecond) })
	countPackets()
	idleCount := countPackets()
	if setDemand(n); countPackets() > idleCount*11/10 {
		t.Errorf("a node in demand sends %d packets, expected about the %d of its statuses", n.SentPackets, idleCount)
	}
}

func TestListHasEqualRootsOnce(t *testing.T) {
	c := newMesh(t, 17, 20, 4)
	setDemand(c.nodes...)
	c.waitForStatements(5*time.Second, c.nodes, c.nodes)
	c.Run(5 * time.Second)
	n := c.nodes[0]
	listed := n.listRepairedWaves()[1]
	n.Call(func() {
		to := n.Mesh.GetPeers()[0]
		n.sendStatements(to, KindForwardedStatements, listed.statements) // It introduces the signers.
		before := to.GetUnacknowledgedBytes()
		n.sendStatements(to, KindForwardedStatements, listed.statements)
		if size := (to.GetUnacknowledgedBytes() - before) / len(listed.statements); size >= signatureBytes+len(listed.root) {
			t.Errorf("a statement takes %d bytes, expected less than a signature and a root", size)
		}
	})
}

func TestFollowerAloneGetsStatementsOverLineOfLinks(t *testing.T) {
	c := newCluster(t, 3, 4)
	for _, indexes := range [][]int{nil, {0}, nil, nil, {1, 2}, nil, {3}} {
		if n := c.addNode(indexes...); n.Index > 0 {
			c.Connect(c.nodes[n.Index-1].Node, n.Node, 20*time.Millisecond)
		}
	}
	c.Run(8 * time.Second)
	askedAt := c.Now()
	setDemand(c.nodes[0])
	c.waitForStatements(time.Second, c.nodes[:1], c.nodes)
	statement := c.nodes[0].latest[c.getAddress(2)]
	expected := core.Statement{
		Validator: c.getAddress(2), Height: 7, PrecommitBound: 8, CanVote: true, SignedAfter: statement.SignedAfter,
	}
	if statement != expected || statement.SignedAfter < askedAt {
		t.Errorf("statement is %+v, expected %+v with SignedAfter from %v", statement, expected, askedAt)
	}
}

func TestRefuseReplayedStatementsOfAbsentValidator(t *testing.T) {
	c := newMesh(t, 4, 6, 5)
	setDemand(c.nodes...)
	c.waitForStatements(5*time.Second, c.nodes, c.nodes)
	absent, replayer, liar, honest := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3:]
	var old []*signedStatement
	for _, known := range replayer.waves {
		old = append(old, known.statements...)
	}
	killedAt := c.Now()
	absent.Kill()
	liar.isLying = true
	for range 20 {
		c.Run(time.Second)
		replayer.Call(func() {
			for _, to := range replayer.Mesh.GetPeers() {
				replayer.sendStatements(to, KindForwardedStatements, old)
			}
		})
	}
	c.waitForStatements(time.Second, honest, honest)
	for _, n := range honest {
		if votingTime := n.votingTimes[c.getAddress(0)]; votingTime > killedAt || n.ListReachable().Has(0) {
			t.Errorf("%v dates a validator at %v, or counts it as reachable; it died at %v", n.Node, votingTime, killedAt)
		}
		if n.Mesh.FindPeer(liar.ID) != nil {
			t.Errorf("%v keeps a peer that forges statements", n.Node)
		}
	}
}

func TestRefuseStatementWithFalseEndorsement(t *testing.T) {
	c := newCluster(t, 5, 2)
	asker, impostor := c.addNode(0), c.addNode(1)
	impostor.Call(func() {
		endorsement := identitytest.Endorse(impostor.Mesh, impostor.keys[0])
		endorsement.CredentialSignature[0] ^= 1
		impostor.directory.SetEndorsements([]*chain.Endorsement{endorsement})
	})
	c.Connect(asker.Node, impostor.Node, 10*time.Millisecond)
	setDemand(asker)
	if !c.RunUntil(3*time.Second, func() bool { return len(c.Closures) > 0 }) || len(asker.latest) > 0 {
		t.Errorf("statements are %v and closures %v, expected only a closure", asker.latest, c.Closures)
	}
}

func TestCanVoteNeedsSignerAnswerAfterWave(t *testing.T) {
	c := newCluster(t, 6, 3)
	asker, voter := c.addNode(0), c.addNode(1, 2)
	c.Connect(asker.Node, voter.Node, 10*time.Millisecond)
	setDemand(asker, voter)
	c.waitForStatements(3*time.Second, c.nodes, c.nodes)
	for _, index := range []int{1, 2} {
		stoppedAt := c.Now()
		voter.signerStopTimes[c.getAddress(index)] = stoppedAt
		c.Run(6 * time.Second)
		statement, votingTime := asker.latest[c.getAddress(index)], asker.votingTimes[c.getAddress(index)]
		if votingTime > stoppedAt || statement.SignedAfter < stoppedAt {
			t.Errorf("key %d can vote at %v and has stated %+v; its signer stopped at %v", index, votingTime, statement,
				stoppedAt)
		}
		if age := c.Now() - asker.votingTimes[c.getAddress(2)]; index == 1 && age > gateBound {
			t.Errorf("the statement of the key with a working signer has age %v, expected under %v", age, gateBound)
		}
	}
}

func TestSignExpiredBoundAsUnknown(t *testing.T) {
	c := newMesh(t, 7, 2, 1)
	c.nodes[1].setStatements(core.Statement{PrecommitBound: 8, CanVote: true, BoundExpiry: c.Now() + 3*time.Second})
	setDemand(c.nodes...)
	for _, expected := range []int64{8, core.UnknownBound} {
		c.Run(2500 * time.Millisecond)
		if bound := c.nodes[0].latest[c.getAddress(1)].PrecommitBound; bound != expected {
			t.Errorf("PrecommitBound is %d, expected %d", bound, expected)
		}
	}
}

func TestStandbyDoesNotSuppressPrimary(t *testing.T) {
	c := newCluster(t, 8, 2)
	asker, standby, primary := c.addNode(0), c.addNode(1), c.addNode(1)
	standby.setStatements(core.Statement{PrecommitBound: core.UnknownBound})
	c.Connect(asker.Node, standby.Node, time.Millisecond)
	c.Connect(standby.Node, primary.Node, 200*time.Millisecond)
	setDemand(c.nodes...)
	c.waitForStatements(3*time.Second, c.nodes[:1], c.nodes[2:])
}

func TestGatherStatementsOfFormerValidatorsForNodeThatIsFarBehind(t *testing.T) {
	c := newCluster(t, 9, 3)
	asker, forwarder, former := c.addNode(), c.addNode(0), c.addNode(2)
	current, _ := chain.NewValidatorSet([]chain.Validator{c.state.Validators.At(0)})
	for _, n := range c.nodes[1:] {
		n.directory.SetState(&chain.State{Height: 100, Validators: current, NextValidators: current})
	}
	c.Connect(asker.Node, forwarder.Node, time.Millisecond)
	c.Connect(forwarder.Node, former.Node, time.Millisecond)
	setDemand(asker)
	c.waitForStatements(4*time.Second, c.nodes[:1], c.nodes)
}

func TestStatementsPassWithholders(t *testing.T) {
	c := newMesh(t, 10, 40, 10)
	honest := c.nodes[:12]
	for _, n := range c.nodes[12:] {
		n.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
			return protocol == mesh.ProtocolStatements && header[0] != kindOwnStatement
		}
	}
	setDemand(c.nodes...)
	c.waitForStatements(10*time.Second, honest, honest)
}

// floodWaves makes n start a wave every period. With isSplit, each peer gets a different one.
func (c *cluster) floodWaves(n *testNode, period time.Duration, isSplit bool) {
	n.Call(func() {
		if !isSplit {
			n.startWave()
			return
		}
		for _, to := range n.Mesh.GetPeers() {
			leaf, sibling := n.peers[to.Index].beacon, n.options.DrawNonce()
			signature := n.Mesh.Sign(n.getWaveSignBytes(hashPair(leaf, sibling)))
			item := n.appendItem(nil, to, n.directory.Own, slices.Concat(signature[:], leaf[:], sibling[:]))
			n.Mesh.SendUrgent(to, mesh.ProtocolStatements, 0, []byte{kindWave}, item)
		}
	})
	c.Schedule(period, func() { c.floodWaves(n, period, isSplit) })
}

func TestFloodedWavesAddLittleToLiveChain(t *testing.T) {
	const validatorCount = 24
	c := newMesh(t, 11, validatorCount, 4)
	for _, n := range c.nodes[:4] {
		c.floodWaves(n, beaconInterval, false)
	}
	c.Run(6 * time.Second)
	if _, checks := c.measureLoad(8*time.Second, c.nodes); checks > validatorCount*5/8 {
		t.Errorf("a node verifies %d signatures a second, expected at most %d", checks, validatorCount*5/8)
	}
}

func TestSplitWavesDoNotStopStatements(t *testing.T) {
	c := newMesh(t, 12, 16, 4)
	c.Run(2 * time.Second)
	for _, n := range c.nodes[11:] {
		c.floodWaves(n, 100*time.Millisecond, true)
	}
	c.Run(3 * time.Second)
	honest := c.nodes[:11]
	setDemand(honest...)
	for _, asker := range honest {
		c.waitForStatements(15*time.Second, []*testNode{asker}, honest)
	}
}

func TestLaggingNodeLearnsOfHaltButNotFromSmallValidators(t *testing.T) {
	c := newMesh(t, 14, 12, 3)
	setDemand(c.nodes[1:3]...)
	if c.RunUntil(5*time.Second, func() bool { return !c.nodes[0].IsChainLive() }) {
		t.Error("the demand of a sixth of the power makes the chain count as not live")
	}
	setDemand(c.nodes[3:5]...)
	if !c.RunUntil(2500*time.Millisecond, func() bool { return !c.nodes[0].IsChainLive() }) {
		t.Error("the chain counts as live 2.5 s after the demand of a third of the power")
	}
}

func TestProveHeightOfOverOneThirdAndPauseUntilItIsNear(t *testing.T) {
	c := newMesh(t, 15, 6, 3)
	for index, height := range []int64{1000, 1000, 40, 20, 0} {
		c.nodes[1+index].setStatements(core.Statement{Height: height, CanVote: true})
	}
	setDemand(c.nodes[0])
	c.waitForStatements(3*time.Second, c.nodes[:1], c.nodes)
	if height := c.nodes[0].FindProvenHeight(); height != 40 {
		t.Errorf("proven height is %d, expected 40", height)
	}
	c.Run(2 * time.Second)
	if _, checks := c.measureLoad(3*time.Second, c.nodes); checks != 0 {
		t.Errorf("nodes verify %d signatures a second while the asker is 40 blocks behind, expected none", checks)
	}
	c.nodes[0].SetAppliedHeight(39)
	c.waitForStatements(time.Second, c.nodes[:1], c.nodes)
}

func TestCatchUpPostponesWavesOnlyWhileItAdvances(t *testing.T) {
	c := newMesh(t, 15, 6, 3)
	asker := c.nodes[0]
	asker.ArePeersAhead = func() bool { return true }
	asker.Call(func() {
		asker.SetAppliedHeight(1)
		asker.SetDemand(true)
	})
	if _, checks := c.measureLoad(catchUpTimeout-time.Second, c.nodes); checks != 0 {
		t.Errorf("nodes verify %d signatures a second while the asker catches up, expected none", checks)
	}
	c.waitForStatements(2*time.Second, c.nodes[:1], c.nodes)
}

func TestProveEveryLeafUnderRoot(t *testing.T) {
	var leaves []chain.Hash
	for count := range 41 {
		leaves = append(leaves, chain.Hash{byte(count)})
		levels := buildTree(leaves)
		for index, leaf := range leaves {
			if followPath(leaf, encodePath(levels, index)) != levels[len(levels)-1][0] {
				t.Fatalf("the path of leaf %d of %d does not lead to the root", index, len(leaves))
			}
		}
	}
}

func TestDamagedMessagesCauseNoPanicOrFalseStatement(t *testing.T) {
	c := newMesh(t, 13, 2, 1)
	setDemand(c.nodes...)
	c.waitForStatements(3*time.Second, c.nodes, c.nodes)
	sender, receiver := c.nodes[0], c.nodes[1]
	from, status := receiver.Mesh.GetPeers()[0], topic{sender.Protocol}.AppendStatus(nil, sender.Mesh.GetPeers()[0])
	body := encodeBody([]chain.Hash{receiver.renewBeacon().root}, false, []core.Statement{{Height: 99}})
	message := sender.appendItem([]byte{kindOwnStatement}, sender.Mesh.GetPeers()[0], sender.directory.Own,
		append(make([]byte, signatureBytes), body...))
	receiver.Call(func() {
		receiver.startWave()
		for range 2000 {
			for _, original := range [][]byte{message, status} {
				damaged := slices.Clone(original)
				damaged[c.Random.IntN(len(damaged))] = byte(c.Random.IntN(4) << c.Random.IntN(8))
				damaged = damaged[:len(damaged)-c.Random.IntN(2)*c.Random.IntN(len(damaged)+1)]
				handler := topic{receiver.Protocol}
				_, _ = handler.HandleMessage(from, damaged), handler.SendMissing(from, damaged)
				if handler.HandleStatus(from, damaged) == nil {
					handler.IsMissing(from, damaged)
				}
			}
		}
	})
	c.Run(time.Second)
	if statement := receiver.latest[c.getAddress(0)]; statement.Height != 7 || len(c.Closures) == 0 {
		t.Errorf("statement is %+v and closures are %v, expected height 7 and a closure", statement, c.Closures)
	}
}
