package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const noHolderReason = "no key holder would be left in an unfenced majority"

// StopReport says whether the processes of a StopSpec can stop now.
type StopReport struct {
	// CanStop means that the status has evidence that no key would miss a block.
	CanStop bool `json:"can_stop"`
	// Replicas and Nodes are those that the StopSpec selects.
	Replicas []string `json:"replicas"`
	Nodes    []string `json:"nodes"`
	// KeyCount counts the keys that are expected to sign, and would keep doing so.
	KeyCount  int        `json:"key_count"`
	Obstacles []Obstacle `json:"obstacles"`
}

// Obstacle is one reason against a stop. Keys is empty if it concerns the whole cluster.
type Obstacle struct {
	Reason string   `json:"reason"`
	Keys   []string `json:"keys,omitempty"`
}

// CheckStop reads the status until spec can stop, or timeout has passed. It changes nothing, and reserves nothing.
func (a *Admin) CheckStop(ctx context.Context, spec StopSpec, timeout time.Duration) (StopReport, error) {
	if err := a.checkNothingIsUndelivered(); err != nil {
		return StopReport{}, err
	}
	deadline, site := time.Now().Add(timeout), newSite(ctx, spec.Networks)
	for {
		status := a.waitForCompleteStatus(ctx)
		report, err := checkStop(spec, status, a.GetRegistry(), site)
		if err != nil || report.CanStop || time.Now().After(deadline) || !platform.Sleep(ctx, pollInterval) {
			return report, err
		}
	}
}

func checkStop(spec StopSpec, status Status, contents *registry.Registry, site *site) (StopReport, error) {
	target, err := findStopTarget(spec, contents, status, site)
	if err != nil {
		return StopReport{}, err
	}
	report := StopReport{Replicas: []string{}, Nodes: []string{}, Obstacles: []Obstacle{}}
	report.Nodes = append(report.Nodes, slices.Sorted(maps.Keys(target.nodeNames))...)
	for _, index := range target.replicaIndexes {
		report.Replicas = append(report.Replicas, status.Replicas[index].Name)
	}
	isException, err := findKeyIDs(contents, spec.ExceptKeys)
	if err != nil {
		return StopReport{}, err
	}
	if err := status.checkRemainingReplicas(target); err != nil {
		report.Obstacles = append(report.Obstacles, Obstacle{Reason: err.Error()})
		return report, nil
	}
	keysByReason, isWatched := map[string][]string{}, contents.FindWatchedKeys()
	for _, key := range status.Keys {
		if !key.Phase.isInService() || key.Phase == PhasePlannedStop && key.StopHeight > 0 || isException[key.ID()] {
			continue
		}
		if reason := status.findStopObstacle(key, target, isWatched[key.ID()]); reason != "" {
			keysByReason[reason] = append(keysByReason[reason], key.Name)
		} else {
			report.KeyCount++
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(keysByReason)) {
		report.Obstacles = append(report.Obstacles, Obstacle{reason, keysByReason[reason]})
	}
	report.CanStop = len(report.Obstacles) == 0
	return report, nil
}

// checkRemainingReplicas fails if the status is incomplete, or no working majority would remain.
func (s Status) checkRemainingReplicas(target stopTarget) error {
	if err := s.checkComplete(); err != nil {
		return err
	}
	if s.unlistedKeyCount > 0 {
		return fmt.Errorf("the replicas have %d keys that this home lacks", s.unlistedKeyCount)
	}
	for index, replica := range s.Replicas {
		switch {
		case slices.Contains(target.replicaIndexes, index) && s.isRunning(index):
			if err := s.checkOtherReplicas(index, target.replicaIndexes); err != nil {
				return fmt.Errorf("signing needs replica %s, because %w", replica.Name, err)
			}
		case replica.Reachable && replica.CheckDisk() != nil:
			return fmt.Errorf("replica %s %w", replica.Name, replica.CheckDisk())
		}
	}
	return nil
}

// findStopObstacle returns why key might miss a block without target, or "". isWatched means that its lease needs an
// RPC.
func (s Status) findStopObstacle(key KeyReport, target stopTarget, isWatched bool) string {
	switch {
	case key.Phase == PhaseLeaving || key.Phase == PhaseArriving || key.isSignedAway:
		return "it is migrating: finish that first"
	case key.Phase == PhasePlannedStop:
		// Its nodes stop to be upgraded, but only replicas that keep running spare it a halt proof or a new lease.
		if len(target.replicaIndexes) == 0 || len(s.findRemainingHolders(key, target)) > 0 {
			return ""
		}
		return noHolderReason
	case key.Phase != PhaseSigning && key.Phase != PhaseHalted:
		return fmt.Sprintf("its phase is already %s: see `haltsafe signer status`, or accept that with --except", key.Phase)
	case key.Phase == PhaseSigning && key.isSilent(time.Second):
		return "it has signed nothing for several block intervals"
	case key.Phase == PhaseSigning && key.hasRecentMiss():
		return fmt.Sprintf("it has missed one of the last %d blocks already", minTimelyCount)
	}
	isHolder := s.findRemainingHolders(key, target)
	if len(isHolder) == 0 {
		return noHolderReason
	}
	remaining := slices.DeleteFunc(slices.Clone(key.Nodes), func(node NodeReport) bool {
		isStopped := target.hasNode[node.Name]
		if key.Stock {
			isStopped = target.hasAttachment[registry.Attachment{Replica: node.Replicas[0], Address: node.Name}.GetID()]
		}
		return isStopped || !slices.ContainsFunc(node.Replicas, func(name string) bool { return isHolder[name] })
	})
	switch {
	case len(remaining) == 0:
		return "no node would be left that is connected to a remaining key holder"
	case isWatched && !s.hasRemainingRPC(key, target):
		return "no responding RPC would be left to renew its lease"
	}
	// The node that obtains the votes now is among all nodes, whichever it is.
	if len(remaining) < len(key.Nodes) {
		if reason := findTakeOverObstacle(remaining, key.Phase == PhaseHalted); reason != "" {
			return reason
		}
	}
	if slices.ContainsFunc(remaining, NodeReport.isAtHeight) {
		remaining = slices.DeleteFunc(remaining, func(node NodeReport) bool { return !node.isAtHeight() })
	}
	delay := s.findNodeRoundTrip(remaining, isHolder) + s.estimateSigningDelay(target.replicaIndexes...)
	if key.Phase == PhaseSigning && delay > key.getMaxSigningDelay() {
		return "the remaining replicas' writes and round trips would take over a third of a block interval per signature"
	}
	return ""
}

func (r KeyReport) hasRecentMiss() bool {
	return len(r.Missed) > 0 && r.Missed[len(r.Missed)-1].LastHeight >= r.HighWaterMark.Height-minTimelyCount
}

// findTakeOverObstacle returns why none of nodes can replace the other nodes of its key, or "".
func findTakeOverObstacle(nodes []NodeReport, isHalted bool) string {
	isUnknown := func(node NodeReport) bool { return node.Lag == nil || node.isAtHeight() && node.Timeliness == nil }
	switch {
	case slices.ContainsFunc(nodes, func(node NodeReport) bool { return node.canTakeOver(isHalted) }):
		return ""
	case slices.ContainsFunc(nodes, isUnknown):
		return "the progress of its remaining nodes is unknown: they have asked for no precommit, or a key holder runs 0.4.0"
	case slices.ContainsFunc(nodes, NodeReport.isAtHeight):
		return fmt.Sprintf("its remaining nodes have not asked in time for each of the last %d precommits, and for most "+
			"before them", minTimelyCount)
	}
	return "its remaining nodes are behind"
}

// findRemainingHolders returns, by name, the key holders that could sign for key without the replicas of target.
func (s Status) findRemainingHolders(key KeyReport, target stopTarget) map[string]bool {
	lostMemberCount, isHolder := 0, map[string]bool{}
	for _, index := range target.replicaIndexes {
		// A replica that runs and does not answer may be a member too.
		if key.liveMemberCounts[index] > 0 || !s.Replicas[index].Reachable && s.isRunning(index) {
			lostMemberCount++
		}
	}
	for index, replica := range s.Replicas {
		_, isFenced := key.Fences[replica.Name]
		if !replica.Witness && !isFenced && !slices.Contains(target.replicaIndexes, index) &&
			protocol.IsMajority(key.liveMemberCounts[index]-lostMemberCount, len(s.Replicas)) {
			isHolder[replica.Name] = true
		}
	}
	return isHolder
}

func (s Status) hasRemainingRPC(key KeyReport, target stopTarget) bool {
	for index, attachments := range key.listAttachments(s.Replicas) {
		isRemaining := func(attachment privval.AttachmentStatus) bool {
			id := registry.Attachment{Replica: s.Replicas[index].Name, Address: attachment.Address}.GetID()
			return attachment.RPCAddress != "" && attachment.Problem == "" && !target.hasRPC[id]
		}
		if !slices.Contains(target.replicaIndexes, index) && slices.ContainsFunc(attachments, isRemaining) {
			return true
		}
	}
	return false
}

// WriteText prints the report for a person.
func (r StopReport) WriteText(output io.Writer) {
	var parts []string
	if len(r.Replicas) > 0 {
		parts = append(parts, describeNames("replica", r.Replicas))
	}
	if len(r.Nodes) > 0 {
		parts = append(parts, describeNames("node", r.Nodes))
	}
	processes := removeControlCharacters(strings.Join(parts, " and "))
	if r.CanStop {
		fmt.Fprintf(output, "Yes: %d keys keep signing without %s.\n", r.KeyCount, processes)
		return
	}
	fmt.Fprintf(output, "No: keys may miss blocks without %s.\n", processes)
	for _, obstacle := range r.Obstacles {
		text := obstacle.Reason
		if len(obstacle.Keys) > 0 {
			text = describeNames("key", obstacle.Keys) + ": " + text
		}
		fmt.Fprintf(output, "  %s\n", removeControlCharacters(text))
	}
}
