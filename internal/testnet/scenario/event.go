package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Action is the `do` field of an event.
type Action string

// The actions of the file format.
const (
	Kill         Action = "kill"
	PowerLoss    Action = "power_loss"
	Pause        Action = "pause"
	Cut          Action = "cut"
	Delay        Action = "delay"
	Throttle     Action = "throttle"
	Clock        Action = "clock"
	SlowDisk     Action = "slow_disk"
	DiskError    Action = "disk_error"
	Snapshot     Action = "snapshot"
	Restore      Action = "restore"
	Wipe         Action = "wipe"
	Clone        Action = "clone"
	Equivocate   Action = "equivocate"
	Misbehave    Action = "misbehave"
	Migrate      Action = "migrate"
	RepeatImport Action = "repeat_import"
	Point        Action = "point"
	Probe        Action = "probe"
)

// Trigger is the `on` field of an event.
type Trigger string

// The triggers of the file format.
const (
	OnPrevote     Trigger = "prevote"
	OnPrecommit   Trigger = "precommit"
	OnCommit      Trigger = "commit"
	OnKeyReleased Trigger = "key_released"
)

// TriggerTimeout is the longest time for which a trigger holds its event.
const TriggerTimeout = 3 * time.Second

// Event is one entry of the timeline.
type Event struct {
	At Seconds `json:"at_s"`
	Do Action  `json:"do"`
	// For is the length of the event. Without it, the event lasts until the end of the run.
	For   *Seconds `json:"for_s,omitempty"`
	On    Trigger  `json:"on,omitempty"`
	Times int      `json:"times,omitempty"`
	Every Seconds  `json:"every_s,omitempty"`

	Who            []string           `json:"who,omitzero"`
	A              []string           `json:"a,omitzero"`
	B              []string           `json:"b,omitzero"`
	Tell           []string           `json:"tell,omitzero"`
	OneWay         bool               `json:"one_way,omitempty"`
	ExtraRoundTrip *Milliseconds      `json:"extra_rtt_ms,omitempty"`
	Offset         *Seconds           `json:"offset_s,omitempty"`
	FlushTime      *Milliseconds      `json:"fsync_ms,omitempty"`
	Rate           *MegabitsPerSecond `json:"mbit_s,omitempty"`
	ID             string             `json:"id,omitempty"`
	Behavior       Behavior           `json:"behavior,omitempty"`
	Silent         bool               `json:"silent,omitempty"`
	To             string             `json:"to,omitempty"`
	Source         string             `json:"source,omitempty"`
	Target         string             `json:"target,omitempty"`
}

// actionFields lists the fields of each action, besides those that every event may have.
var actionFields = map[Action]struct{ required, optional []string }{
	Kill:         {required: []string{"who"}},
	PowerLoss:    {required: []string{"who"}},
	Pause:        {required: []string{"who"}},
	Cut:          {required: []string{"a", "b"}, optional: []string{"one_way"}},
	Delay:        {required: []string{"a", "b", "extra_rtt_ms"}, optional: []string{"one_way"}},
	Throttle:     {required: []string{"who", "mbit_s"}},
	Clock:        {required: []string{"who", "offset_s"}},
	SlowDisk:     {required: []string{"who", "fsync_ms"}},
	DiskError:    {required: []string{"who"}},
	Snapshot:     {required: []string{"who", "id"}},
	Restore:      {required: []string{"who", "id"}, optional: []string{"silent"}},
	Wipe:         {required: []string{"who"}},
	Clone:        {required: []string{"who", "id", "to"}, optional: []string{"silent"}},
	Equivocate:   {required: []string{"who"}},
	Misbehave:    {required: []string{"who", "behavior"}},
	Migrate:      {required: []string{"source", "target"}, optional: []string{"id", "tell"}},
	RepeatImport: {optional: []string{"id", "source", "target"}},
	Point:        {required: []string{"who", "target"}},
	Probe:        {},
}

// listFields returns the action-specific fields that are set, as text keyed by name.
func (e Event) listFields() map[string]string {
	fields := map[string]string{}
	for name, selectors := range map[string][]string{"who": e.Who, "a": e.A, "b": e.B, "tell": e.Tell} {
		if selectors != nil {
			fields[name] = strings.Join(selectors, "+")
		}
	}
	for name, text := range map[string]string{
		"id": e.ID, "to": e.To, "source": e.Source, "target": e.Target, "behavior": string(e.Behavior),
	} {
		if text != "" {
			fields[name] = text
		}
	}
	for name, isSet := range map[string]bool{"one_way": e.OneWay, "silent": e.Silent} {
		if isSet {
			fields[name] = "true"
		}
	}
	for name, number := range map[string]*float64{
		"extra_rtt_ms": (*float64)(e.ExtraRoundTrip), "offset_s": (*float64)(e.Offset),
		"fsync_ms": (*float64)(e.FlushTime), "mbit_s": (*float64)(e.Rate),
	} {
		if number != nil {
			fields[name] = fmt.Sprint(*number)
		}
	}
	return fields
}

// String describes the action and its arguments on one line.
func (e Event) String() string {
	fields, words := e.listFields(), []string{string(e.Do)}
	for _, name := range slices.Concat(actionFields[e.Do].required, actionFields[e.Do].optional) {
		if value, isSet := fields[name]; isSet {
			words = append(words, name+"="+value)
		}
	}
	return strings.Join(words, " ")
}

// ValidateEvent verifies the fields of one event against the scenario's network.
func (s *Scenario) ValidateEvent(event Event) error {
	if err := event.validateFields(); err != nil {
		return err
	}
	if err := event.validateValues(); err != nil {
		return err
	}
	for _, text := range slices.Concat(event.Who, event.A, event.B, event.Tell) {
		if _, err := s.ParseSelector(text); err != nil {
			return err
		}
	}
	for _, cluster := range []string{event.Source, event.Target} {
		if cluster != "" && !s.Operator.Signers.Contains(cluster) {
			return fmt.Errorf("cluster %q is not in operator.signers", cluster)
		}
	}
	return nil
}

func (e Event) validateFields() error {
	expected, isKnown := actionFields[e.Do]
	if !isKnown {
		return fmt.Errorf("unknown event %q, expected one of %v", e.Do, slices.Sorted(maps.Keys(actionFields)))
	}
	fields := e.listFields()
	for _, name := range expected.required {
		if _, isSet := fields[name]; !isSet {
			return fmt.Errorf("%s requires the field %q", e.Do, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(expected.required, name) && !slices.Contains(expected.optional, name) {
			return fmt.Errorf("%s does not take the field %q", e.Do, name)
		}
	}
	return nil
}

func (e Event) validateValues() error {
	triggers := []Trigger{OnPrevote, OnPrecommit, OnCommit, OnKeyReleased}
	switch {
	case e.On != "" && !slices.Contains(triggers, e.On):
		return fmt.Errorf("unknown trigger %q, expected one of %v", e.On, triggers)
	case e.Behavior != "" && !slices.Contains(Behaviors[:], e.Behavior):
		return fmt.Errorf("unknown behavior %q, expected one of %v", e.Behavior, Behaviors)
	case e.Times > 1 && e.Every <= 0:
		return fmt.Errorf("times is %d, which requires a positive every_s", e.Times)
	case e.Times == 0 && e.Every != 0:
		return fmt.Errorf("every_s is %v, which requires times", e.Every)
	case e.Do == Migrate && e.Source == e.Target:
		return fmt.Errorf("source and target are both %q", e.Source)
	}
	return cmp.Or(
		checkRange("at_s", e.At, 0, MaxDuration),
		checkRange("every_s", e.Every, 0, MaxDuration),
		checkRange("times", e.Times, 0, MaxRepetitions),
		checkOptionalRange("for_s", e.For, 0, MaxDuration),
		checkOptionalRange("extra_rtt_ms", e.ExtraRoundTrip, 0, maxLatency),
		checkOptionalRange("fsync_ms", e.FlushTime, 0, maxLatency),
		checkOptionalRange("mbit_s", e.Rate, minLinkRate, maxLinkRate),
		checkOptionalRange("offset_s", e.Offset, -maxClockOffset, maxClockOffset),
	)
}

// ExpandTimeline returns one event per repetition, ordered by time and then by file order.
func (s *Scenario) ExpandTimeline() []Event {
	var events []Event
	for _, event := range s.Timeline {
		for repetition := range max(event.Times, 1) {
			instance := event
			instance.At += Seconds(repetition) * event.Every
			instance.Times, instance.Every = 0, 0
			events = append(events, instance)
		}
	}
	slices.SortStableFunc(events, func(first, second Event) int { return cmp.Compare(first.At, second.At) })
	return events
}
