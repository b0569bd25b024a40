package signerbench

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"time"
)

const (
	burstKeyCount      = 60
	saturationKeyCount = 600
	siteRoundTrip      = 10 * time.Millisecond
	slowSyncTime       = 10 * time.Millisecond
)

// ListSetups returns every row of the signer's performance table, with its peers.
func ListSetups() []Setup {
	var setups []Setup
	add := func(setup Setup, signers ...Signer) {
		for _, setup.Signer = range signers {
			setups = append(setups, setup)
		}
	}
	add(Setup{Name: "shared-nodes", KeyCount: burstKeyCount, NodeCount: 2, RoundTrip: siteRoundTrip, SharesNodes: true},
		SignerNative)
	add(Setup{
		Name: "shared-nodes-600", KeyCount: saturationKeyCount, NodeCount: 2, RoundTrip: siteRoundTrip, SharesNodes: true,
	}, SignerNative)
	add(Setup{Name: "two-nodes", KeyCount: burstKeyCount, NodeCount: 2, RoundTrip: siteRoundTrip}, SignerNative)
	add(Setup{Name: "one-node", KeyCount: burstKeyCount, NodeCount: 1, RoundTrip: siteRoundTrip}, SignerNative,
		SignerPrivval, SignerHorcrux)
	add(Setup{Name: "one-key", KeyCount: 1, NodeCount: 1, RoundTrip: siteRoundTrip}, SignerNative, SignerPrivval,
		SignerHorcrux)
	add(Setup{Name: "no-delay", KeyCount: burstKeyCount, NodeCount: 1}, SignerNative, SignerPrivval, SignerMockPV,
		SignerFilePV)
	add(Setup{Name: "slow-disk", KeyCount: burstKeyCount, NodeCount: 2, RoundTrip: siteRoundTrip,
		SyncTime: slowSyncTime}, SignerNative)
	add(Setup{Name: "slow-disk-600", KeyCount: saturationKeyCount, NodeCount: 1, SyncTime: slowSyncTime}, SignerNative)
	for _, fault := range []Fault{FaultKill, FaultFreeze, FaultStallDisk} {
		for index, replica := range replicaNames {
			setup := Setup{
				Name: fmt.Sprintf("%s-%s", fault, replica), KeyCount: burstKeyCount, NodeCount: 2,
				RoundTrip: siteRoundTrip, Fault: fault, FaultIndex: index,
			}
			add(setup, SignerNative, SignerPrivval)
			if index == 0 && fault != FaultStallDisk {
				add(setup, SignerHorcrux)
			}
		}
	}
	add(Setup{Name: "saturation", KeyCount: saturationKeyCount, NodeCount: 1, Saturates: true}, SignerNative,
		SignerMockPV, SignerFilePV)
	add(Setup{Name: "saturation", KeyCount: burstKeyCount, NodeCount: 1, Saturates: true}, SignerHorcrux)
	return setups
}

// MeasureAll measures the setups whose "NAME/SIGNER" matches filter, all of them in turn and
// runCount times over, and prints a line for each run. It leaves out Horcrux unless it has its path.
func MeasureAll(
	ctx context.Context, options Options, filter *regexp.Regexp, runCount int, progress io.Writer,
) ([]Result, error) {
	const layout = "%-31s %5v %8v %8v %11v %13v %8v %8v %7v %10v %11v %8v %7v %5v\n"
	fmt.Fprintf(progress, layout, "ROW", "KEYS", "p50 ms", "p99 ms", "PREVOTE p99", "PRECOMMIT p99", "max ms",
		"SIGNED/S", "REFUSED", "UNANSWERED", "SYNCS/BURST", "SYNC p99", "CPU us", "MiB")
	format := func(precision int, value float64) string { return fmt.Sprintf("%.*f", precision, value) }
	var results []Result
	for range runCount {
		for _, setup := range ListSetups() {
			name := setup.Name + "/" + string(setup.Signer)
			if !filter.MatchString(name) || setup.Signer == SignerHorcrux && options.HorcruxPath == "" {
				continue
			}
			result, err := Measure(ctx, options, setup)
			if err != nil {
				return results, err
			}
			results = append(results, result)
			fmt.Fprintf(progress, layout, name, setup.KeyCount, format(2, result.Median), format(2, result.P99),
				format(2, result.PrevoteP99), format(2, result.PrecommitP99), format(2, result.Maximum),
				format(0, result.SignaturesPerSecond), result.RefusedCount, result.UnansweredCount,
				format(2, result.SyncsPerBurst),
				format(2, result.SyncP99), format(0, result.CPUPerSignature), format(0, result.PeakMiB))
		}
	}
	if len(results) == 0 {
		return nil, fmt.Errorf("no row matches %q", filter)
	}
	return results, nil
}
