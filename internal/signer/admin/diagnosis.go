package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// maxListedNameCount keeps a problem that affects hundreds of keys on one line.
	maxListedNameCount = 4
	// maxMarkLag is the number of heights by which the mark of a signing key may trail its nodes.
	maxMarkLag = 5
)

// Severity ranks a problem.
type Severity string

// The severities, worst first.
const (
	// SeverityCritical means that a key does not sign, or that nothing is known.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that a replica is not doing its part, or that a chain is halted.
	SeverityWarning Severity = "warning"
	// SeverityNotice is a condition that costs no block.
	SeverityNotice Severity = "notice"
)

var severityOrder = []Severity{SeverityCritical, SeverityWarning, SeverityNotice}

// Problem says what is wrong and what to do.
type Problem struct {
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	Remedy   string   `json:"remedy"`
	// Command, if set, is the shell command that the remedy calls for. Its words in capitals are placeholders.
	Command string `json:"command,omitempty"`
	// isExternal means that the cause lies with a node or a chain, and not with the replicas.
	isExternal bool
}

// diagnoseProblems lists the problems of a cluster, worst first, with equal ones of many keys combined.
func diagnoseProblems(status Status) []Problem {
	problems := diagnoseMajority(status)
	for index := range status.Replicas {
		problems = append(problems, diagnoseReplica(status, index)...)
	}
	problems = append(problems, status.diagnoseSlowMajorities()...)
	if status.unlistedKeyCount > 0 {
		problems = append(problems, Problem{
			Severity: SeverityWarning, Remedy: "Check the route to a key-holding replica, and that this home is writable.",
			Summary: fmt.Sprintf("the replicas have %d more keys, whose state is unknown", status.unlistedKeyCount),
		})
	}
	for _, chainID := range slices.Sorted(maps.Keys(status.unconfirmedPins)) {
		if slices.ContainsFunc(status.Keys, func(key KeyReport) bool { return key.ChainID == chainID && !key.Stock }) {
			problems = append(problems, Problem{
				Severity: SeverityCritical, Remedy: registry.UnconfirmedPinRemedy,
				Summary: fmt.Sprintf("an earlier release may have changed the genesis of chain %s, so replicas of 0.5.0 "+
					"sign nothing for it until its pin is confirmed", chainID),
			})
		}
	}
	var keyProblems []Problem
	affectedKeys := map[Problem][]string{}
	// The replicas work if they can sign for any key. The fence of another then lies with that key, or with its chain.
	canSignAny := slices.ContainsFunc(status.Keys, func(key KeyReport) bool { return key.isExpected() && key.CanSign })
	for _, key := range status.Keys {
		for _, problem := range diagnoseKey(key) {
			problem.isExternal = problem.isExternal || canSignAny && !key.CanSign
			if affectedKeys[problem] == nil && status.HasAnswer() {
				keyProblems = append(keyProblems, problem)
			}
			affectedKeys[problem] = append(affectedKeys[problem], key.Name)
		}
	}
	for _, problem := range keyProblems {
		problem.Summary = describeNames("key", affectedKeys[problem]) + ": " + problem.Summary
		problems = append(problems, problem)
	}
	problems = append(problems, diagnoseAbsentNodes(status.Keys)...)
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return slices.Index(severityOrder, a.Severity) - slices.Index(severityOrder, b.Severity)
	})
	return problems
}

func diagnoseMajority(status Status) []Problem {
	runningCount, isRefused := 0, false
	for index, replica := range status.Replicas {
		isRefused = isRefused || replica.Refused
		if status.isRunning(index) {
			runningCount++
		}
	}
	problem := Problem{Severity: SeverityCritical}
	isOutdated := func(replica ReplicaReport) bool { return replica.isOutdated }
	switch {
	case isRefused && !status.HasAnswer():
		problem.Summary = "the replicas run, but refuse this home, so the state of the keys is unknown"
		problem.Remedy = "Use the current admin home, or a key-holding replica's home. Signing needs neither."
	case !status.HasAnswer() && slices.ContainsFunc(status.Replicas, isOutdated):
		problem.Summary = "no replica with a valid certificate answers, so the state of the keys is unknown"
		problem.Remedy = "Restore each replica with an outdated home from a backup that was made after the rotation of its " +
			"certificate, or run `haltsafe signer replace` for it."
	case !status.HasAnswer():
		problem.Summary = "no replica answers, so the state of the keys is unknown"
		problem.Remedy = "Check the route from this machine, and start the replicas. " +
			"If all are lost for good, move the keys to a new cluster with `haltsafe signer recover`."
	case !protocol.IsMajority(runningCount, len(status.Replicas)):
		problem.Summary = fmt.Sprintf(
			"%d of %d replicas run, and signing needs a majority",
			runningCount,
			len(status.Replicas),
		)
		problem.Remedy = "Start or replace another replica."
	default:
		return []Problem{}
	}
	return []Problem{problem}
}

func diagnoseReplica(status Status, index int) (problems []Problem) {
	replica := status.Replicas[index]
	addWarning := func(summary, remedy string) {
		problems = append(problems, Problem{Severity: SeverityWarning, Summary: summary, Remedy: remedy})
	}
	switch {
	case replica.isOutdated:
		addWarning("cannot reach "+replica.Error,
			fmt.Sprintf("Start it with a newer backup, or run `haltsafe signer replace %s`.", replica.Name))
	case errors.Is(status.replies[index].err, transport.ErrIncompatibleRelease):
		addWarning(replica.Error, "The replica is running. Follow docs/operating/upgrading.md.")
	case replica.Refused:
		addWarning(replica.Error, "The replica is running, and needs no repair.")
	case !replica.Reachable && status.isRunning(index):
		addWarning("cannot reach "+replica.Error, "Its peers hear it. Check the route from here to "+replica.Address+".")
	case !replica.Reachable:
		addWarning("cannot reach "+replica.Error, fmt.Sprintf("Start it with `haltsafe signer start`, or check the route "+
			"to %s. If its machine is lost, run `haltsafe signer replace %s`.", replica.Address, replica.Name))
	case replica.Error != "":
		addWarning("cannot update "+replica.Error, "Repair that. The next command delivers the update again.")
	}
	if !replica.Reachable {
		return problems
	}
	if err := replica.CheckDisk(); err != nil {
		addWarning(fmt.Sprintf("replica %s %v", replica.Name, err), "Check the disk, or replace the replica.")
	}
	for peerIndex, peer := range status.Replicas {
		if peerIndex != index && peer.Reachable && !replica.PeersAlive[peerIndex] {
			addWarning(fmt.Sprintf("replica %s does not hear replica %s", replica.Name, peer.Name),
				fmt.Sprintf("Check the route between %s and %s.", replica.Address, peer.Address))
		}
	}
	for _, attachment := range replica.Attachments {
		if attachment.Problem != "" {
			problems = append(problems, diagnoseAttachment(status, replica.Name, attachment))
		}
	}
	return problems
}

func diagnoseAttachment(status Status, replica string, attachment privval.AttachmentStatus) Problem {
	problem := Problem{
		Severity: SeverityNotice, Remedy: attachment.Remedy, isExternal: true,
		Summary: fmt.Sprintf("replica %s, stock node %s: %s", replica, attachment.Address, attachment.Problem),
	}
	isFailingKey := func(key KeyReport) bool { return key.ToProtocol() == attachment.Key && key.isFailing() }
	if isVoteMissing(attachment) && slices.ContainsFunc(status.Keys, isFailingKey) {
		problem.Severity = SeverityCritical
	}
	return problem
}

func diagnoseKey(key KeyReport) []Problem {
	switch key.Phase {
	case PhaseLeaving, PhaseArriving:
		return []Problem{{
			Severity: SeverityNotice, Summary: "migration in progress",
			Remedy: "Keep this cluster running, and repeat `haltsafe key migrate` or `export` if it has not succeeded.",
		}}
	case PhaseElsewhere:
		return []Problem{{
			Severity: SeverityNotice, Summary: "in the custody of another signer",
			Remedy: "If the key signs there, back up, and run `haltsafe key remove`. " +
				"If it is arriving, run `haltsafe key migrate` or `haltsafe signer recover`.",
		}}
	case PhaseUnstaked:
		return []Problem{{
			Severity: SeverityNotice, Summary: "not a validator yet", isExternal: true,
			Remedy: "Stake the key, and check that its node has caught up.",
		}}
	case PhasePlannedStop:
		problem := Problem{
			Severity: SeverityNotice, Summary: "the chain is halted as planned", isExternal: true,
			Remedy: "Restart the nodes with the new release. The chain resumes once enough validators have done so.",
		}
		if key.StopHeight == 0 {
			return append(diagnoseFences(key), problem)
		}
		problem.Summary = fmt.Sprintf("has reached its stop height %d", key.StopHeight)
		problem.Remedy = "To let it sign again, run `haltsafe signer stop-height KEY --lift`."
		return []Problem{problem}
	case PhaseInactive:
		return []Problem{{
			Severity: SeverityWarning, Summary: "has no node and no voting power, so it may be jailed", isExternal: true,
			Remedy: "Check it with `haltsafe query validators`. If it is jailed, start its node, and unjail it. " +
				"After a rotation or an unbonding, back up, and run `haltsafe key remove`.",
		}}
	}
	if key.isSpare && !key.Stock {
		// Its first claim needs a node, so the fence is no fault of the replicas.
		return []Problem{diagnoseNodes(key)}
	}
	problems := diagnoseFences(key)
	if problem := diagnoseNodes(key); problem.Summary != "" {
		problems = append(problems, problem)
	}
	if len(key.awaitingReplicas) > 0 {
		problems = append(problems, Problem{
			Severity: SeverityNotice, Remedy: "Start, upgrade or replace the absent peer. Until then a halt needs more power " +
				"online, and the key cannot migrate.",
			Summary: "counts as restored on " + strings.Join(key.awaitingReplicas, ", ") +
				", which has not heard both peers since its log was lost",
		})
	}
	if key.Signing && len(key.laggingReplicas) == 0 && slices.ContainsFunc(key.Nodes, NodeReport.isBehind) {
		problems = append(problems, Problem{
			Severity: SeverityNotice, Summary: "one of its nodes is behind, and could not take over", isExternal: true,
			Remedy: "Find it under `nodes` with --json, and check its peers and its disk.",
		})
	}
	if len(key.laggingReplicas) > 0 {
		problems = append(problems, Problem{
			Severity: SeverityNotice, Remedy: "Check their peers with `haltsafe node status`.", isExternal: true,
			Summary: "its nodes on replica " + strings.Join(key.laggingReplicas, ", ") + " are behind",
		})
	}
	if key.isSignedAway {
		problems = append(problems, Problem{
			Severity: SeverityNotice, Summary: "migration in progress; in a halt, other validators' migrations may wait for it",
			Remedy: "Repeat `haltsafe key migrate` if it has failed. If its target is lost, run `haltsafe signer recover` " +
				"with the target's home.",
		})
	}
	return problems
}

func diagnoseFences(key KeyReport) (problems []Problem) {
	severity, consequence := SeverityWarning, "fenced on"
	if !key.CanSign && key.isFailing() {
		severity, consequence = SeverityCritical, "not signing; fenced on"
	}
	if !key.CanSign && len(key.Fences) == 0 {
		return []Problem{{
			Severity: severity, Summary: "no key-holding replica answers for it",
			Remedy: "Bring a key-holding replica back.",
		}}
	}
	replicasByFence := map[protocol.Fence][]string{}
	for _, name := range slices.Sorted(maps.Keys(key.Fences)) {
		replicasByFence[key.Fences[name]] = append(replicasByFence[key.Fences[name]], name)
	}
	for fence, names := range replicasByFence {
		problems = append(problems, Problem{
			Severity: severity, Remedy: fence.Remedy, Command: fence.Command,
			Summary: fmt.Sprintf("%s %s; missing: %s", consequence, strings.Join(names, ", "), fence.Missing),
		})
	}
	slices.SortFunc(problems, func(a, b Problem) int { return cmp.Compare(a.Summary, b.Summary) })
	return problems
}

// diagnoseNodes returns a problem without a summary if the key's nodes and chain are healthy.
func diagnoseNodes(key KeyReport) Problem {
	problem := Problem{Severity: SeverityCritical, isExternal: true}
	if !key.isDue() {
		problem.Severity = SeverityNotice
	}
	switch {
	case key.Phase == PhaseRefused:
		problem.Severity = SeverityCritical
		problem.Summary = "not signing; its node's requests are refused: " + key.Refusal
		problem.Remedy = "Correct the node. If the genesis file was corrected before the launch, run " +
			"`haltsafe signer pin --genesis FILE`."
		if key.Stock {
			problem.Remedy = "If the key is fenced, follow that remedy. Otherwise check the node's chain ID and height."
		}
	case key.awaitsCurrentNode():
		problem.Severity = SeverityWarning
		problem.Summary = "whether it signs is unknown, because its nodes have shown neither a recent block nor a halt"
		problem.Remedy = "Wait a few block intervals. If that persists, check the nodes with `haltsafe node status`."
	case key.Phase == PhaseUnknown && !key.mayHaveUnseenNode:
		problem.Severity = SeverityWarning
		problem.Summary = "whether it signs is unknown, because no RPC shows the chain's latest commits"
		problem.Remedy = "Repair the RPC server, or attach another. The key's lease ends ten blocks after the last " +
			"commit that a replica has read."
	case key.Phase == PhaseUnknown:
		problem.Severity = SeverityWarning
		problem.Summary = "whether it signs is unknown"
		problem.Remedy = "Its node may use the key-holding replica that does not answer. Check the route to that."
	case !key.hasKeyHolder && key.NodeCount == 0:
	case key.NodeCount == 0 && key.Stock:
		problem.Summary = "no node is connected"
		problem.Remedy = "Start the node, and run `haltsafe signer attach` unless it is attached to a running replica."
	case key.NodeCount == 0:
		problem.Summary = "no node is connected"
		problem.Remedy = "Start the node, with a current credential from `haltsafe signer credential issue`."
	case key.minHeight == registry.UnboundedHeight: // diagnoseProblems names the chain.
	case key.Phase == PhaseBelowMark:
		problem.Severity = SeverityCritical
		problem.Summary = fmt.Sprintf("not signing below height %d, the mark of an earlier chain or signer", key.minHeight)
		problem.Remedy = "Wait until the nodes reach that height, or use a new key."
	case key.Phase == PhaseIsolated:
		problem.Summary = "not signing; its nodes see no new block, and reach under a third of the power"
		problem.Remedy = "They are isolated, or the chain is halted. Check their peers with `haltsafe node status`."
	case key.CanSign && key.LockWait != nil:
		problem.Severity = SeverityWarning
		problem.Summary = "the chain is halted; missing: " + key.LockWait.Missing
		problem.Remedy = key.LockWait.Remedy
	case key.CanSign && key.Halted:
		problem.Severity = SeverityWarning
		problem.Summary = "the chain is halted"
		problem.Remedy = "Ask a node whose votes are missing: `haltsafe node status`, or CometBFT's consensus_state."
	case key.Phase == PhaseIdle:
		problem.Summary = "not signing; its nodes request no votes"
		if key.Stock {
			problem.Summary += ", or too late for the commits"
		}
		problem.Remedy = "Check that the key is a validator and is not jailed, and that its nodes have caught up."
	}
	return problem
}

func diagnoseAbsentNodes(keys []KeyReport) []Problem {
	var names []string
	for _, key := range keys {
		if key.Signing {
			names = append(names, key.AbsentNodes...)
		}
	}
	if len(names) == 0 {
		return nil
	}
	// A node is listed once for each of its keys.
	slices.Sort(names)
	names = slices.Compact(names)
	return []Problem{{
		Severity: SeverityNotice, Summary: describeNames("node", names) + ": not connected", isExternal: true,
		Remedy: "Start each node, and give it its latest credential file, without which it serves only some of its keys. " +
			"If it is gone for good, run `haltsafe signer credential revoke` with its name.",
	}}
}

func describeNames(noun string, names []string) string {
	switch {
	case len(names) == 1:
		return noun + " " + names[0]
	case len(names) <= maxListedNameCount:
		return noun + "s " + strings.Join(names, ", ")
	default:
		return fmt.Sprintf("%d %ss (%s, ...)", len(names), noun, strings.Join(names[:maxListedNameCount], ", "))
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
		parts = append(parts, describeNames("key", keysByReason[reason])+": "+reason)
	}
	return strings.Join(parts, "; ")
}
