package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdueBlockIsSlowAndNotLive(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitEmptyBlocks(1)
	for _, test := range []struct {
		sinceCommit        time.Duration
		isHalted, expected bool
	}{{4 * time.Second, false, false}, {5 * time.Second, false, true}, {5 * time.Second, true, false}} {
		node.editStatus(func(status *Status) { status.SinceCommit, status.IsHalted = test.sinceCommit, test.isHalted })
		_, reply := node.sendRequest("/status", "")
		require.Contains(t, reply, fmt.Sprint(`"slow":`, test.expected), "%+v", test)
	}
}
