package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// newHealthyCluster returns the registry and the replies of two key holders and a witness.
func newHealthyCluster(keyCount int) (*registry.Registry, replies) {
	contents, all := (&registry.Registry{}).NewChange(), make(replies, 3)
	for index, name := range []string{"a", "b", "w"} {
		contents.Cluster.Members = append(contents.Cluster.Members, registry.Member{
			Endpoint: transport.Endpoint{Name: name}, Witness: name == "w",
		})
		all[index].status = &control.ReplicaStatus{Status: protocol.Status{PeersAlive: [3]bool{true, true, true}}}
		for number := range keyCount {
			key := registry.Key{Name: fmt.Sprint("key-", number), PublicKey: chain.PublicKey{byte(number)}}
			contents.Keys[key.ID()] = key
			all[index].status.Keys = append(all[index].status.Keys, &protocol.KeyStatus{
				Key:         key.ToProtocol(),
				Replica:     protocol.ReplicaIdentity{Index: index, Count: 3},
				HoldsKey:    name != "w",
				LiveMembers: 3,
				NodeCount:   2,
				NodeState:   protocol.NodeCurrent,
			})
		}
	}
	return contents, all
}

func TestScreenShowsOneFencedKeyAmongMany(t *testing.T) {
	contents, all := newHealthyCluster(60)
	require.True(t, newStatus(contents, all).Ready)
	for _, reply := range all {
		reply.status.Keys[42].Fence = &protocol.Fence{Missing: "a \x1b[2Jproof", Remedy: "connect a node"}
	}
	status := newStatus(contents, all)
	require.False(t, status.Ready)
	var screen strings.Builder
	status.WriteText(&screen, false)
	require.Contains(t, screen.String(), "59 of 60 keys signing.\nCluster : NOT SIGNING. 1 of 60 keys should sign")
	require.Regexp(t, `FENCED ON\nkey-42 .* NO .* a, b, w\n`, screen.String())
	require.Contains(t, screen.String(), "connect a node")
	require.NotContains(t, screen.String(), "\x1b")
	require.LessOrEqual(t, strings.Count(screen.String(), "\n"), 24)
}

func TestStatusCountsSpareReplicas(t *testing.T) {
	contents, all := newHealthyCluster(1)
	require.True(t, newStatus(contents, all).SurvivesFailure)

	// Three replicas are live, but only one of them could sign.
	all[1].status.Keys[0].HoldsKey = false
	require.False(t, newStatus(contents, all).SurvivesFailure)

	contents, all = newHealthyCluster(1)
	all[2] = reply{err: errors.New("connection refused")}
	status := newStatus(contents, all)
	require.False(t, status.SurvivesFailure)
	require.True(t, status.Keys[0].Signing)
}

func TestStatusDuringAMigration(t *testing.T) {
	own := &chain.Claim{Sequence: 1}
	foreign := &chain.Claim{Sequence: 1, ClusterID: chain.Hash{1}}
	nextOwn, nextForeign := &chain.Claim{Sequence: 2}, &chain.Claim{Sequence: 2, ClusterID: chain.Hash{1}}
	const height, arriving, leaving, elsewhere = 10, "NOT SIGNING. 1 of 1", "migration in progress", "key remove"
	for name, testCase := range map[string]struct {
		status   protocol.KeyStatus
		expected string
	}{
		"prepared target": {protocol.KeyStatus{Claims: chain.ClaimEntry{Latest: foreign}, NodeCount: 2}, elsewhere},
		"target with a handover": {protocol.KeyStatus{
			Claims:    chain.ClaimEntry{Latest: foreign},
			Migration: protocol.Migration{Handover: &protocol.Handover{Claim: nextOwn}}, NodeCount: 2,
		}, arriving},
		"target with a handover and no node": {protocol.KeyStatus{
			Claims: chain.ClaimEntry{Latest: foreign}, Migration: protocol.Migration{
				Handover: &protocol.Handover{Claim: nextOwn},
			},
		}, arriving},
		"target with a committed claim": {protocol.KeyStatus{
			Claims: chain.ClaimEntry{Previous: foreign, Latest: nextOwn, EffectiveHeight: height + 1}, NodeCount: 2,
		}, arriving},
		"retired source": {protocol.KeyStatus{Claims: chain.ClaimEntry{Latest: own}, Retired: true, NodeCount: 2}, leaving},
		"retired source with a committed claim": {protocol.KeyStatus{
			Claims: chain.ClaimEntry{Previous: own, Latest: nextForeign, EffectiveHeight: height + 1}, Retired: true,
			NodeCount: 2,
		}, leaving},
		"source after the migration": {protocol.KeyStatus{
			Claims: chain.ClaimEntry{Previous: own, Latest: nextForeign, EffectiveHeight: height}, NodeCount: 2,
		}, elsewhere},
	} {
		contents, all := newHealthyCluster(1)
		for _, reply := range all {
			healthy, status := reply.status.Keys[0], testCase.status
			status.Key, status.Replica, status.HoldsKey = healthy.Key, healthy.Replica, healthy.HoldsKey
			status.Height, status.Fence = height, &protocol.Fence{Missing: "a proof"}
			reply.status.Keys[0] = &status
		}
		var screen strings.Builder
		newStatus(contents, all).WriteText(&screen, false)
		for _, text := range []string{arriving, leaving, elsewhere} {
			require.Equal(t, text == testCase.expected, strings.Contains(screen.String(), text), "%s:\n%s", name, &screen)
		}
	}
}

func TestEachMissedBlockHasOneReason(t *testing.T) {
	newRun := func(first, last int64, reason string) protocol.MissedBlocks {
		return protocol.MissedBlocks{FirstHeight: first, LastHeight: last, Reason: reason}
	}
	merged := mergeMissedBlocks(
		[]protocol.MissedBlocks{newRun(17, 20, "no majority"), newRun(21, 22, "fenced")},
		[]protocol.MissedBlocks{newRun(19, 20, "behind"), newRun(22, 23, "fenced"), newRun(30, 30, "late")},
	)
	require.Equal(t, []protocol.MissedBlocks{
		newRun(17, 20, "no majority"), newRun(21, 23, "fenced"), newRun(30, 30, "late"),
	}, merged)
}

func TestReportMigratedKeyAfterItsNodesLeave(t *testing.T) {
	cluster := registry.Cluster{ID: chain.Hash{1}, Members: make([]registry.Member, 1)}
	source := &protocol.KeyStatus{HoldsKey: true, LiveMembers: 1, Height: 58, NodeCount: 1, Claims: chain.ClaimEntry{
		Previous: &chain.Claim{
			Sequence:  1,
			ClusterID: cluster.ID,
		},
		Latest:          &chain.Claim{Sequence: 2, ClusterID: chain.Hash{2}},
		EffectiveHeight: 59,
	}}
	report := newKeyReport(registry.Key{}, cluster, []*protocol.KeyStatus{source})
	require.True(t, report.CanSign && !report.Moved, "the source signs until the claim takes effect")

	source.NodeCount = 0
	report = newKeyReport(registry.Key{}, cluster, []*protocol.KeyStatus{source})
	require.True(t, report.Moved && !report.CanSign)
}

func TestOneFencedKeyLeavesReplicasReady(t *testing.T) {
	contents, all := newTwoSiteCluster()
	fenceSecondKey(0, 1, 2)(all)
	status := newStatus(contents, all)
	require.True(t, status.ReplicasReady)
	require.Equal(t, VerdictNotSigning, status.Verdict)
	for index, key := range slices.Clone(status.Keys) {
		status := newStatus(contents, all)
		status.selectKeys(map[protocol.KeyID]bool{key.ID(): true})
		require.Equal(t, []bool{index == 0, index == 0}, []bool{status.Ready, status.ReplicasReady})
		require.Contains(t, formatScreen(status), fmt.Sprint(1-index, " of 1 keys signing"))
	}

	// A replica that has yet to join its peers for one key is not ready.
	contents, all = newTwoSiteCluster()
	fenceSecondKey(0)(all)
	require.False(t, newStatus(contents, all).ReplicasReady)
}

func TestStatusNamesKeyWhoseStandbyIsBehind(t *testing.T) {
	contents, all := newTwoSiteCluster()
	require.Empty(t, newStatus(contents, all).Problems)
	all[1].status.Keys[1].Nodes[1].Height = 10
	require.Contains(t, formatScreen(newStatus(contents, all)), "key key-1: one of its nodes is behind")
}

func TestOutdatedSingleReplicaNeedsNoRecovery(t *testing.T) {
	contents, _ := newHealthyCluster(1)
	contents.Cluster.Members = contents.Cluster.Members[:1]
	problem := newStatus(contents, replies{{err: errOutdatedHome}}).Problems[0]
	require.Equal(t, SeverityCritical, problem.Severity)
	require.Contains(t, problem.Remedy, "haltsafe signer replace")
	require.NotContains(t, problem.Remedy, "signer recover")
}
