package journal

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This is an expected failure. The replica has released three signatures, and the audit record should hold them all.
func TestCrashLosesAuditEntries(t *testing.T) {
	for isPowerLoss, expectedCount := range map[bool]int{false: 2, true: 1} {
		config := Config{Replica: "a", Directory: t.TempDir(), MaxSize: 1 << 30, IsAudit: true}
		crashed := Open(config, time.Now())
		crashed.AddSignature(time.Now(), signPrecommit(1, 1))
		require.NoError(t, crashed.Flush())
		crashed.AddSignature(time.Now(), signPrecommit(2, 1))
		require.NoError(t, crashed.WriteTail())
		crashed.AddSignature(time.Now(), signPrecommit(3, 1))
		if isPowerLoss {
			require.NoError(t, os.Remove(crashed.getTailPath())) // It is never synced.
		}
		require.NoError(t, Open(config, time.Now()).Close())

		list, err := crashed.ReadSegments(Read{Replica: "a"})
		require.NoError(t, err)
		require.Equal(t, GapCrash, list.Gaps[0].Cause)
		entryCount := 0
		for _, segment := range list.Segments {
			result, err := crashed.ReadSegments(Read{Replica: "a", Name: segment.Name})
			require.NoError(t, err)
			lines, _ := exportContent(t, result.Content, 0)
			entryCount += strings.Count(lines, "\n")
		}
		require.Equal(t, expectedCount, entryCount, "isPowerLoss=%t", isPowerLoss)
	}
}
