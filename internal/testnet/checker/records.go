package checker

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
)

// slot is what a key may sign once.
type slot struct {
	key      chain.PublicKey
	position chain.Position
}

// signedValue is one distinct byte string that was signed in a slot.
type signedValue struct {
	signBytes string
	block     chain.Hash
	signer    string
	time      history.Time // of the first release
}

// records is a history, indexed. The order of its lines does not matter, except among the load's.
type records struct {
	run           *history.Run
	layout        *layout.Layout
	proposalTimes map[chain.Position]history.Time
	// recordCounts has the number of signatures and commits of each process.
	recordCounts map[string]int
	launches     []history.Launch
	inventories  []history.Inventory
	answers      []history.Answer
	misbehaviors []history.Misbehavior
	signatures   map[slot][]signedValue
	skipCount    int
	commits      map[int64][]history.Commit
	states       map[int64][]history.State
	blocks       map[int64]history.Block
	validators   map[chain.Hash]history.Validators
	signRequests []history.SignRequest
	events       []history.Event
	migrations   []history.Migration
	exits        []history.Exit
	statuses     []history.Status
	stakes       []history.Stake
	usages       []history.Usage
	traffic      []history.Traffic
	load         *load.Checker
	hasLoad      bool
}

func readRecords(paths []string) (*records, error) {
	records := &records{
		signatures: map[slot][]signedValue{}, commits: map[int64][]history.Commit{}, states: map[int64][]history.State{},
		blocks: map[int64]history.Block{}, validators: map[chain.Hash]history.Validators{}, load: load.NewChecker(),
		proposalTimes: map[chain.Position]history.Time{}, recordCounts: map[string]int{},
	}
	handlers := history.Handlers{}
	history.AddHandler(handlers, records.addRun)
	history.AddHandler(handlers, records.addSignature)
	history.AddHandler(handlers, records.addValidators)
	history.AddConsumer(handlers, func(history.Skip) { records.skipCount++ })
	history.AddConsumer(handlers, func(commit history.Commit) {
		records.recordCounts[commit.Node]++
		records.commits[commit.Height] = append(records.commits[commit.Height], commit)
	})
	history.AddConsumer(handlers, func(state history.State) {
		records.states[state.Height] = append(records.states[state.Height], state)
	})
	history.AddConsumer(handlers, func(block history.Block) { records.blocks[block.Height] = block })
	addCollector(handlers, &records.signRequests)
	addCollector(handlers, &records.events)
	addCollector(handlers, &records.launches)
	addCollector(handlers, &records.inventories)
	addCollector(handlers, &records.answers)
	addCollector(handlers, &records.misbehaviors)
	addCollector(handlers, &records.migrations)
	addCollector(handlers, &records.exits)
	addCollector(handlers, &records.statuses)
	addCollector(handlers, &records.stakes)
	addCollector(handlers, &records.usages)
	addCollector(handlers, &records.traffic)
	return records, history.ReadLines(paths, func(line history.Line) error {
		if !load.IsRecordType(line.Type) {
			return handlers.Dispatch(line)
		}
		var record load.Record
		if err := json.Unmarshal(line.Text, &record); err != nil {
			return fmt.Errorf("decode %s record: %w", line.Type, err)
		}
		records.load.Add(record)
		records.hasLoad = true
		return nil
	})
}

func addCollector[R history.Record](handlers history.Handlers, list *[]R) {
	history.AddConsumer(handlers, func(record R) { *list = append(*list, record) })
}

func (r *records) addRun(run history.Run) error {
	switch {
	case run.Version != history.Version:
		return fmt.Errorf("history version is %d, expected %d", run.Version, history.Version)
	case r.run != nil && r.run.Start != run.Start:
		return fmt.Errorf("the history mixes runs that started at %d and at %d", r.run.Start, run.Start)
	case run.Scenario == nil:
		return errors.New("the run record has no scenario")
	}
	if err := run.Scenario.Validate(); err != nil {
		return fmt.Errorf("scenario in the run record: %w", err)
	}
	if expected := len(run.Scenario.ListPowers()); len(run.Keys) != expected {
		return fmt.Errorf("the run record has %d keys, expected %d", len(run.Keys), expected)
	}
	r.run = &run
	var err error
	r.layout, err = layout.New(run.Scenario)
	return err
}

func (r *records) addValidators(set history.Validators) error {
	if len(set.Keys) != len(set.Powers) {
		return fmt.Errorf("validator set %v has %d keys and %d powers", set.Hash, len(set.Keys), len(set.Powers))
	}
	r.validators[set.Hash] = set
	return nil
}

func (r *records) addSignature(signature history.Signature) error {
	message, err := signature.DecodeMessage()
	if err != nil {
		return err
	}
	r.recordCounts[signature.Signer]++
	if message.Step == chain.StepProposal {
		earlier := cmp.Or(r.proposalTimes[message.Position], signature.Time)
		r.proposalTimes[message.Position] = min(earlier, signature.Time)
	}
	slot := slot{signature.PublicKey, message.Position}
	values := r.signatures[slot]
	for index, value := range values {
		if value.signBytes == string(signature.SignBytes) {
			values[index].time = min(value.time, signature.Time)
			return nil
		}
	}
	r.signatures[slot] = append(values, signedValue{
		string(signature.SignBytes), message.Block.Hash, signature.Signer, signature.Time,
	})
	return nil
}
