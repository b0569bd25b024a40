package monitor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	// maxReportGroups keeps the report of a node with any number of keys below maxReportBytes.
	maxReportGroups = 16
	omittedProblem  = "see the status of this node, which has too many different reports to send"
)

// wireReport describes all keys of a node. The keys of no exception have the embedded report.
type wireReport struct {
	rpcclient.NodeReport
	Exceptions []reportGroup `json:"exceptions,omitempty"`
}

// reportGroup lists keys with the same report.
type reportGroup struct {
	Keys   []chain.Address      `json:"keys"`
	Report rpcclient.NodeReport `json:"report"`
}

// encodeReports requires at least one report.
func encodeReports(reports map[chain.Address]rpcclient.NodeReport) ([]byte, error) {
	var groups []reportGroup
	indexes := map[string]int{}
	compareKeys := func(first, second chain.Address) int { return bytes.Compare(first[:], second[:]) }
	for _, key := range slices.SortedFunc(maps.Keys(reports), compareKeys) {
		content := fmt.Sprint(reports[key])
		if _, found := indexes[content]; !found {
			indexes[content], groups = len(groups), append(groups, reportGroup{Report: reports[key]})
		}
		groups[indexes[content]].Keys = append(groups[indexes[content]].Keys, key)
	}
	slices.SortStableFunc(groups, func(first, second reportGroup) int {
		return cmp.Compare(len(second.Keys), len(first.Keys))
	})
	if len(groups) > maxReportGroups {
		omitted := &groups[maxReportGroups-1]
		omitted.Report.Problem, omitted.Report.Missed = omittedProblem, nil
		for _, group := range groups[maxReportGroups:] {
			omitted.Keys = append(omitted.Keys, group.Keys...)
		}
		groups = groups[:maxReportGroups]
	}
	return json.Marshal(wireReport{NodeReport: groups[0].Report, Exceptions: groups[1:]})
}

// decodeReports returns a report for each of keys, which are those of the sender.
func decodeReports(keys []chain.Address, payload []byte) (map[chain.Address]rpcclient.NodeReport, error) {
	var wire wireReport
	if err := json.Unmarshal(payload, &wire); err != nil {
		return nil, err
	}
	reports := make(map[chain.Address]rpcclient.NodeReport, len(keys))
	for _, key := range keys {
		reports[key] = wire.NodeReport
	}
	for _, group := range wire.Exceptions {
		for _, key := range group.Keys {
			if _, isOfSender := reports[key]; isOfSender {
				reports[key] = group.Report
			}
		}
	}
	return reports, nil
}
