package node

import (
	"context"
	"os"

	"github.com/haltsafe/haltsafe/internal/platform"
)

// HugePageHeapBytes is the part of a node's heap that gets huge pages.
const HugePageHeapBytes = 512 << 20

// ConfigureRuntime adapts the Go runtime to a process that runs nothing but a node. GOMAXPROCS fixes its threads.
func ConfigureRuntime(ctx context.Context) {
	platform.RequestHugePages(HugePageHeapBytes)
	if os.Getenv("GOMAXPROCS") == "" {
		platform.AdaptThreadCount(ctx)
	}
}
