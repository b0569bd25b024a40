package gossip

import (
	"math"
	"time"
)

const (
	// An age of n on the wire means n*n*ageUnit: steps of 20 ms at half a second, and a range of 16 s.
	ageUnit    = 250 * time.Microsecond
	unknownAge = math.MaxUint8
	neverHeard = -time.Hour
)

// sighting is the latest report about one validator, on this node's monotonic clock.
type sighting struct {
	// heardAt is at or before the time at which some node heard from the validator. reportedAt is
	// when this node learned of that.
	heardAt, reportedAt time.Duration
}

// sightings has one entry per tracked validator.
type sightings []sighting

func (s sightings) record(index int, heardAt, now time.Duration) {
	if heardAt > s[index].heardAt {
		s[index] = sighting{heardAt: heardAt, reportedAt: now}
	}
}

// encodeAges rounds each age up.
func (s sightings) encodeAges(now time.Duration) []byte {
	ages := make([]byte, len(s))
	for index, entry := range s {
		ages[index] = byte(min(unknownAge, math.Ceil(math.Sqrt(float64(now-entry.heardAt)/float64(ageUnit)))))
	}
	return ages
}

// mergeAges counts the ages from askedAt, when this node asked, not from when the answer arrived.
// Otherwise each hop would hide its transit time, and a loop could keep a dead validator fresh.
func (s sightings) mergeAges(ages []byte, askedAt, now time.Duration) {
	if len(ages) != len(s) {
		return
	}
	for index, age := range ages {
		if age != unknownAge {
			s.record(index, askedAt-time.Duration(age)*time.Duration(age)*ageUnit, now)
		}
	}
}

// reorder returns the table whose entry i is entry oldIndexes[i] of this one, or empty where that is negative.
func (s sightings) reorder(oldIndexes []int) sightings {
	reordered := make(sightings, len(oldIndexes))
	for index, oldIndex := range oldIndexes {
		reordered[index] = sighting{heardAt: neverHeard, reportedAt: neverHeard}
		if oldIndex >= 0 {
			reordered[index] = s[oldIndex]
		}
	}
	return reordered
}
