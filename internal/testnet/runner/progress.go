package runner

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

const (
	progressInterval = 5 * time.Second
	// slowEventTime is the time to apply an event above which the progress line mentions it.
	slowEventTime = 500 * time.Millisecond
)

// progress prints lines that start with the time since time 0.
type progress struct {
	output io.Writer
	mutex  sync.Mutex
	start  time.Time
}

func (progress *progress) setStart(start time.Time) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	progress.start = start
}

func (progress *progress) printLine(format string, arguments ...any) {
	progress.printLineAt(time.Now(), fmt.Sprintf(format, arguments...))
}

func (progress *progress) printLineAt(instant time.Time, text string) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.output == nil {
		return
	}
	if !progress.start.IsZero() {
		text = fmt.Sprintf("%6.1f s  %s", instant.Sub(progress.start).Seconds(), text)
	}
	_, _ = fmt.Fprintln(progress.output, text) // A closed terminal must not fail the run.
}

func (progress *progress) printEvent(event history.Event) {
	text := event.Description
	if event.TriggerTimedOut {
		text += " (trigger timed out)"
	}
	if event.Duration > slowEventTime {
		text += fmt.Sprintf(" (took %.1f s)", event.Duration.Seconds())
	}
	if event.Error != "" {
		text += " FAILED: " + event.Error
	}
	progress.printLineAt(time.Unix(0, int64(event.Time)), text)
}

func (progress *progress) printHeights(ctx context.Context, network *localnet.Network) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for previous := network.GetHeight(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		height, nodes, behindCount := network.GetHeight(), network.ListRunningNodes(), 0
		for _, member := range nodes {
			if member.Conditions.Height.Load() < height-1 {
				behindCount++
			}
		}
		progress.printLine("  height %d (+%d), %d nodes running, %d behind", height, height-previous, len(nodes), behindCount)
		previous = height
	}
}
