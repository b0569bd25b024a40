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

func (p *progress) setStart(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.start = start
}

func (p *progress) printLine(format string, arguments ...any) {
	p.printLineAt(time.Now(), fmt.Sprintf(format, arguments...))
}

func (p *progress) printLineAt(instant time.Time, text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.output == nil {
		return
	}
	if !p.start.IsZero() {
		text = fmt.Sprintf("%6.1f s  %s", instant.Sub(p.start).Seconds(), text)
	}
	_, _ = fmt.Fprintln(p.output, text) // A closed terminal must not fail the run.
}

func (p *progress) printEvent(event history.Event) {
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
	p.printLineAt(time.Unix(0, int64(event.Time)), text)
}

func (p *progress) printHeights(ctx context.Context, network *localnet.Network) {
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
		p.printLine("  height %d (+%d), %d nodes running, %d behind", height, height-previous, len(nodes), behindCount)
		previous = height
	}
}
