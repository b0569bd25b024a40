// Package simulator runs the production node driver, signer session and replica against a
// virtual clock, network and disk. A seed determines the network, the faults and every delay, so a
// failing seed replays exactly. Safety is checked at every signature and decision, and liveness
// after the faults end. docs/testing/simulator.md lists what is real and what is modelled.
package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// Options change what a run reports, and the size of its network.
type Options struct {
	// ValidatorCount replaces the random size, of 1 to 7, in the profiles that have one.
	ValidatorCount int
	// Trace receives a line per event, and with TraceFrames also every frame of the signer protocol.
	Trace       io.Writer
	TraceFrames bool
}

// Result is the outcome of one seed.
type Result struct {
	Seed    uint64   `json:"seed"`
	Profile string   `json:"profile"`
	Failure *Failure `json:"failure,omitempty"`

	simulatedTime, resumeTime time.Duration
	counters                  [counterCount]int64
	// digest is equal in two runs only if they released the same signatures at the same times.
	digest uint64
}

// Every layoutPeriod seeds, the layout alternates between a node for each key and one for all keys of an operator.
const layoutPeriod = 1000

// Run simulates one seed.
func Run(seed uint64, options Options) Result {
	profile := chooseProfile(seed)
	result := runWorld(seed, options, func(world *world) {
		world.sharesNodes = seed/layoutPeriod%2 == 1
		world.lacksWindows = seed/uint64(len(profileMix))%3 == 2
		profile.run(world, options.ValidatorCount)
	})
	result.Profile = profile.name
	return result
}

// runWorld runs script on an empty world. A violation or a panic of the simulated code ends it.
func runWorld(seed uint64, options Options, script func(*world)) (result Result) {
	world := &world{
		network: network{scheduler: &scheduler{random: rand.New(rand.NewPCG(seed, 0))}},
		trace:   options.Trace, tracesFrames: options.Trace != nil && options.TraceFrames,
	}
	defer func() {
		world.counters[counterTasks] = world.taskCount
		result = Result{
			Seed: seed, simulatedTime: world.now, resumeTime: world.resumeTime, counters: world.counters,
			digest: world.checker.digest,
		}
		switch cause := recover().(type) {
		case nil:
			result.Failure = world.checker.deferredFailure
		case *Failure:
			result.Failure = cause
		default:
			result.Failure = &Failure{
				Kind: failurePanic, Message: fmt.Sprintf("at %v: %v\n%s", world.now, cause, debug.Stack()),
			}
		}
	}()
	script(world)
	return result
}
