package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// migrationFixture is a migration of testKey during a halt at height 3, with the claim signed.
type migrationFixture struct {
	t              *testing.T
	world          *signertest.World
	source, target *signertest.Cluster
	claim          *chain.Claim
}

func newMigrationFixture(t *testing.T) *migrationFixture {
	t.Helper()
	world, source := startCluster(t, 3, testKey)
	requireSigned(t, source.Replicas[indexA], newPrecommit(3, 1, blockX))
	target := world.NewCluster("target", 1, false, testKey)
	target.Initialize(protocol.Initialize{})
	return &migrationFixture{t, world, source, target, signWithConsensusKey(world, newClaim(target, testKey))}
}

func relayCommand(process *signertest.Process, command protocol.Command) string {
	node := connectNode(process)
	defer process.CloseConnection(node.connection)
	return node.sendControl(protocol.NodeControl{Command: &command}).getError()
}

// retireReplicas returns the handover of the source's replicas at indexes, after they have confirmed each other.
func (f *migrationFixture) retireReplicas(receipt *chain.ClaimSignature, indexes ...int) *protocol.Handover {
	var retirements []protocol.Retirement
	for range 2 {
		command := protocol.Command{Retire: &protocol.Retire{Claim: f.claim, Earlier: retirements, Receipt: receipt}}
		if handover := f.getHandover(); handover != nil {
			command.Retire.StorageHeight = handover.StorageHeight
		}
		retirements = nil
		for _, index := range indexes {
			require.Empty(f.t, relayCommand(f.source.Replicas[index], command))
			retirements = append(retirements, *getStatus(f.source.Replicas[index]).Migration.Retirement)
		}
	}
	return &protocol.Handover{Claim: f.claim, Retirements: retirements}
}

func (f *migrationFixture) deliverHandover(handover *protocol.Handover) {
	require.Empty(f.t, relayCommand(f.target.Replicas[0], protocol.Command{Handover: handover}))
}

// newStorageFrame shows that all validators have stored the claim, after a request of the source at requestHeight.
func (f *migrationFixture) newStorageFrame(requestHeight int64) protocol.NodeFrame {
	frame := newHaltFrame(f.world, prooftest.NewChallenge(), 0, 0, protocol.PendingClaim{
		Validator:   testKey.PublicKey.Address(),
		Sequence:    f.claim.Sequence,
		Target:      protocol.HashTarget(f.claim),
		AskedHeight: requestHeight,
	})
	frame.Evidence.Kind = protocol.EvidenceStorage
	return frame
}

func (f *migrationFixture) proveStorage(requestHeight int64) {
	require.Empty(f.t, connectNode(f.target.Replicas[0]).sendFrame(f.newStorageFrame(requestHeight)).getError())
}

func (f *migrationFixture) completeHandover() protocol.GroupStatus {
	f.deliverHandover(f.retireReplicas(nil, indexA, indexB))
	f.proveStorage(0)
	return getLatestGroup(f.target.Replicas[0])
}

func (f *migrationFixture) getHandover() *protocol.Handover {
	return getStatus(f.target.Replicas[0]).Migration.Handover
}

func TestHandoverActivatesOnlyOnProofOfStorage(t *testing.T) {
	f := newMigrationFixture(t)
	target := f.target.Replicas[0]
	handover := f.retireReplicas(&chain.ClaimSignature{Signer: f.claim.Members[0].ReplicaKey}, indexA, indexB)
	requireOutcome(t, protocol.OutcomeFenced, ask(f.source.Replicas[indexA], newPrevote(3, 2, blockX)))
	handover.Stored = true
	handover.Uncontested = true
	f.deliverHandover(handover)
	require.Equal(t, protocol.HandoverReceived, f.getHandover().GetPhase())
	require.Equal(t, inBothSets(protocol.StateRestored), attest(target).States)
	proveHalt(1, target)
	require.False(t, isMember(target))

	for index := range handover.Retirements {
		handover.Retirements[index].AfterStored = true
	}
	require.Contains(t, relayCommand(target, protocol.Command{Handover: handover}), "not signed")

	f.proveStorage(1)
	require.Equal(t, protocol.StateContinuous, getStatus(target).State)
	read := findRead(t, connectNode(target).sendControl(protocol.NodeControl{Read: &protocol.Read{ID: 1, Votes: true}}))
	require.Contains(t, read.Certificates, f.world.Chain.NewPolka(1, blockX))
	requireOutcome(t, protocol.OutcomeLocked, ask(target, newPrevote(3, 2, blockY)))
	requireSigned(t, target, newPrevote(3, 2, blockX))
	require.Equal(t, protocol.StateIntact, getLatestGroup(restartAll(f.target, "")[0]).State)
}

func TestContestedHandoverNeedsRetirementsAfterStorage(t *testing.T) {
	f := newMigrationFixture(t)
	first := f.retireReplicas(nil, indexA, indexB)
	f.deliverHandover(first)
	f.proveStorage(2)
	f.deliverHandover(first)
	require.Equal(t, protocol.HandoverStored, f.getHandover().GetPhase())
	require.False(t, isMember(f.target.Replicas[0]))
	f.retireReplicas(f.getHandover().Receipt, indexA, indexB)
	f.deliverHandover(f.retireReplicas(nil, indexA, indexB))
	require.True(t, isMember(f.target.Replicas[0]))
}

func TestHaltProofFromBeforeActivationIsIgnored(t *testing.T) {
	f := newMigrationFixture(t)
	target := restartAll(f.target, "")[0]
	f.deliverHandover(f.retireReplicas(nil, indexA, indexB))
	early := newHaltFrame(f.world, newChallenge(target), getStatus(target).Nonce, 1)
	f.proveStorage(0)
	connectNode(target).sendFrame(early)
	require.False(t, isMember(target))
	proveHalt(1, target)
	require.True(t, isMember(target))
}

func TestTargetInheritsStateOfSource(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare  func(*migrationFixture)
		isMember bool
		expected protocol.KeyState
	}{
		"restarted source": {func(f *migrationFixture) { restartAll(f.source, "") }, false, protocol.StateIntact},
		"restored source":  {func(f *migrationFixture) { restartAll(f.source, "copied") }, false, protocol.StateRestored},
		"resumed source": {
			func(f *migrationFixture) { proveHalt(1, restartAll(f.source, "")...) }, true, protocol.StateIntact,
		},
		"one fenced replica": {
			func(f *migrationFixture) { proveHalt(1, restartAll(f.source, "")[indexB]) }, false, protocol.StateIntact,
		},
		"restored target": {func(f *migrationFixture) { restartAll(f.target, "copied") }, false, protocol.StateRestored},
		"target restored before the claim": {func(f *migrationFixture) {
			restartAll(f.target, "copied")
			f.claim = signWithConsensusKey(f.world, newClaim(f.target, testKey))
			restartAll(f.target, "")
		}, false, protocol.StateIntact},
	} {
		f := newMigrationFixture(t)
		testCase.prepare(f)
		group := f.completeHandover()
		require.Equal(t, testCase.isMember, group.Member, name)
		require.Equal(t, testCase.expected, group.State, name)
	}
}

func TestRetirementIsReportedOnlyOnceDurable(t *testing.T) {
	f := newMigrationFixture(t)
	a := f.source.Replicas[indexA]
	a.IsDiskStalled = true
	require.Empty(t, relayCommand(a, protocol.Command{Retire: &protocol.Retire{Claim: f.claim}}))
	require.Nil(t, getStatus(a).Migration.Retirement)
	a.IsDiskStalled = false
	a.Step()
	require.NotNil(t, getStatus(a).Migration.Retirement)

	a = f.source.Restart(indexA, nil, "")
	heal(f.world)
	proveHalt(1, a)
	f.source.ConfirmMoved(f.source)
	require.False(t, isMember(a) || getLatestGroup(a).Listed)
}

func TestNodeCannotForgeRetirement(t *testing.T) {
	f := newMigrationFixture(t)
	a, b := f.source.Replicas[indexA], f.source.Replicas[indexB]
	retire := protocol.Command{Retire: &protocol.Retire{Claim: f.claim}}
	own := signWithConsensusKey(f.world, newClaim(f.source, testKey))
	for expected, claim := range map[string]*chain.Claim{
		"lacks valid signatures": newClaim(f.target, testKey), "another cluster": own,
	} {
		require.Contains(t, relayCommand(a, protocol.Command{Retire: &protocol.Retire{Claim: claim}}), expected)
	}
	require.Contains(t, relayCommand(f.source.Start(indexA, "elsewhere", a.Disk, ""), retire),
		"does not list this machine")
	live := connectNode(b)
	live.sendReport(protocol.Report{})
	require.Contains(t, live.sendControl(protocol.NodeControl{Command: &retire}).getError(), "no halt")
	require.True(t, isMember(a) && isMember(b))

	retire.Retire.Earlier = []protocol.Retirement{{Index: indexB, Process: getStatus(b).Replica.Member.Incarnation.Random}}
	require.Empty(t, relayCommand(a, retire))
	require.Empty(t, getStatus(a).Migration.Retirement.Seen)

	stranger := f.world.NewCluster("stranger", 1, false, testKey).Replicas[0]
	require.Contains(t, relayCommand(stranger, protocol.Command{Handover: f.retireReplicas(nil, indexA, indexW)}),
		"is for cluster")
}

func TestSourceSignsOneMigration(t *testing.T) {
	f := newMigrationFixture(t)
	a, rival := f.source.Replicas[indexA], newClaim(f.world.NewCluster("rival", 1, false, testKey), testKey)
	run := func(process *signertest.Process, command protocol.Command) error {
		command.Key = testKey.ID()
		return process.RunCommand(command)
	}
	require.ErrorContains(t, run(f.target.Replicas[0], protocol.Command{SignClaim: rival}), "does not name this cluster")
	require.ErrorContains(t, run(connectNode(f.target.Replicas[0]).process, protocol.Command{SignClaim: rival}),
		"does not name this cluster")
	require.ErrorContains(t, run(a, protocol.Command{SignClaim: &chain.Claim{Sequence: 9}}), "sequence 9")
	require.ErrorContains(t, run(a, protocol.Command{SubmitClaim: &chain.Claim{}}), "is for key")
	require.NoError(t, run(a, protocol.Command{SignClaim: rival}))
	require.Len(t, getStatus(a).Migration.Claim.Signatures, 1)
	signed, _ := signClaim(a, newClaim(f.source, testKey))
	require.NotNil(t, signed, "a migration that no majority has signed binds nobody")

	require.NoError(t, run(a, protocol.Command{SubmitClaim: f.claim}))
	require.Equal(t, replication.EventKeyReleased, a.Events[len(a.Events)-1].Kind)
	a = f.source.Restart(indexA, nil, "")
	heal(f.world)
	require.ErrorContains(t, run(a, protocol.Command{SignClaim: rival}), "already signed")
	require.ErrorContains(t, run(a, protocol.Command{SubmitClaim: rival}), "already signed")
	require.Contains(t, relayCommand(a, protocol.Command{
		Retire: &protocol.Retire{Claim: signWithConsensusKey(f.world, rival)},
	}), "already signed")
	_, refusal := signClaim(a, newClaim(f.source, testKey))
	require.Contains(t, refusal, "migrating")

	commitClaim(f.world, newClaim(f.source, testKey))
	signed, _ = signClaim(a, newClaim(f.source, testKey))
	require.NotNil(t, getStatus(a).Migration.Claim)
	commitClaim(f.world, signed)
	showHeight(a)
	require.Nil(t, getStatus(a).Migration.Claim)
	require.ErrorContains(t, run(a, protocol.Command{SubmitClaim: f.claim}), "obsolete")
}

// runPlan carries out the administrator's plan, in which only the target has a node, until it makes no progress.
func (f *migrationFixture) runPlan() (step migration.Step) {
	for range 8 {
		step = migration.Plan(f.source.GetStatuses(testKey), f.target.GetStatuses(testKey))
		require.NoError(f.t, step.Err)
		for _, order := range step.Target {
			require.NoError(f.t, f.target.Replicas[order.Index].RunCommand(order.Command))
		}
		for _, order := range step.Source {
			require.NoError(f.t, f.source.Replicas[order.Index].RunCommand(order.Command))
		}
	}
	return step
}

func TestPlannedMigrationCarriesOperatorID(t *testing.T) {
	f := newMigrationFixture(t)
	node := connectNode(f.target.Replicas[0])
	require.Contains(t, f.runPlan().Waiting, "store the claim")
	f.claim = node.status.Migration.Claim
	require.NoError(t, f.world.Chain.State.CheckClaim(f.claim))
	require.Equal(t, getStatus(f.source.Replicas[indexA]).Replica.ClusterID, f.claim.OperatorID)
	f.proveStorage(0)
	require.Equal(t, migration.WaitingAfterHandover, f.runPlan().Waiting)
	require.NotNil(t, f.getHandover().Supplement)
}

// The replica is cut off from the administrator and its peers. Its replica key is new, or it has an old take-over
// order.
func TestUnreachableReplicaCannotUndoMigration(t *testing.T) {
	for name, prepare := range map[string]func(*signertest.Cluster){
		"replaced": func(source *signertest.Cluster) {
			source.Configure = func(config *replication.Config) { signertest.SetReplicaKey(config, "replacement") }
			source.Restart(indexB, nil, "")
		},
		"taking over": func(source *signertest.Cluster) {
			command := protocol.Command{Key: testKey.ID(), TakeOver: true, Scope: protocol.StatementScope{Sequence: 1}}
			restarted := source.Restart(indexB, nil, "")
			showHeight(restarted)
			require.NoError(t, restarted.RunCommand(command))
			require.True(t, getStatus(restarted).TakeOver)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMigrationFixture(t)
			f.world.Connect([2]*signertest.Process{f.source.Replicas[indexA], f.source.Replicas[indexW]})
			prepare(f.source)
			unreachable := f.source.Replicas[indexB]
			unreachable.IsStopped = true
			node := connectNode(f.target.Replicas[0])
			f.runPlan()
			f.claim = node.status.Migration.Claim
			f.proveStorage(0)
			require.Equal(t, migration.WaitingAfterHandover, f.runPlan().Waiting)

			unreachable.IsStopped = false
			claim := newClaim(f.source, testKey)
			for range 2 {
				claim, _ = signClaim(unreachable, claim)
				require.False(t, claim.IsFullySigned(f.world.Chain.State.Claims.Get(testKey.PublicKey).Latest))
				claim.Signatures = append(claim.Signatures, chain.ClaimSignature{Signer: claim.Members[indexA].ReplicaKey})
			}
		})
	}
}

// The frame changes between the two steps, so the result shows which of them has verified it.
func TestHandoverIsVerifiedOutsideAcceptLoop(t *testing.T) {
	f := newMigrationFixture(t)
	handover, node := f.retireReplicas(nil, indexA, indexB), connectNode(f.target.Replicas[0])
	control := &protocol.NodeControl{Command: &protocol.Command{Handover: handover}}
	handover.Retirements[0].Signature[0]++
	verified := node.process.VerifyNodeFrame(f.world.Now, &protocol.NodeFrame{Key: testKey.ID(), Control: control})
	handover.Retirements[0].Signature[0]--
	node.process.HandleVerifiedFrame(f.world.Now, node.connection, verified)
	node.process.Step()
	require.Contains(t, node.last.getError(), "not signed")
	require.Nil(t, f.getHandover())
}
