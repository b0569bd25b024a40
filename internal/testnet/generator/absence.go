package generator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// startAbsence stops the absent outsiders at the start of the current episode, unless they are down already.
func (b *builder) startAbsence() {
	if b.absenceLength != nil {
		return
	}
	b.absenceStart = b.start
	b.absenceLength = new(scenario.Seconds)
	who := selectValidators(scenario.SelectValidator, b.absent)
	b.addEvent(0, scenario.Event{Do: scenario.Kill, Who: who, For: b.absenceLength})
	b.outsiders = subtractLists(b.outsiders, b.absent)
}

// endAbsence restarts the absent outsiders, if they are down, at an offset from the start of the episode.
func (b *builder) endAbsence(offset scenario.Seconds) {
	if b.absenceLength == nil {
		return
	}
	*b.absenceLength = b.start + offset - b.absenceStart
	b.absenceLength = nil
	b.outsiders = slices.Sorted(slices.Values(slices.Concat(b.outsiders, b.absent)))
}

// canResume reports whether the running validators can complete a halt proof after all of their signers have
// restarted, those of restored from a backup. It restates docs/design/fault-model.md, so that it does not share a
// defect with the signer's thresholds.
func (b *builder) canResume(restored scenario.List) bool {
	// Weights are doubled, because a restored key counts half.
	sumWeight := func(numbers ...int) int64 { return b.sumPower(numbers) + b.sumPower(subtractLists(numbers, restored)) }
	running := slices.Concat(b.operator, b.outsiders)
	var largestWeight int64
	if b.sumPower(running) < b.totalPower {
		largestWeight = sumWeight(b.operator...)
		for _, number := range b.outsiders {
			largestWeight = max(largestWeight, sumWeight(number))
		}
	}
	return 3*sumWeight(running...) > 2*b.totalPower+max(2*b.totalPower, 3*largestWeight)
}

// addColdStartBelowThreshold returns a quorum that cannot prove that it may sign. It must wait for the absent
// outsiders.
func (b *builder) addColdStartBelowThreshold() bool {
	restored := drawElement(b, nil, b.operator)
	if b.absenceLength == nil || b.canResume(restored) {
		return false
	}
	if restored != nil {
		signers := []string{"signer"}
		b.addEvent(4, scenario.Event{Do: scenario.Restore, Who: signers, ID: b.addSnapshot(signers)})
	}
	const stopTime, restartTime scenario.Seconds = 3, 5
	b.addEvent(stopTime, scenario.Event{Do: b.drawStop(), Who: []string{"all"}, For: new(restartTime - stopTime)})
	b.addWindow(scenario.CheckHalted, restartTime+haltSettleTime, episodeLength)
	b.restored = restored
	return true
}
