// Package scenario defines, parses and validates scenario files: a network, a
// transaction load, a timeline of faults and the expected behavior. The format
// is documented in docs/testing/scenarios.md.
package scenario

import (
	"slices"
	"time"
)

// The operator's two data centers. A standby runs in the one that its primary does not.
const (
	SiteA = "dc-a"
	SiteB = "dc-b"
)

// Seconds is a duration, or an offset from time 0, in the unit of the file format.
type Seconds float64

// Duration converts seconds to a time.Duration.
func (s Seconds) Duration() time.Duration {
	return time.Duration(float64(s) * float64(time.Second))
}

// Milliseconds is a duration in the unit that the file format uses for latencies.
type Milliseconds float64

// Duration converts milliseconds to a time.Duration.
func (m Milliseconds) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// MegabitsPerSecond is the rate of a link.
type MegabitsPerSecond float64

// ToBitsPerSecond converts the rate.
func (m MegabitsPerSecond) ToBitsPerSecond() int64 { return int64(m * 1e6) }

// Scenario is the content of a scenario file.
type Scenario struct {
	Name     string  `json:"name"`
	About    string  `json:"about,omitempty"`
	Seed     int64   `json:"seed"`
	Duration Seconds `json:"duration_s"`
	// Stake lists [validator count, voting power] tiers.
	Stake         [][]int64     `json:"stake"`
	Operator      Operator      `json:"operator"`
	OutsiderSites []string      `json:"outsider_sites"`
	Network       *Network      `json:"network,omitempty"`
	Disk          *Disk         `json:"disk,omitempty"`
	Storage       *Storage      `json:"storage,omitempty"`
	Transactions  Transactions  `json:"tx"`
	Timeline      []Event       `json:"timeline"`
	Expect        []Expectation `json:"expect"`
}

// Network is the latency model. RoundTrips is keyed by two site names with a space between.
type Network struct {
	InsideSite    Milliseconds            `json:"inside_site_ms"`
	RoundTrips    map[string]Milliseconds `json:"rtt_ms"`
	JitterPercent float64                 `json:"jitter_pct"`
	LossPercent   float64                 `json:"loss_pct"`
	// NodeRate caps each process in each direction, if it is set.
	NodeRate *MegabitsPerSecond `json:"node_mbit_s,omitempty"`
	// SignerRate replaces NodeRate for signers, if it is set.
	SignerRate *MegabitsPerSecond `json:"signer_mbit_s,omitempty"`
}

// GetRoundTrip returns the round-trip time between two sites, and whether the model defines it.
func (n *Network) GetRoundTrip(first, second string) (time.Duration, bool) {
	for _, pair := range []string{first + " " + second, second + " " + first} {
		if roundTrip, found := n.RoundTrips[pair]; found {
			return roundTrip.Duration(), true
		}
	}
	return n.InsideSite.Duration(), first == second
}

// Disk is the log-normal flush time model.
type Disk struct {
	FlushP50 Milliseconds `json:"fsync_p50_ms"`
	FlushP99 Milliseconds `json:"fsync_p99_ms"`
}

// Storage replaces two settings of every node, so that a short run prunes blocks and syncs from snapshots.
type Storage struct {
	RetainBlocks       int64 `json:"retain_blocks"`
	CheckpointInterval int64 `json:"checkpoint_interval"`
}

// Transactions describes the load.
type Transactions struct {
	PerSecond float64     `json:"per_s"`
	Accounts  int         `json:"accounts"`
	Zipf      float64     `json:"zipf"`
	Hot       HotAccounts `json:"hot"`
	// Bytes lists [transaction size, share] pairs.
	Bytes     [][]float64 `json:"bytes,omitempty"`
	Invalid   float64     `json:"invalid"`
	Duplicate float64     `json:"duplicate"`
	Bursts    []Burst     `json:"bursts,omitempty"`
}

// HotAccounts is the set of accounts that is drawn with probability Share.
type HotAccounts struct {
	Accounts int     `json:"accounts"`
	Share    float64 `json:"share"`
}

// Burst replaces the base transaction rate for an interval.
type Burst struct {
	At        Seconds `json:"at_s"`
	For       Seconds `json:"for_s"`
	PerSecond float64 `json:"per_s"`
}

// The values of Expectation.Check.
const (
	CheckHalted    = "halted"
	CheckLive      = "live"
	CheckPace      = "pace"
	CheckMigrated  = "migrated"
	CheckRecovered = "recovered"
)

// Expectation is a check that applies to a time window.
type Expectation struct {
	Check string  `json:"check"`
	From  Seconds `json:"from_s"`
	To    Seconds `json:"to_s"`
}

// ListPowers returns each validator's voting power; validator number n is at index n-1.
func (s *Scenario) ListPowers() []int64 {
	var powers []int64
	for _, tier := range s.Stake {
		powers = append(powers, slices.Repeat([]int64{tier[1]}, int(tier[0]))...)
	}
	return powers
}

// HasEvent reports whether the timeline contains an event with the given action.
func (s *Scenario) HasEvent(action Action) bool {
	return slices.ContainsFunc(s.Timeline, func(event Event) bool { return event.Do == action })
}

// ListSites returns the sorted names of all sites at which a process or a clone runs.
func (s *Scenario) ListSites() []string {
	sites := slices.Clone(s.OutsiderSites)
	if len(s.Operator.ListValidators()) > 0 {
		sites = append(sites, SiteA, SiteB)
	}
	for _, cluster := range s.Operator.Signers {
		sites = append(sites, cluster.Sites...)
	}
	for _, event := range s.Timeline {
		if event.To != "" {
			sites = append(sites, event.To)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
