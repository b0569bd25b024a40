package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxListedNameCount keeps a problem that affects hundreds of keys on one line.
const maxListedNameCount = 4

// Severity ranks a problem.
type Severity string

// The severities, worst first.
const (
	// SeverityCritical means that a key cannot sign.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that a replica is not doing its part.
	SeverityWarning Severity = "warning"
	// SeverityNotice is a condition outside the cluster.
	SeverityNotice Severity = "notice"
)

var severityOrder = []Severity{SeverityCritical, SeverityWarning, SeverityNotice}

// Problem says what is wrong and what to do.
type Problem struct {
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	Remedy   string   `json:"remedy"`
}

// diagnoseProblems lists the problems of a cluster, worst first, with equal ones of many keys combined.
func diagnoseProblems(status Status) []Problem {
	problems := diagnoseReplicas(status.Replicas)
	affectedKeys := map[Problem][]string{}
	if slices.ContainsFunc(status.Replicas, func(replica ReplicaReport) bool { return replica.Reachable }) {
		for _, key := range status.Keys {
			for _, problem := range diagnoseKey(key) {
				affectedKeys[problem] = append(affectedKeys[problem], key.Name)
			}
		}
	}
	for _, problem := range slices.SortedFunc(maps.Keys(affectedKeys), func(a, b Problem) int { return cmp.Compare(a.Summary, b.Summary) }) {
		problem.Summary = describeKeys(affectedKeys[problem]) + ": " + problem.Summary
		problems = append(problems, problem)
	}
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return slices.Index(severityOrder, a.Severity) - slices.Index(severityOrder, b.Severity)
	})
	return problems
}

func diagnoseReplicas(replicas []ReplicaReport) []Problem {
	problems, reachableCount := []Problem{}, 0
	for index, replica := range replicas {
		if !replica.Reachable {
			problems = append(problems, Problem{
				SeverityWarning,
				"cannot reach " + replica.Error,
				fmt.Sprintf(
					"Start it with `haltsafe signer start`, or check the route to %s. If its machine is lost, run `haltsafe signer replace %s`.",
					replica.Address,
					replica.Name,
				),
			})
			continue
		}
		reachableCount++
		if replica.PendingWrite > control.StalledWriteThreshold {
			problems = append(problems, Problem{
				SeverityWarning,
				fmt.Sprintf(
					"replica %s has been waiting %v for its disk",
					replica.Name,
					replica.PendingWrite.Round(time.Millisecond),
				),
				"Check the disk, or replace the replica.",
			})
		}
		for peerIndex, peer := range replicas {
			if peerIndex != index && peer.Reachable && !replica.PeersAlive[peerIndex] {
				problems = append(
					problems,
					Problem{SeverityWarning, fmt.Sprintf("replica %s does not hear replica %s", replica.Name, peer.Name),
						fmt.Sprintf("Check the route between %s and %s.", replica.Address, peer.Address)},
				)
			}
		}
		for _, attachment := range replica.Attachments {
			if attachment.Problem != "" {
				problems = append(
					problems,
					Problem{
						SeverityNotice,
						fmt.Sprintf("replica %s, stock node %s: %s", replica.Name, attachment.Address, attachment.Problem),
						"Check that the node runs, with that priv_validator_laddr and RPC address.",
					},
				)
			}
		}
	}
	if !protocol.IsMajority(reachableCount, len(replicas)) {
		problems = append(
			problems,
			Problem{
				SeverityCritical,
				fmt.Sprintf("%d of %d replicas answer, and signing needs a majority", reachableCount, len(replicas)),
				"Bring a replica back. If a majority is lost for good, run `haltsafe signer recover`.",
			},
		)
	}
	return problems
}

func diagnoseKey(key KeyReport) []Problem {
	if key.Leaving {
		return []Problem{
			{
				SeverityNotice,
				"migration in progress",
				"Keep this cluster running, and repeat `haltsafe key migrate` if it has not succeeded.",
			},
		}
	}
	if key.Moved {
		return []Problem{
			{
				SeverityNotice,
				"in the custody of another signer",
				"If the key has left, run `haltsafe key remove`. If it is arriving, run `haltsafe key migrate`.",
			},
		}
	}
	var problems []Problem
	severity, consequence := SeverityWarning, "fenced on"
	if !key.Signing {
		severity, consequence = SeverityCritical, "not signing; fenced on"
	}
	replicasByFence := map[protocol.Fence][]string{}
	for _, name := range slices.Sorted(maps.Keys(key.Fences)) {
		replicasByFence[key.Fences[name]] = append(replicasByFence[key.Fences[name]], name)
	}
	for fence, names := range replicasByFence {
		problems = append(
			problems,
			Problem{
				severity,
				fmt.Sprintf("%s %s; missing: %s", consequence, strings.Join(names, ", "), fence.Missing),
				fence.Remedy,
			},
		)
	}
	switch {
	case !key.Signing && len(problems) == 0:
		problems = append(
			problems,
			Problem{SeverityCritical, "no key-holding replica answers for it", "Bring a key-holding replica back."},
		)
	case key.Halted:
		problems = append(
			problems,
			Problem{
				SeverityNotice,
				"the chain is halted",
				"Run `haltsafe node status` to see who is missing. Signing resumes by itself.",
			},
		)
	case key.NodeCount == 0 && key.Stock:
		problems = append(
			problems,
			Problem{SeverityNotice, "no node is connected", "Start the node, and run `haltsafe signer attach`."},
		)
	case key.NodeCount == 0:
		problems = append(
			problems,
			Problem{
				SeverityNotice,
				"no node is connected",
				"Start the node, with a credential from `haltsafe signer credential issue`.",
			},
		)
	}
	return problems
}

func describeKeys(names []string) string {
	switch {
	case len(names) == 1:
		return "key " + names[0]
	case len(names) <= maxListedNameCount:
		return "keys " + strings.Join(names, ", ")
	default:
		return fmt.Sprintf("%d keys (%s, ...)", len(names), strings.Join(names[:maxListedNameCount], ", "))
	}
}

// DescribeWaiting summarizes the argument of MigrateOptions.ReportProgress on one line.
func DescribeWaiting(waiting map[string]string) string {
	keysByReason := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(waiting)) {
		keysByReason[waiting[name]] = append(keysByReason[waiting[name]], name)
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(keysByReason)) {
		parts = append(parts, describeKeys(keysByReason[reason])+": "+reason)
	}
	return strings.Join(parts, "; ")
}
