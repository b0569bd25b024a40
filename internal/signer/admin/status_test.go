package admin

import (
	"errors"
	"fmt"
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
		contents.Cluster.Members = append(contents.Cluster.Members, registry.Member{Endpoint: transport.Endpoint{Name: name}, Witness: name == "w"})
		all[index].status = &control.ReplicaStatus{Status: protocol.Status{PeersAlive: [3]bool{true, true, true}}}
		for number := range keyCount {
			key := registry.Key{Name: fmt.Sprint("key-", number), PublicKey: chain.PublicKey{byte(number)}}
			contents.Keys[key.PublicKey] = key
			all[index].status.Keys = append(all[index].status.Keys, &protocol.KeyStatus{
				Key: key.ToProtocol(), Replica: protocol.ReplicaIdentity{Index: index, Count: 3}, HoldsKey: name != "w", LiveMembers: 3, NodeCount: 2,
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
	require.Contains(t, screen.String(), "NOT SIGNING. 59 of 60 keys can sign")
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

func TestEachMissedBlockHasOneReason(t *testing.T) {
	newRun := func(first, last int64, reason string) protocol.MissedBlocks {
		return protocol.MissedBlocks{FirstHeight: first, LastHeight: last, Reason: reason}
	}
	merged := mergeMissedBlocks(
		[]protocol.MissedBlocks{newRun(17, 20, "no majority"), newRun(21, 22, "fenced")},
		[]protocol.MissedBlocks{newRun(19, 20, "behind"), newRun(22, 23, "fenced"), newRun(30, 30, "late")},
	)
	require.Equal(t, []protocol.MissedBlocks{newRun(17, 20, "no majority"), newRun(21, 23, "fenced"), newRun(30, 30, "late")}, merged)
}

func TestReportMigratedKeyAfterItsNodesLeave(t *testing.T) {
	cluster := registry.Cluster{ID: chain.Hash{1}, Members: make([]registry.Member, 1)}
	source := &protocol.KeyStatus{HoldsKey: true, LiveMembers: 1, Height: 58, NodeCount: 1, Claims: chain.ClaimEntry{
		Previous: &chain.Claim{Sequence: 1, ClusterID: cluster.ID}, Latest: &chain.Claim{Sequence: 2, ClusterID: chain.Hash{2}}, EffectiveHeight: 59,
	}}
	report := newKeyReport(registry.Key{}, cluster, []*protocol.KeyStatus{source})
	require.True(t, report.Signing && !report.Moved, "the source signs until the claim takes effect")

	source.NodeCount = 0
	report = newKeyReport(registry.Key{}, cluster, []*protocol.KeyStatus{source})
	require.True(t, report.Moved && !report.Signing)
}
