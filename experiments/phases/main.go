// Command phases reads a scenario's history, and prints when half, 90% and all of the validators finish each phase of a
// height, and which finish last. See journal/decisions/where-the-time-goes.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// recording holds the earliest time of each signature and each decision.
type recording struct {
	run        history.Run
	signatures map[chain.Position]map[chain.PublicKey]history.Time
	decisions  map[int64]map[string]history.Time
	rounds     map[int64]int32
}

// completion is the time from a proposal until one node had finished a phase.
type completion struct {
	node  *layout.Process
	delay time.Duration
}

func main() {
	from := flag.Duration("from", 0, "start of the window, after time 0")
	to := flag.Duration("to", time.Hour, "end of the window")
	flag.Parse()
	recorded, err := readRecording(flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	network, err := layout.New(recorded.run.Scenario)
	if err != nil {
		log.Fatal(err)
	}
	phases := recorded.listCompletions(network, recorded.run.Start.Add(*from), recorded.run.Start.Add(*to))
	if len(phases[0]) == 0 {
		log.Fatalf("no height was proposed between %v and %v", *from, *to)
	}
	fmt.Printf("%d heights. Milliseconds after the proposal, at the median height (and at the slowest):\n", len(phases[0]))
	for index, name := range []string{"prevoted", "precommitted", "decided"} {
		printPhase(name, phases[index])
	}
}

func readRecording(paths []string) (*recording, error) {
	recorded := &recording{
		signatures: map[chain.Position]map[chain.PublicKey]history.Time{},
		decisions:  map[int64]map[string]history.Time{}, rounds: map[int64]int32{},
	}
	handlers := history.Handlers{}
	history.AddConsumer(handlers, func(run history.Run) { recorded.run = run })
	history.AddHandler(handlers, func(signature history.Signature) error {
		message, err := signature.DecodeMessage()
		storeEarliest(recorded.signatures, message.Position, signature.PublicKey, signature.Time)
		return err
	})
	history.AddConsumer(handlers, func(commit history.Commit) {
		if !commit.CaughtUp {
			storeEarliest(recorded.decisions, commit.Height, commit.Node, commit.Time)
			recorded.rounds[commit.Height] = commit.Round
		}
	})
	if err := history.ReadLines(paths, handlers.Dispatch); err != nil {
		return nil, err
	}
	if recorded.run.Scenario == nil {
		return nil, fmt.Errorf("histories %v have no run record", paths)
	}
	return recorded, nil
}

func storeEarliest[G, K comparable](groups map[G]map[K]history.Time, group G, key K, instant history.Time) {
	if groups[group] == nil {
		groups[group] = map[K]history.Time{}
	}
	if stored, found := groups[group][key]; !found || instant < stored {
		groups[group][key] = instant
	}
}

// listCompletions returns the prevotes, precommits and decisions of each height's deciding round, in order of time.
func (r *recording) listCompletions(network *layout.Layout, from, to history.Time) (phases [3][][]completion) {
	nodesByName, nodesByKey := map[string]*layout.Process{}, map[chain.PublicKey]*layout.Process{}
	for _, node := range network.Filter((*layout.Process).IsNode) {
		nodesByName[node.Name] = node
		for _, number := range node.ListValidators() {
			nodesByKey[r.run.Keys[number-1]] = cmp.Or(nodesByKey[r.run.Keys[number-1]], node)
		}
	}
	for height, round := range r.rounds {
		getSignatures := func(step chain.Step) map[chain.PublicKey]history.Time {
			return r.signatures[chain.Position{Height: height, Round: round, Step: step}]
		}
		for _, proposed := range getSignatures(chain.StepProposal) {
			if proposed >= from && proposed < to {
				phases[0] = append(phases[0], sortCompletions(getSignatures(chain.StepPrevote), nodesByKey, proposed))
				phases[1] = append(phases[1], sortCompletions(getSignatures(chain.StepPrecommit), nodesByKey, proposed))
				phases[2] = append(phases[2], sortCompletions(r.decisions[height], nodesByName, proposed))
			}
		}
	}
	return phases
}

func sortCompletions[K comparable](
	instants map[K]history.Time, nodes map[K]*layout.Process, start history.Time,
) (completions []completion) {
	for key, instant := range instants {
		completions = append(completions, completion{node: nodes[key], delay: instant.Sub(start)})
	}
	slices.SortFunc(completions, func(a, b completion) int { return cmp.Compare(a.delay, b.delay) })
	return completions
}

func printPhase(name string, heights [][]completion) {
	fmt.Printf("%-13s", name)
	for _, percentile := range []int{0, 50, 90, 100} {
		var delays []time.Duration
		for _, completions := range heights {
			delays = append(delays, completions[(len(completions)-1)*percentile/100].delay)
		}
		slices.Sort(delays)
		fmt.Printf("  %d%%: %d (%d)", percentile, delays[len(delays)/2].Milliseconds(), slices.Max(delays).Milliseconds())
	}
	lastCounts, tailCounts := map[string]int{}, map[string]int{}
	for _, completions := range heights {
		last := completions[len(completions)-1].node
		lastCounts[last.Name+"@"+last.Site]++
		for _, completed := range completions[len(completions)*9/10:] {
			tailCounts[completed.node.Site]++
		}
	}
	fmt.Printf("\n  most often last: %s\n  in the last tenth: %s\n", formatLargest(lastCounts), formatLargest(tailCounts))
}

// formatLargest lists the five largest counts.
func formatLargest(counts map[string]int) (text string) {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	for _, name := range names[:min(len(names), 5)] {
		text += fmt.Sprintf("%s %d; ", name, counts[name])
	}
	return text
}
