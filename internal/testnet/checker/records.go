package checker

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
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
	run          *history.Run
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
	}
	handlers := history.Handlers{}
	history.AddHandler(handlers, records.addRun)
	history.AddHandler(handlers, records.addSignature)
	history.AddHandler(handlers, records.addValidators)
	addConsumer(handlers, func(history.Skip) { records.skipCount++ })
	addConsumer(handlers, func(commit history.Commit) {
		records.commits[commit.Height] = append(records.commits[commit.Height], commit)
	})
	addConsumer(handlers, func(state history.State) { records.states[state.Height] = append(records.states[state.Height], state) })
	addConsumer(handlers, func(block history.Block) { records.blocks[block.Height] = block })
	addCollector(handlers, &records.signRequests)
	addCollector(handlers, &records.events)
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

func addConsumer[R history.Record](handlers history.Handlers, consume func(R)) {
	history.AddHandler(handlers, func(record R) error {
		consume(record)
		return nil
	})
}

func addCollector[R history.Record](handlers history.Handlers, list *[]R) {
	addConsumer(handlers, func(record R) { *list = append(*list, record) })
}

func (records *records) addRun(run history.Run) error {
	switch {
	case run.Version != history.Version:
		return fmt.Errorf("history version is %d, expected %d", run.Version, history.Version)
	case records.run != nil && records.run.Start != run.Start:
		return fmt.Errorf("the history mixes runs that started at %d and at %d", records.run.Start, run.Start)
	case run.Scenario == nil:
		return errors.New("the run record has no scenario")
	}
	if err := run.Scenario.Validate(); err != nil {
		return fmt.Errorf("scenario in the run record: %w", err)
	}
	if expected := len(run.Scenario.ListPowers()); len(run.Keys) != expected {
		return fmt.Errorf("the run record has %d keys, expected %d", len(run.Keys), expected)
	}
	records.run = &run
	return nil
}

func (records *records) addValidators(set history.Validators) error {
	if len(set.Keys) != len(set.Powers) {
		return fmt.Errorf("validator set %v has %d keys and %d powers", set.Hash, len(set.Keys), len(set.Powers))
	}
	records.validators[set.Hash] = set
	return nil
}

func (records *records) addSignature(signature history.Signature) error {
	message, err := signature.DecodeMessage()
	if err != nil {
		return err
	}
	slot := slot{signature.PublicKey, message.Position}
	values := records.signatures[slot]
	for index, value := range values {
		if value.signBytes == string(signature.SignBytes) {
			values[index].time = min(value.time, signature.Time)
			return nil
		}
	}
	records.signatures[slot] = append(values, signedValue{string(signature.SignBytes), message.Block.Hash, signature.Signer, signature.Time})
	return nil
}
