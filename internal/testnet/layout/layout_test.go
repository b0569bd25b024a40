package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func newPresetLayout(t *testing.T, name string, events ...scenario.Event) *Layout {
	definition, err := scenario.ReadPreset(name)
	require.NoError(t, err)
	definition.Timeline = append(definition.Timeline, events...)
	layout, err := New(definition)
	require.NoError(t, err)
	return layout
}

func selectNames(t *testing.T, layout *Layout, selectors ...string) (names []string) {
	processes, err := layout.Select(selectors)
	require.NoError(t, err)
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}

func TestJisooHas260NodesAnd143Signers(t *testing.T) {
	layout := newPresetLayout(t, "jisoo")
	require.Len(t, layout.Filter((*Process).IsNode), 260)
	require.Len(t, layout.Processes, 260+143)
}

func TestSelect(t *testing.T) {
	layout := newPresetLayout(t, "smoke")
	require.Equal(t, []string{"primary-3", "primary-4", "primary-7", "primary-8", "signer-main-a"},
		selectNames(t, layout, "site:dc-a"))
	require.Equal(t, []string{"standby-7", "signer-main-w"}, selectNames(t, layout, "signer:main@third", "standby:7"))
	require.Equal(t, []string{"validator-2", "validator-2-signer"}, selectNames(t, layout, "validator:2-4"))
	require.Equal(t, []string{"validator-2", "validator-6", "validator-10", "validator-12"},
		selectNames(t, layout, "site:us")[:4])
	require.Equal(t, []string{"validator-1"}, selectNames(t, layout, "node:1"))
	require.Empty(t, selectNames(t, layout, "validator:"))
	require.Len(t, selectNames(t, layout, "node"), 8)
	require.Len(t, selectNames(t, layout, "all", "signer"), 27)
}

func TestNodesServeKeysOfOneSite(t *testing.T) {
	definition := newPresetLayout(t, "smoke").Scenario
	definition.Operator.Primaries = map[string]scenario.List{scenario.SiteA: {3, 4, 7, 8}, scenario.SiteB: {5}}
	definition.Operator.KeysPerNode = new(3)
	layout, err := New(definition)
	require.NoError(t, err)
	require.Equal(t, []string{"primary-3", "primary-5", "primary-8"}, selectNames(t, layout, "primary"))
	require.Equal(t, []string{"standby-3"}, selectNames(t, layout, "standby:4,7"))
	require.Equal(t, []int{3, 4, 7}, layout.Processes[2].ListValidators())
	definition.Operator.KeysPerNode = new(0)
	require.ErrorContains(t, definition.Validate(), "operator.keys_per_node is 0")
}

func TestSelectReplicaSites(t *testing.T) {
	require.Equal(t, []string{"dc-b"}, selectReplicaSites([]string{"dc-b"}))
	require.Equal(t, []string{"dc-b", "dc-a", "dc-b"}, selectReplicaSites([]string{"dc-b", "dc-a"}))
	require.Equal(t, []string{"dc-a", "dc-b", "third"}, selectReplicaSites([]string{"third", "dc-a", "dc-b"}))
}

func TestCloneIsReservedOncePerSite(t *testing.T) {
	event := scenario.Event{Do: scenario.Clone, Who: []string{"signer@dc-a"}, To: "dc-b"}
	layout := newPresetLayout(t, "smoke", event, event)
	require.Equal(t, []string{"signer-main-b", "signer-main-a-clone-dc-b"}, selectNames(t, layout, "signer@dc-b"))
}

func TestAssignHostsBalancesSitesAndKeepsOutsidersTogether(t *testing.T) {
	layout := newPresetLayout(t, "smoke")
	hosts := []Host{
		{Name: "a1", Site: "dc-a", Runs: []string{RunsNodes}}, {Name: "a2", Site: "dc-a", Runs: []string{RunsSigners}},
		{Name: "b", Site: "dc-b"}, {Name: "w", Site: "third"}, {Name: "us", Site: "us"},
		{Name: "eu1", Site: "eu"}, {Name: "eu2", Site: "eu", Address: "192.0.2.7", FirstPort: 9000},
		{Name: "load", Site: "eu", Runs: []string{RunsLoad}},
	}
	require.ErrorContains(t, layout.AssignHosts(hosts[1:]), `no host at site "dc-a" can run primary-3`)
	require.NoError(t, layout.AssignHosts(hosts))
	counts, addresses := map[string]int{}, map[string]bool{}
	for _, process := range layout.Processes {
		counts[process.Host]++
		addresses[process.Address], addresses[process.HTTPAddress] = true, true
	}
	require.Equal(t, map[string]int{"a1": 4, "a2": 1, "b": 5, "w": 1, "us": 8, "eu1": 4, "eu2": 4}, counts)
	require.Len(t, addresses, 2*len(layout.Processes))
	require.True(t, addresses["192.0.2.7:9000"])
}
