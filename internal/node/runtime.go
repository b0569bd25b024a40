package node

import (
	"context"
	"os"

	"github.com/haltsafe/haltsafe/internal/platform"
)

// ConfigureRuntime adapts the Go runtime to a process that runs nothing but a node. GOMAXPROCS overrides it.
func ConfigureRuntime(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" {
		platform.AdaptThreadCount(ctx)
	}
}
