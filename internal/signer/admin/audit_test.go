package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

func TestAuditExportReportsEachGapOnce(t *testing.T) {
	getTime := func(second int64) time.Time { return time.Unix(second, 0).UTC() }
	newListing := func(gaps []journal.Gap, startSeconds ...int64) (listing auditListing) {
		for _, second := range startSeconds {
			name := fmt.Sprintf("%019d-1-regular.v2", getTime(second).UnixNano())
			listing.Segments = append(listing.Segments, journal.Segment{Name: name})
		}
		listing.Gaps = gaps
		return listing
	}
	gap := journal.Gap{Since: getTime(25), Until: getTime(30), Cause: journal.GapLostHome}
	complete := newListing([]journal.Gap{gap}, 10, 20, 30)
	for name, test := range map[string]struct {
		author     auditListing
		cursorTime time.Time
	}{
		"the author was restored":                {author: newListing(nil, 10, 30)},
		"the author has answered before the gap": {author: newListing(nil, 10, 20)},
		"the clock was set back":                 {author: complete, cursorTime: getTime(40)},
	} {
		t.Run(name, func(t *testing.T) {
			copies, gaps := combineListings([]auditListing{test.author, complete})
			// An earlier export had every segment, from replicas that did not show the gap.
			cursor := ReplicaCursor{Offsets: map[string]int64{}, Time: test.cursorTime}
			for segmentName := range copies {
				cursor.Offsets[segmentName] = 0
			}
			require.Equal(t, []journal.Gap{gap}, cursor.selectNewGaps(gaps))
			cursor.deleteExpiredGaps()
			require.Empty(t, cursor.selectNewGaps(gaps))

			require.Empty(t, cursor.selectNewGaps([]journal.Gap{{Until: getTime(20), Cause: journal.GapRetention}}))
			require.Len(t, cursor.selectNewGaps([]journal.Gap{{Until: getTime(35), Cause: journal.GapRetention}}), 1)
		})
	}
}

func TestChangeThatAnotherProcessDeliversIsAudited(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	credential := c.issueCredential("node", "key")
	revoker := c.openHome(c.join(DirectoryName))
	revoker.options.Invocation = control.Invocation{ID: "1", CommandLine: "revoke node"}
	c.cutLinks(adminHost, testReplicaNames...)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := revoker.RevokeCredentials(ctx, []string{"node"}, true)
	require.ErrorContains(t, err, "stored in the admin home")
	revoker.RecordOutcome(ctx, err)
	c.restoreLinks()

	next := c.openHome(c.join(DirectoryName))
	_, checkErr := next.CheckStop(t.Context(), StopSpec{Replicas: []string{"w"}}, 0)
	require.ErrorContains(t, checkErr, "`revoke node` that no replica has received")
	require.NoError(t, c.checkAccess(credential, "a"))

	require.NoError(t, next.waitForMajority(t.Context()))
	require.NoError(t, next.checkNothingIsUndelivered())
	revoker.RecordOutcome(t.Context(), err)
	var details string
	require.NoError(t, next.ExportAudit(t.Context(), &AuditCursor{}, func(entry journal.AuditEntry) error {
		if entry.Command != nil {
			details += entry.Command.Detail
		}
		return nil
	}))
	require.Regexp(t, "started: revoke node.*failed: revoke node: the change is stored", details)
	require.LessOrEqual(t, strings.Count(details, "failed: revoke node"), len(testReplicaNames))
}
