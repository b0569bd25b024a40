package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			cursor := ReplicaCursor{Offsets: map[string]int64{}, Time: test.cursorTime}
			require.Equal(t, []journal.Gap{gap}, cursor.selectNewGaps(gaps, copies))

			for segmentName := range copies {
				cursor.Offsets[segmentName] = 0
			}
			cursor.Time = getTime(40)
			require.Empty(t, cursor.selectNewGaps(gaps, copies))
		})
	}
}
