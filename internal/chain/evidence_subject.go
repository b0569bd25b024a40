package chain

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// EvidenceSubject is a key that evidence may name. The state keeps one for each former validator and
// each offender until all of its offences would have expired.
type EvidenceSubject struct {
	// Validator has the key's power in the last set that listed it.
	Validator
	// LastActiveHeight is the height at which the key left the set or was last punished.
	LastActiveHeight int64
	// PunishedHeight is the highest height whose offences a committed block has already covered: that of the latest
	// offence, or before RulesV4 the height below the block with the evidence.
	PunishedHeight int64
	// OffenseHeight is the lowest such height. An earlier offence may have had stake that has left since.
	OffenseHeight int64
	// ListedHeights is immutable, and has the height of each committed offence. It is empty beyond MaxListedOffenses, or
	// if the first precedes RulesV5. All heights from OffenseHeight to PunishedHeight then count as punished.
	ListedHeights []int64
}

// MaxListedOffenses is the number of a key's offences that are punished one by one. A validator can sign any number
// for free, so further ones must not need evidence: decoys could otherwise hide a real one.
const MaxListedOffenses = 16

func (s EvidenceSubject) isPunished(height int64) bool {
	return s.OffenseHeight <= height && height <= s.PunishedHeight &&
		(len(s.ListedHeights) == 0 || slices.Contains(s.ListedHeights, height))
}

// listOffense returns ListedHeights after an offence at height.
func (s EvidenceSubject) listOffense(height int64) []int64 {
	if len(s.ListedHeights) == MaxListedOffenses || len(s.ListedHeights) == 0 && s.PunishedHeight != 0 {
		return nil
	}
	return append(slices.Clone(s.ListedHeights), height)
}

func compareSubjectAddress(subject EvidenceSubject, address Address) int {
	return bytes.Compare(subject.Address[:], address[:])
}

func (s *State) isEvidenceExpired(height int64) bool {
	if s.History != nil {
		return height <= s.History.expiredHeight
	}
	return s.Height+1-height > s.Params.MaxEvidenceAgeBlocks
}

func (s *State) findEvidenceSubject(address Address) (EvidenceSubject, bool) {
	var subject EvidenceSubject
	index, found := slices.BinarySearchFunc(s.EvidenceSubjects, address, compareSubjectAddress)
	if found {
		subject = s.EvidenceSubjects[index]
	}
	if index, isMember := s.Validators.IndexOf(address); isMember {
		subject.Validator, found = s.Validators.At(index), true
	}
	return subject, found
}

// advanceEvidenceSubjects returns the subjects after the next block, which carries evidence.
func (s *State) advanceEvidenceSubjects(evidence []*Evidence) []EvidenceSubject {
	isExpired := func(subject EvidenceSubject) bool { return s.isEvidenceExpired(subject.LastActiveHeight) }
	isSetChanging := s.Validators.Hash() != s.NextValidators.Hash()
	if len(evidence) == 0 && !isSetChanging && !slices.ContainsFunc(s.EvidenceSubjects, isExpired) {
		return s.EvidenceSubjects
	}
	subjects := map[Address]EvidenceSubject{}
	for _, subject := range s.EvidenceSubjects {
		if !isExpired(subject) {
			subjects[subject.Address] = subject
		}
	}
	refreshSubject := func(address Address) EvidenceSubject {
		subject, _ := s.findEvidenceSubject(address)
		subject.LastActiveHeight = s.Height + 1
		return subject
	}
	for _, validator := range s.Validators.validators {
		if _, remains := s.NextValidators.IndexOf(validator.Address); !remains {
			subjects[validator.Address] = refreshSubject(validator.Address)
		}
	}
	for _, item := range evidence {
		subject := refreshSubject(GetOffender(item))
		if updated, found := subjects[subject.Address]; found {
			subject.OffenseHeight, subject.PunishedHeight = updated.OffenseHeight, updated.PunishedHeight
			subject.ListedHeights = updated.ListedHeights
		}
		if s.Rules >= RulesV5 {
			subject.ListedHeights = subject.listOffense(item.Height())
		}
		if s.Rules >= RulesV3 && (subject.PunishedHeight == 0 || item.Height() < subject.OffenseHeight) {
			subject.OffenseHeight = item.Height()
		}
		subject.PunishedHeight = max(subject.PunishedHeight, item.Height())
		if s.Rules < RulesV4 {
			subject.PunishedHeight = s.Height
		}
		subjects[subject.Address] = subject
	}
	return slices.SortedFunc(maps.Values(subjects), func(a, b EvidenceSubject) int {
		return compareSubjectAddress(a, b.Address)
	})
}

func evidenceSubjectsToProto(subjects []EvidenceSubject) []*chainpb.EvidenceSubject {
	var wire []*chainpb.EvidenceSubject
	for _, subject := range subjects {
		wire = append(wire, &chainpb.EvidenceSubject{
			PublicKey: subject.PublicKey[:], Power: subject.Power,
			LastActiveHeight: subject.LastActiveHeight, PunishedHeight: subject.PunishedHeight,
			OffenseHeight: subject.OffenseHeight, ListedHeights: subject.ListedHeights,
		})
	}
	return wire
}

func evidenceSubjectsFromProto(wire []*chainpb.EvidenceSubject) ([]EvidenceSubject, error) {
	var subjects []EvidenceSubject
	for index, entry := range wire {
		subject := EvidenceSubject{
			LastActiveHeight: entry.GetLastActiveHeight(), PunishedHeight: entry.GetPunishedHeight(),
			OffenseHeight: entry.GetOffenseHeight(), ListedHeights: entry.GetListedHeights(),
		}
		if err := CopyExact("evidence subject key", subject.PublicKey[:], entry.GetPublicKey()); err != nil {
			return nil, err
		}
		subject.Address, subject.Power = subject.PublicKey.Address(), entry.GetPower()
		if index > 0 && compareSubjectAddress(subjects[index-1], subject.Address) >= 0 {
			return nil, fmt.Errorf("evidence subject %d is not in ascending address order", index)
		}
		subjects = append(subjects, subject)
	}
	return subjects, nil
}
