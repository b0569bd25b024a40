package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Limits of the file format.
const (
	MaxValidators          = chain.MaxActiveValidators
	MaxAccounts            = 10_000_000
	MaxRepetitions         = 10_000
	MaxDuration    Seconds = 7 * 24 * 3600

	maxPower           = 1 << 40
	maxRate            = 1_000_000
	maxTransactionSize = 1 << 20
	maxLatency         = 3_600_000
	minLinkRate        = 0.001
	maxLinkRate        = 1_000_000
	maxClockOffset     = 50 * 365 * 24 * 3600
)

// namePattern restricts site and cluster names, which become parts of selectors and file names.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}$`)

// Validate verifies every field, and the references between fields.
func (s *Scenario) Validate() error {
	for _, validate := range []func() error{
		s.validateStake, s.validateOperator, s.validateSites, s.validateDisk,
		s.validateStorage, s.Transactions.validate, s.validateTimeline, s.validateExpectations,
	} {
		if err := validate(); err != nil {
			return err
		}
	}
	return nil
}

func checkRange[Number cmp.Ordered](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

func checkOptionalRange[Number cmp.Ordered](name string, value *Number, minimum, maximum Number) error {
	if value == nil {
		return nil
	}
	return checkRange(name, *value, minimum, maximum)
}

func (s *Scenario) validateStake() error {
	var total int64
	for index, tier := range s.Stake {
		if len(tier) != 2 {
			return fmt.Errorf("stake[%d] is %v, expected [count, power]", index, tier)
		}
		if err := cmp.Or(checkRange("count", tier[0], 0, MaxValidators),
			checkRange("power", tier[1], 1, maxPower)); err != nil {
			return fmt.Errorf("stake[%d]: %w", index, err)
		}
		total += tier[0]
	}
	return checkRange("the validator count in stake", total, 1, MaxValidators)
}

func (s *Scenario) validateOperator() error {
	for site := range s.Operator.Primaries {
		if site != SiteA && site != SiteB {
			return fmt.Errorf("operator.primaries has site %q, expected %s or %s", site, SiteA, SiteB)
		}
	}
	if count := s.Operator.KeysPerNode; count != nil && *count < 1 {
		return fmt.Errorf("operator.keys_per_node is %d, expected at least 1", *count)
	}
	validatorCount, numbers := len(s.ListPowers()), s.Operator.ListValidators()
	for index, number := range numbers {
		if number > validatorCount {
			return fmt.Errorf("operator.primaries names validator %d, but stake defines only %d", number, validatorCount)
		}
		if index > 0 && numbers[index-1] == number {
			return fmt.Errorf("operator.primaries lists validator %d at both sites", number)
		}
	}
	if len(numbers) > 0 && len(s.Operator.Signers) == 0 {
		return errors.New("operator.signers is empty, expected at least one cluster")
	}
	for _, cluster := range s.Operator.Signers {
		if !namePattern.MatchString(cluster.Name) {
			return fmt.Errorf("cluster name %q does not match %s", cluster.Name, namePattern)
		}
		if len(cluster.Sites) == 0 {
			return fmt.Errorf("operator.signers.%s is empty, expected at least one site", cluster.Name)
		}
	}
	if len(numbers) < validatorCount && len(s.OutsiderSites) == 0 {
		return fmt.Errorf("outsider_sites is empty, but %d validators are not the operator's", validatorCount-len(numbers))
	}
	return nil
}

func (s *Scenario) validateSites() error {
	sites := s.ListSites()
	for _, site := range sites {
		if !namePattern.MatchString(site) {
			return fmt.Errorf("site name %q does not match %s", site, namePattern)
		}
	}
	if s.Network == nil {
		return nil
	}
	if err := s.Network.validate(); err != nil {
		return err
	}
	for index, first := range sites {
		for _, second := range sites[index+1:] {
			if _, found := s.Network.GetRoundTrip(first, second); !found {
				return fmt.Errorf("network.rtt_ms has no entry %q", first+" "+second)
			}
		}
	}
	return nil
}

func (n *Network) validate() error {
	for pair, roundTrip := range n.RoundTrips {
		first, second, found := strings.Cut(pair, " ")
		if !found || !namePattern.MatchString(first) || !namePattern.MatchString(second) {
			return fmt.Errorf("network.rtt_ms has key %q, expected two site names with one space between", pair)
		}
		if reverse, found := n.RoundTrips[second+" "+first]; found && reverse != roundTrip {
			return fmt.Errorf("network.rtt_ms gives both %v and %v for %q", roundTrip, reverse, pair)
		}
		if err := checkRange("network.rtt_ms."+pair, roundTrip, 0, maxLatency); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkRange("network.inside_site_ms", n.InsideSite, 0, maxLatency),
		checkRange("network.jitter_pct", n.JitterPercent, 0, 100),
		checkRange("network.loss_pct", n.LossPercent, 0, 100),
		checkOptionalRange("network.node_mbit_s", n.NodeRate, minLinkRate, maxLinkRate),
		checkOptionalRange("network.signer_mbit_s", n.SignerRate, minLinkRate, maxLinkRate),
	)
}

func (s *Scenario) validateDisk() error {
	if s.Disk == nil {
		return nil
	}
	return cmp.Or(checkRange("disk.fsync_p50_ms", s.Disk.FlushP50, 0, maxLatency),
		checkRange("disk.fsync_p99_ms", s.Disk.FlushP99, s.Disk.FlushP50, maxLatency))
}

func (s *Scenario) validateStorage() error {
	if s.Storage == nil {
		return nil
	}
	return cmp.Or(
		checkRange("storage.retain_blocks", s.Storage.RetainBlocks, 1, int64(MaxDuration)),
		checkRange("storage.checkpoint_interval", s.Storage.CheckpointInterval, 1, int64(MaxDuration)),
	)
}

func (t Transactions) validate() error {
	peakRate := t.PerSecond
	for index, burst := range t.Bursts {
		if err := cmp.Or(checkRange("at_s", burst.At, 0, MaxDuration), checkRange("for_s", burst.For, 0, MaxDuration),
			checkRange("per_s", burst.PerSecond, 0, maxRate)); err != nil {
			return fmt.Errorf("tx.bursts[%d]: %w", index, err)
		}
		peakRate = max(peakRate, burst.PerSecond)
	}
	for index, pair := range t.Bytes {
		if len(pair) != 2 {
			return fmt.Errorf("tx.bytes[%d] is %v, expected [size, share]", index, pair)
		}
		if err := cmp.Or(checkRange("size", pair[0], 1, maxTransactionSize), checkRange("share", pair[1], 0, 1)); err != nil {
			return fmt.Errorf("tx.bytes[%d]: %w", index, err)
		}
	}
	minimumAccounts := 0
	if peakRate > 0 {
		minimumAccounts = 2
	}
	return cmp.Or(
		checkRange("tx.per_s", t.PerSecond, 0, maxRate),
		checkRange("tx.accounts", t.Accounts, minimumAccounts, MaxAccounts),
		checkRange("tx.zipf", t.Zipf, 0, 10),
		checkRange("tx.hot.accounts", t.Hot.Accounts, 0, t.Accounts),
		checkRange("tx.hot.share", t.Hot.Share, 0, 1),
		checkRange("tx.invalid", t.Invalid, 0, 100),
		checkRange("tx.duplicate", t.Duplicate, 0, 100),
	)
}

func (s *Scenario) validateTimeline() error {
	if err := checkRange("duration_s", s.Duration, 1, MaxDuration); err != nil {
		return err
	}
	for index, event := range s.Timeline {
		if err := cmp.Or(s.ValidateEvent(event), checkRange("at_s", event.At, 0, s.Duration),
			s.validateReference(event)); err != nil {
			return fmt.Errorf("timeline[%d]: %w", index, err)
		}
	}
	return nil
}

// validateReference verifies that the snapshot or migration that event names starts no later than event.
func (s *Scenario) validateReference(event Event) error {
	source, hasReference := map[Action]Action{Restore: Snapshot, Clone: Snapshot, RepeatImport: Migrate}[event.Do]
	if !hasReference || slices.ContainsFunc(s.Timeline, func(other Event) bool {
		return other.Do == source && other.ID == event.ID && other.At <= event.At
	}) {
		return nil
	}
	return fmt.Errorf("%s names id %q, but no earlier %s has that id", event.Do, event.ID, source)
}

func (s *Scenario) validateExpectations() error {
	checks := []string{CheckHalted, CheckLive, CheckPace, CheckRecovered, CheckMigrated}
	for index, expectation := range s.Expect {
		if !slices.Contains(checks, expectation.Check) {
			return fmt.Errorf("expect[%d]: unknown check %q, expected one of %v", index, expectation.Check, checks)
		}
		if expectation.From < 0 || expectation.To <= expectation.From || expectation.To > s.Duration {
			return fmt.Errorf("expect[%d]: window is %v to %v s, expected 0 <= from_s < to_s <= duration_s (%v)",
				index, expectation.From, expectation.To, s.Duration)
		}
	}
	return nil
}
