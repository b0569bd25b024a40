package admin

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

func (c *testCluster) searchJournal(query journal.Query) (JournalReport, string) {
	report, err := c.admin.SearchJournal(c.t.Context(), query)
	require.NoError(c.t, err)
	var text strings.Builder
	report.WriteText(&text)
	return report, text.String()
}

// addCommandEntries gives each replica an entry that no other has recorded.
func (c *testCluster) addCommandEntries() journal.Query {
	for index, name := range testReplicaNames {
		sender := c.openHome(c.join(DirectoryName))
		sender.options.Invocation = control.Invocation{ID: name, CommandLine: "command for " + name}
		require.NoError(c.t, getError(sender.callReplica(c.t.Context(), index, control.Request{})))
	}
	return journal.Query{Kinds: []journal.Kind{journal.KindCommand}, Limit: len(testReplicaNames)}
}

func (c *testCluster) waitForJournalCopies(query journal.Query) {
	members := c.admin.GetRegistry().Cluster.Members
	for index, member := range members {
		c.waitUntil("every replica has the entry of "+member.Name, func() bool {
			responses, _ := c.admin.searchJournalCopies(c.t.Context(), query, members, index)
			return !slices.ContainsFunc(responses, func(response control.Response) bool { return len(response.Journal) != 1 })
		})
	}
}

func TestJournalSurvivesSuccessiveReplacements(t *testing.T) {
	t.Parallel()
	c := initTestCluster(t)
	for _, name := range testReplicaNames {
		c.startReplica(name, c.join(name))
	}
	c.waitUntilReady()
	query := c.addCommandEntries()
	c.waitForJournalCopies(query)
	expected, text := c.searchJournal(query)
	require.Len(t, expected.Entries, 3)
	require.NotContains(t, text, "WARNING")
	for _, name := range testReplicaNames {
		c.cutLinks(name, testReplicaNames...)
		c.stopReplicas(name)
		c.restoreLinks()
		require.NoError(t, os.RemoveAll(c.join(name)))
		report, text := c.searchJournal(query)
		require.Equal(t, expected.Entries, report.Entries)
		require.Regexp(t, "replica "+name+` may be missing from \S+Z to now: it does not answer`, text)

		require.NoError(t, c.admin.ReplaceReplica(t.Context(), ReplicaSpec{Name: name}, c.join(name)))
		c.startReplica(name, c.join(name))
		c.waitUntilReady()
		c.waitForJournalCopies(query)
		report, text = c.searchJournal(query)
		require.Equal(t, expected.Entries, report.Entries)
		require.Regexp(t, "replica "+name+` may be missing from \S+Z to \S+Z: its home was replaced`, text)
	}
}

func TestJournalReportsMatchesBeyondLimit(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	query := c.addCommandEntries()
	c.waitForJournalCopies(query)
	_, text := c.searchJournal(query)
	require.Contains(t, text, "3 entries match.")
	query.Limit = 2
	_, text = c.searchJournal(query)
	require.Contains(t, text, "More entries match than the last 2 below.")
}

func TestStoredEntryOfOldReleaseShowsStartOfCommand(t *testing.T) {
	entry := journal.Entry{Event: journal.Event{Kind: journal.KindCommand, Detail: "admin ran: key remove"}}
	response := control.Response{Journal: []journal.Entry{entry}, JournalCoverage: &journal.Coverage{}}
	report := mergeJournalCopies("a", []control.Response{response}, nil)
	require.Equal(t, "admin started: key remove", report.Entries[0].Detail)
}
