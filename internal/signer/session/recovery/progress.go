package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxNamedValidators bounds the absent validators that a status names.
const maxNamedValidators = 4

// descriptionIntervalPerValidator keeps the cost of descriptions, which is linear in the validators, constant.
const descriptionIntervalPerValidator = 20 * time.Millisecond

// description is the text of a Progress, with its inputs.
type description struct {
	text                    string
	entryCount, bundleCount int
	nextUpdate              time.Duration
}

// describeEntries describes a proof that needs the attestations of heightCount validator sets. That costs
// ten times as much as judging them, so it returns the last description until the next is due.
func (p *prover) describeEntries(entries []proof.Entry, heightCount int) string {
	last := &p.descriptions[heightCount-1]
	if last.text != "" && last.entryCount == len(entries) && last.bundleCount == p.addedCount ||
		p.context.Now < last.nextUpdate {
		return last.text
	}
	text := p.shared.descriptions.GetOrCompute(entries, descriptionID{heightCount, p.context.Now}, func() string {
		var tallies []proof.Tally
		for offset := range heightCount {
			tallies = append(tallies, p.attesters.CountEntries(entries, offset))
		}
		return describeProgress(p.view, tallies...)
	})
	interval := time.Duration(p.view.State.Validators.Len())*descriptionIntervalPerValidator + p.context.OverloadDelay
	*last = description{text, len(entries), p.addedCount, p.context.Now + interval}
	return last.text
}

// describeProgress says how much more power must attest, and whose, in the first of tallies that falls short.
func describeProgress(view *protocol.View, tallies ...proof.Tally) string {
	for offset, tally := range tallies {
		powers := tally.SumPowers()
		if powers.GetVerdict() != proof.Insufficient {
			continue
		}
		format := func(power int64) string { return fmt.Sprintf("%.1f%%", 100*float64(power)/float64(powers.Total)) }
		attested := fmt.Sprintf(
			"attestations hold %s of the %spower (%s continuous, %s intact, %s restored or just started)",
			format(powers.SumAttested()), []string{"", "next height's "}[offset],
			format(powers.Continuous), format(powers.Intact), format(powers.Restored))
		absent := listAbsent(tally)
		missingPower, suffices := computeMissingPower(tally, absent)
		if !suffices {
			return attested + "; no return of other validators can make up for that much restored power" +
				describeRestored(tally)
		}
		var names []string
		for _, member := range absent[:min(len(absent), maxNamedValidators)] {
			detail := format(member.Power)
			if index, found := view.State.Validators.IndexOf(member.Address); found && view.Reachable.Has(index) {
				detail += ", connected but not attesting"
			}
			names = append(names, fmt.Sprintf("%v (%s)", member.Address, detail))
		}
		if len(absent) > maxNamedValidators {
			names = append(names, fmt.Sprintf("%d more", len(absent)-maxNamedValidators))
		}
		return fmt.Sprintf("%s; %s more must return, from validators %s%s",
			attested, format(missingPower), strings.Join(names, ", "), describeRestored(tally))
	}
	return "attestations suffice once the absent validators have had the grace period to answer"
}

// describeRestored names the heaviest restored attesters, whose operators may be able to repair them.
func describeRestored(tally proof.Tally) string {
	var names []string
	for _, member := range tally {
		if member.State == protocol.StateRestored && len(names) < maxNamedValidators/2 {
			names = append(names, member.Address.String())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "; the restored include " + strings.Join(names, ", ")
}

// listAbsent returns the members that have not attested, heaviest first. Those of the operator with the most
// attesters come last, because they can raise the threshold by as much as they add.
func listAbsent(tally proof.Tally) proof.Tally {
	var largest uint64
	restarted := map[uint64]int64{}
	for _, member := range tally {
		if member.State == protocol.StateIntact || member.State == protocol.StateRestored {
			restarted[member.Operator] += member.Power
		}
		if restarted[member.Operator] > restarted[largest] {
			largest = member.Operator
		}
	}
	var others, ofLargest proof.Tally
	for _, member := range tally {
		if member.State == protocol.StateNone && member.Operator != largest {
			others = append(others, member)
		} else if member.State == protocol.StateNone {
			ofLargest = append(ofLargest, member)
		}
	}
	return append(others, ofLargest...)
}

// computeMissingPower returns the least power of absent, taken in order, that completes the proof if it returns intact.
func computeMissingPower(tally, absent proof.Tally) (power int64, suffices bool) {
	powers := tally.SumPowers()
	present := slices.DeleteFunc(slices.Clone(tally), func(m proof.Member) bool {
		return m.State == protocol.StateNone
	})
	present = slices.Grow(present, 2*len(absent))
	absentPower := powers.Total - powers.SumAttested()
	// The status shows a tenth of a percent.
	step := max(powers.Total/1000, 1)
	stepCount := int(absentPower/step) + 1
	index := sort.Search(stepCount+1, func(index int) bool {
		future, remaining := present, int64(index)*step
		for offset, member := range absent {
			if remaining == 0 {
				future = append(future, absent[offset:]...)
				break
			}
			returned := member
			returned.State = protocol.StateIntact
			returned.Operator = cmp.Or(member.Operator, protocol.GetTag([32]byte(member.PublicKey)))
			returned.Power = min(remaining, member.Power)
			member.Power -= returned.Power
			remaining -= returned.Power
			future = append(future, returned, member)
		}
		return future.SumPowers().GetVerdict() != proof.Insufficient
	})
	return min(int64(index)*step, absentPower), index <= stepCount
}
