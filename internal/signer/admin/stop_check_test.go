package admin

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// newTwoSiteCluster has two keys at height 50. Nodes "primary" in 10.0.0.0/24 and "standby" in 10.0.1.0/24 each serve
// both keys over one connection per replica, and ask only the key holder of their own site.
func newTwoSiteCluster() (*registry.Registry, replies) {
	contents, all := newHealthyCluster(2)
	for index, reply := range all {
		contents.Cluster.Members[index].Address = fmt.Sprintf("10.0.%d.5:26680", index)
		reply.status.ControlVersion = control.Version
		for nodeIndex, name := range []string{"primary", "standby"} {
			subject := pki.Subject{Role: pki.RoleNode, Name: name, Serial: name}
			for _, key := range reply.status.Keys {
				node := protocol.NodeProgress{Name: name, Height: 3}
				if nodeIndex == index {
					node.Height, node.Timeliness = 50-int64(index), newTimeliness(protocol.TimelinessWindow, 0)
				}
				key.Height, key.HighWaterMark.Height, key.Nodes = 50, 50, append(key.Nodes, node)
				subject.Keys = append(subject.Keys, key.Key.PublicKey)
			}
			contents.Credentials[name] = registry.Credential{Subject: subject}
			reply.status.Nodes = append(reply.status.Nodes,
				control.Link{Subject: subject, Address: fmt.Sprintf("10.0.%d.6:40000", nodeIndex)})
		}
	}
	return contents, all
}

func newTimeliness(timelyCount, lateCount int) *protocol.Timeliness {
	return &protocol.Timeliness{TimelyCount: timelyCount, LateCount: lateCount, BlockIntervalMs: 1000}
}

// formatStopCheck returns the text of the report, or of the error.
func formatStopCheck(t *testing.T, spec StopSpec, contents *registry.Registry, all replies) string {
	site := newSite(t.Context(), spec.Networks)
	site.resolveHost = func(host string) ([]netip.Addr, error) {
		address, err := netip.ParseAddr(host)
		return []netip.Addr{address}, err
	}
	report, err := checkStop(spec, newStatus(contents, all), contents, site)
	if err != nil {
		return err.Error()
	}
	var text strings.Builder
	report.WriteText(&text)
	return text.String()
}

func newSiteSpec(network string) StopSpec {
	return StopSpec{Networks: []netip.Prefix{netip.MustParsePrefix(network)}}
}

// fenceSecondKey returns an edit that fences that key on the replicas at indexes.
func fenceSecondKey(indexes ...int) func(replies) {
	return func(all replies) {
		for index, reply := range all {
			key := reply.status.Keys[1]
			if key.LiveMembers = 3 - len(indexes); slices.Contains(indexes, index) {
				key.Fence, key.LiveMembers = &protocol.Fence{}, 0
			}
		}
	}
}

func TestStopCheckOfNativeKeys(t *testing.T) {
	firstSite, replicaA := newSiteSpec("10.0.0.0/24"), StopSpec{Replicas: []string{"a"}}
	primary := StopSpec{Nodes: []string{"pri*"}}
	delayStandby := func(all replies) { all[1].status.Keys[1].Nodes[1].Height = 48 }
	timeStandby := func(timeliness *protocol.Timeliness) func(replies) {
		return func(all replies) { all[1].status.Keys[1].Nodes[1].Timeliness = timeliness }
	}
	delayWrites := func(index, milliseconds int) func(replies) {
		delay := time.Duration(milliseconds) * time.Millisecond
		return func(all replies) { all[index].status.SyncLatency.Recent = delay }
	}
	for index, test := range []struct {
		spec     StopSpec
		edit     func(replies)
		expected string
	}{
		{firstSite, nil, "^Yes: 2 keys keep signing without replica a and node primary"},
		{StopSpec{Nodes: []string{"*"}}, nil, "keys key-0, key-1: no node would be left"},
		{StopSpec{Replicas: []string{"a", "w"}}, nil, "needs replica a, because replica w is selected too"},
		{StopSpec{Nodes: []string{"primary", "primray"}}, nil, `^cluster .* no node .*"primray"`},
		{newSiteSpec("10.9.0.0/16"), nil, "no replica or node in 10.9.0.0/16; .* source address"},

		{primary, delayStandby, "\n  key key-1: its remaining nodes are behind"},
		{replicaA, delayStandby, "^Yes"},
		{StopSpec{Nodes: primary.Nodes, ExceptKeys: []string{"key-1"}}, delayStandby, "^Yes: 1"},
		// The standby's connection serves only the first of its keys.
		{primary, func(all replies) {
			for _, reply := range all {
				reply.status.Keys[1].Nodes, reply.status.Keys[1].NodeCount = reply.status.Keys[1].Nodes[:1], 1
			}
		}, "\n  key key-1: no node would be left"},
		// The only current node does not reach replica b.
		{replicaA, func(all replies) {
			delayStandby(all)
			all[1].status.Keys[1].Nodes, all[1].status.Keys[1].NodeCount = all[1].status.Keys[1].Nodes[1:], 1
		}, "key key-1: its remaining nodes are behind"},

		{replicaA, fenceSecondKey(2), "key key-1: no key holder would be left"},
		{replicaA, fenceSecondKey(0), "^Yes"},
		{replicaA, func(all replies) {
			all[0].status.Uptime, all[1].status.Uptime, all[2].status.Uptime = 5*time.Second, time.Minute, time.Minute
		}, "it has signed nothing for several"},
		{replicaA, func(all replies) {
			all[0].status.Keys[1].Missed = []protocol.MissedBlocks{{FirstHeight: 47, LastHeight: 47}}
		}, "key key-1: it has missed one of the last 5"},
		{replicaA, fenceSecondKey(0, 1, 2), "its phase is already fenced"},
		{replicaA, func(all replies) { all[2] = reply{err: errors.New("down")} }, "^No.*\n.*w is unavailable"},
		{replicaA, func(all replies) { all[1].status.PeersAlive[2] = false }, "b does not hear replica w"},
		{primary, func(all replies) { all[1].status.PendingWrite = time.Minute }, "^No.*\n.*for its disk"},

		{replicaA, timeStandby(nil), "^Yes"},
		{firstSite, timeStandby(nil), "key key-1: the progress of its remaining nodes is unknown"},
		{primary, timeStandby(newTimeliness(5, 4)), "^Yes"},
		{primary, timeStandby(newTimeliness(4, 0)), "key key-1: its remaining nodes have not asked in time"},
		{primary, timeStandby(newTimeliness(5, 5)), "key key-1: its remaining nodes have not asked in time"},

		{replicaA, delayWrites(2, 300), "^Yes"},
		{replicaA, delayWrites(2, 400), "over a third of a block interval"},
		{replicaA, delayWrites(0, 900), "^Yes"},
		{primary, delayWrites(2, 900), "^Yes"},
		{primary, delayWrites(1, 900), "over a third of a block interval"},
		{replicaA, func(all replies) {
			all[1].status.Peers = []control.Link{{Subject: pki.Subject{Name: "w"}, RoundTrip: 200 * time.Millisecond}}
			for index := range all[1].status.Nodes {
				all[1].status.Nodes[index].RoundTrip = 200 * time.Millisecond
			}
		}, "over a third of a block interval"},
	} {
		contents, all := newTwoSiteCluster()
		if test.edit != nil {
			test.edit(all)
		}
		require.Regexp(t, test.expected, formatStopCheck(t, test.spec, contents, all), "index=%d", index)
	}
}

func TestStatusNamesWhatCouldNotTakeOver(t *testing.T) {
	for expected, edit := range map[string]func(replies){
		"(?s)One failure would stop.*without replica a a signature would take 900ms": func(all replies) {
			all[2].status.SyncLatency.Recent = 900 * time.Millisecond
		},
		"key key-1: one of its nodes is behind": func(all replies) {
			all[1].status.Keys[1].Nodes[1].Timeliness = newTimeliness(1, 12)
		},
		// The standby's connection has an earlier credential, which lacks the key.
		"node standby: not connected": func(all replies) {
			for _, reply := range all {
				reply.status.Keys[1].Nodes, reply.status.Keys[1].NodeCount = reply.status.Keys[1].Nodes[:1], 1
			}
		},
		"^0 of 2 keys signing, and 2 unknown": func(all replies) {
			for _, reply := range all {
				reply.status.Uptime = 14 * time.Second
			}
		},
	} {
		contents, all := newTwoSiteCluster()
		require.Empty(t, newStatus(contents, all).Problems)
		edit(all)
		require.Regexp(t, expected, formatScreen(newStatus(contents, all)))
	}
}

func TestStatusNamesStoppedNodeOnce(t *testing.T) {
	keys := []KeyReport{
		{Signing: true, AbsentNodes: []string{"primary"}}, {Signing: true, AbsentNodes: []string{"backup", "primary"}},
	}
	require.Equal(t, "nodes backup, primary: not connected", diagnoseAbsentNodes(keys)[0].Summary)
}

func TestStopCheckOfStockKey(t *testing.T) {
	for expected, edit := range map[string]func(standby *control.ReplicaStatus, attachment *registry.Attachment){
		"^Yes: 1 keys keep signing without replica a and node unix:///privval": nil,
		"remaining nodes are behind": func(standby *control.ReplicaStatus, _ *registry.Attachment) {
			standby.Keys[0].Nodes[0].Height = 30
		},
		// The connection waits in the accept queue of the node, which takes seconds to change to it.
		"no node would be left": func(standby *control.ReplicaStatus, _ *registry.Attachment) {
			standby.Keys[0].Nodes, standby.Attachments[0].Connected = nil, false
		},
		"no responding RPC": func(standby *control.ReplicaStatus, _ *registry.Attachment) {
			standby.Attachments[0].Problem = "RPC: connection refused"
		},
		"RPC would be left": func(_ *control.ReplicaStatus, attachment *registry.Attachment) {
			attachment.RPCAddress = "http://10.0.0.7:26657"
		},
		`whether host "rpc" is in the site`: func(_ *control.ReplicaStatus, attachment *registry.Attachment) {
			attachment.RPCAddress = "http://rpc:26657"
		},
	} {
		contents, all := newStockCluster(t)
		clear(contents.Attachments)
		for index, reply := range all {
			member := &contents.Cluster.Members[index]
			member.Address, reply.status.ControlVersion = fmt.Sprintf("10.0.%d.5:26680", index), control.Version
			if member.Witness {
				continue
			}
			attachment := registry.Attachment{
				Key: reply.status.Keys[0].Key.ID(), Replica: member.Name, Address: "unix:///privval",
				RPCAddress: "http://127.0.0.1:26657",
			}
			node := &reply.status.Attachments[0]
			node.Address, node.RPCAddress = attachment.Address, attachment.RPCAddress
			reply.status.Keys[0].Nodes = []protocol.NodeProgress{
				{Name: node.Address, Height: 33, Timeliness: newTimeliness(9, 0)},
			}
			if index == 1 && edit != nil {
				edit(reply.status, &attachment)
			}
			contents.Attachments[attachment.GetID()] = attachment
		}
		require.Regexp(t, expected, formatStopCheck(t, newSiteSpec("10.0.0.0/24"), contents, all))
	}
}
