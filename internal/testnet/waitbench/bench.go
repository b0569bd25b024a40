// Package waitbench times what users wait for besides blocks and signatures: start-up, catch-up, state
// sync, RPC queries and the key commands. Every node and replica is a real process.
package waitbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"time"
)

// suiteTimeout bounds one run of one suite.
const suiteTimeout = 10 * time.Minute

// Options configure MeasureAll.
type Options struct {
	// Executable is the haltsafe binary.
	Executable string
	// Filter selects suites by name.
	Filter   *regexp.Regexp
	RunCount int
	// AbsenceBlockCount is the number of blocks that a node misses before it catches up.
	AbsenceBlockCount int64
	// Progress receives a line for each measurement.
	Progress io.Writer
}

// Result holds the duration of one step in each run.
type Result struct {
	Suite        string    `json:"suite"`
	Step         string    `json:"step"`
	Milliseconds []float64 `json:"ms"`
}

// suite is a sequence of steps that share their processes.
type suite struct {
	name    string
	measure func(context.Context, *bench) error
}

var suites = []suite{
	newNodeSuite(7, 1000, 10), newNodeSuite(7, 1_000_000, 3000), newNodeSuite(200, 100_000, 3000),
	newSetupSuite(60), newImportSuite(1), newImportSuite(600), newImportSuite(6000),
}

// bench collects the results. suiteName and directory belong to the suite that is running.
type bench struct {
	Options
	suiteName, directory string
	results              []Result
}

// MeasureAll runs the selected suites in turn, options.RunCount times.
func MeasureAll(ctx context.Context, options Options) ([]Result, error) {
	selected := slices.DeleteFunc(slices.Clone(suites), func(suite suite) bool {
		return !options.Filter.MatchString(suite.name)
	})
	if len(selected) == 0 {
		return nil, fmt.Errorf("no suite matches %q, expected a name such as %s or %s", options.Filter, suites[0].name,
			suites[len(suites)-1].name)
	}
	bench := &bench{Options: options}
	for range options.RunCount {
		for _, suite := range selected {
			if err := bench.runSuite(ctx, suite); err != nil {
				return nil, fmt.Errorf("suite %s: %w", suite.name, err)
			}
		}
	}
	return bench.results, nil
}

func (b *bench) runSuite(ctx context.Context, suite suite) (err error) {
	ctx, cancel := context.WithTimeout(ctx, suiteTimeout)
	defer cancel()
	b.suiteName = suite.name
	if b.directory, err = os.MkdirTemp("", "haltsafe-bench-"); err != nil {
		return err
	}
	return errors.Join(suite.measure(ctx, b), os.RemoveAll(b.directory))
}

// timeStep records the duration of step, unless it fails.
func (b *bench) timeStep(name string, step func() error) error {
	start := time.Now()
	if err := step(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	milliseconds := float64(time.Since(start).Microseconds()) / 1000
	index := slices.IndexFunc(b.results, func(result Result) bool {
		return result.Suite == b.suiteName && result.Step == name
	})
	if index < 0 {
		index, b.results = len(b.results), append(b.results, Result{Suite: b.suiteName, Step: name})
	}
	b.results[index].Milliseconds = append(b.results[index].Milliseconds, milliseconds)
	_, err := fmt.Fprintf(b.Progress, "%s: %s took %.1f ms\n", b.suiteName, name, milliseconds)
	return err
}
