package execution

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxEarliestOffenses is how many of a key's earliest offenses the pool keeps beside its latest. Once the latest and
// chain.MaxListedOffenses earlier ones commit, they cover all others. The earliest may expire first, however, so an
// offense is dropped only in favor of earlier ones that stay punishable for most of this many blocks.
const maxEarliestOffenses = 64

// offenseList is the immutable evidence against one key, with one item per height, in ascending order.
type offenseList []*chain.Evidence

// findIndex returns where an offense of height belongs, and whether the list would keep it.
func (l offenseList) findIndex(height int64) (index int, isNeeded bool) {
	index, found := slices.BinarySearchFunc(l, height, func(item *chain.Evidence, height int64) int {
		return cmp.Compare(item.Height(), height)
	})
	return index, !found && (index < maxEarliestOffenses || index == len(l))
}

func (l offenseList) withEvidence(evidence *chain.Evidence) offenseList {
	if index, isNeeded := l.findIndex(evidence.Height()); isNeeded {
		l = slices.Insert(slices.Clone(l), index, evidence)
		return slices.Delete(l, min(maxEarliestOffenses, len(l)-1), len(l)-1)
	}
	return l
}

// selectPunishable returns the offenses up to maxHeight that state can still punish.
func (l offenseList) selectPunishable(state *chain.State, maxHeight int64) offenseList {
	return slices.DeleteFunc(slices.Clone(l), func(evidence *chain.Evidence) bool {
		_, err := state.CheckEvidenceSubject(evidence)
		return err != nil || evidence.Height() > maxHeight
	})
}

func (p *pool) addEvidence(state *chain.State, evidence *chain.Evidence, isLocal bool) error {
	// Evidence.Bytes and the sign bytes of a vote panic for a time that protobuf cannot represent.
	if _, err := evidence.ToProto().Marshal(); err != nil {
		return fmt.Errorf("malformed evidence: %w", err)
	}
	if err := state.VerifyEvidence(evidence); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	offender := chain.GetOffender(evidence)
	known := p.evidence[offender]
	// A peer's item may replace a local one, so the node forwards the whole list.
	p.evidence[offender] = poolEntry[offenseList]{known.item.withEvidence(evidence), isLocal || known.isLocal}
	if _, isNeeded := known.item.findIndex(evidence.Height()); isLocal && (isNeeded || !known.isLocal) {
		p.forwardSignal.Send()
		p.evidenceSignal.Send()
	}
	return nil
}

// needsEvidence reports whether the pool would keep evidence if it is valid.
func (p *pool) needsEvidence(evidence *chain.Evidence) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isNeeded := p.evidence[chain.GetOffender(evidence)].item.findIndex(evidence.Height())
	return isNeeded
}

// dropStaleEvidence requires mutex.
func (p *pool) dropStaleEvidence(state *chain.State) {
	for offender, entry := range p.evidence {
		p.evidenceSignal.Send()
		if entry.item = entry.item.selectPunishable(state, state.Height+1); len(entry.item) > 0 {
			p.evidence[offender] = entry
		} else {
			delete(p.evidence, offender)
		}
	}
}

// getLocalOffenses returns the lists that this node forwards, by the text of the offender's address.
func (p *pool) getLocalOffenses() map[string]offenseList {
	offenses := map[string]offenseList{}
	for _, list := range listItems(p, p.evidence, true, math.MaxInt) {
		offenses[chain.GetOffender(list[0]).String()] = list
	}
	return offenses
}

// listLocalEvidence returns up to limit items in random order, so that none is always left out.
func (p *pool) listLocalEvidence(limit int) []*chain.Evidence {
	items := slices.Concat(listItems(p, p.evidence, true, limit)...)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(len(items), limit)]
}

// listValidEvidence returns the earliest offense of each key, and its latest if the rules allow a second item.
func (p *pool) listValidEvidence(state *chain.State) []*chain.Evidence {
	var valid []*chain.Evidence
	for _, offenses := range listItems(p, p.evidence, false, MaxBlockEvidence) {
		offenses = offenses.selectPunishable(state, state.Height)
		if len(offenses) > 0 {
			valid = append(valid, state.StampEvidence(offenses[0]))
		}
		if len(offenses) > 1 && getMaxEvidencePerKey(state.Rules) > 1 {
			valid = append(valid, state.StampEvidence(offenses[len(offenses)-1]))
		}
	}
	return valid[:min(len(valid), MaxBlockEvidence)]
}
