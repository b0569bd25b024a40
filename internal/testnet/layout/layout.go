// Package layout turns a scenario into its list of processes, and resolves selectors against that list.
package layout

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// Role is the job of a process.
type Role string

// The roles of processes.
const (
	RolePrimary        Role = "primary"
	RoleStandby        Role = "standby"
	RoleOperatorSigner Role = "operator-signer"
	RoleOutsiderNode   Role = "outsider-node"
	RoleOutsiderSigner Role = "outsider-signer"
)

const (
	// WitnessName is the replica name of a cluster's keyless replica.
	WitnessName = "w"
	// OperatorSignerPrefix starts the name of each of the operator's replicas, and of no other process.
	OperatorSignerPrefix = "signer-"
)

// Process is one node or signer replica.
type Process struct {
	Index int    `json:"index"`
	Name  string `json:"name"`
	Role  Role   `json:"role"`
	Site  string `json:"site"`
	// Validator is the validator number, or zero for the operator's signers. A node with several keys has the lowest,
	// and the others in FurtherValidators.
	Validator         int   `json:"validator,omitempty"`
	FurtherValidators []int `json:"further_validators,omitempty"`
	// Cluster is the signer cluster that a replica belongs to, or that a node uses at first.
	Cluster string `json:"cluster"`
	Replica string `json:"replica,omitempty"`
	// Original is the index of the process that a clone copies, and nil for any other process.
	Original *int `json:"original,omitempty"`

	// The rest is set by AssignLoopback or AssignHosts.

	// Host names the machine. It is empty in a localnet.
	Host string `json:"host,omitempty"`
	// Address is where the process's peers reach it.
	Address string `json:"address"`
	// HTTPAddress serves a node's RPC, or a signer's status and metrics.
	HTTPAddress string `json:"http_address"`
}

// IsNode reports whether the process is a node rather than a signer replica.
func (p *Process) IsNode() bool { return p.Replica == "" }

// ListValidators returns the numbers of all validators that a node or an outsider's signer serves.
func (p *Process) ListValidators() []int { return append([]int{p.Validator}, p.FurtherValidators...) }

// GetURL returns the URL of HTTPAddress.
func (p *Process) GetURL() string { return "http://" + p.HTTPAddress }

// IsClone reports whether the process runs only during a clone event.
func (p *Process) IsClone() bool { return p.Original != nil }

// IsOperatorNode reports whether the process is a primary or a standby.
func (p *Process) IsOperatorNode() bool {
	return p.Role == RolePrimary || p.Role == RoleStandby
}

// Layout lists the processes of a network. The primaries and the outsiders' nodes come first, in the order of their
// validators, so with one key per node validator n's has index n-1. Clones come last.
type Layout struct {
	Scenario  *scenario.Scenario `json:"scenario"`
	Processes []*Process         `json:"processes"`
}

// New lays out a valid scenario, without addresses.
func New(definition *scenario.Scenario) (*Layout, error) {
	layout := &Layout{Scenario: definition}
	layout.addFirstNodes()
	for _, node := range slices.Clone(layout.Processes) {
		layout.addCompanion(node)
	}
	for _, cluster := range definition.Operator.Signers {
		for index, site := range selectReplicaSites(cluster.Sites) {
			replica := []string{"a", "b", WitnessName}[index]
			layout.add(Process{
				Name: OperatorSignerPrefix + cluster.Name + "-" + replica, Role: RoleOperatorSigner, Site: site,
				Cluster: cluster.Name, Replica: replica,
			})
		}
	}
	return layout, layout.addClones()
}

func (l *Layout) add(process Process) {
	process.Index = len(l.Processes)
	l.Processes = append(l.Processes, &process)
}

func (l *Layout) addFirstNodes() {
	operator, sites := l.Scenario.Operator, l.Scenario.OutsiderSites
	primaries := map[int]*Process{}
	for site := range operator.Primaries {
		for _, numbers := range operator.GroupByNode(site) {
			primary := &Process{
				Name: fmt.Sprintf("primary-%d", numbers[0]), Role: RolePrimary, Site: site, Validator: numbers[0],
				FurtherValidators: append([]int(nil), numbers[1:]...), Cluster: operator.Signers[0].Name,
			}
			for _, number := range numbers {
				primaries[number] = primary
			}
		}
	}
	for index := range l.Scenario.ListPowers() {
		number := index + 1
		if primary := primaries[number]; primary == nil {
			name := fmt.Sprintf("validator-%d", number)
			l.add(Process{Name: name, Role: RoleOutsiderNode, Site: sites[index%len(sites)], Validator: number, Cluster: name})
		} else if primary.Validator == number {
			l.add(*primary)
		}
	}
}

// addCompanion adds a primary's standby, or an outsider's signer.
func (l *Layout) addCompanion(node *Process) {
	companion := *node
	if node.Role == RolePrimary {
		companion.Name, companion.Role = fmt.Sprintf("standby-%d", node.Validator), RoleStandby
		companion.Site = map[string]string{scenario.SiteA: scenario.SiteB, scenario.SiteB: scenario.SiteA}[node.Site]
	} else {
		companion.Name, companion.Role, companion.Replica = node.Name+"-signer", RoleOutsiderSigner, "a"
	}
	l.add(companion)
}

// selectReplicaSites returns the sites of replicas a, b and w, or the one site of a single replica.
// Keys go to the operator's data centers if the cluster may use them.
func selectReplicaSites(sites []string) []string {
	switch len(sites) {
	case 1:
		return sites
	case 2:
		return []string{sites[0], sites[1], sites[0]}
	}
	var dataCenters, others []string
	for _, site := range sites {
		if (site == scenario.SiteA || site == scenario.SiteB) && !slices.Contains(dataCenters, site) {
			dataCenters = append(dataCenters, site)
		} else {
			others = append(others, site)
		}
	}
	return append(dataCenters, others...)[:3]
}

// addClones reserves a process for each copy that the timeline starts.
func (l *Layout) addClones() error {
	for _, event := range l.Scenario.Timeline {
		if event.Do != scenario.Clone {
			continue
		}
		originals, err := l.Select(event.Who)
		if err != nil {
			return err
		}
		for _, original := range originals {
			if !original.IsClone() && l.FindClone(original, event.To) == nil {
				clone := *original
				clone.Name, clone.Site, clone.Original = original.Name+"-clone-"+event.To, event.To, &original.Index
				l.add(clone)
			}
		}
	}
	return nil
}

// FindClone returns the copy of original at site, or nil if the timeline has none.
func (l *Layout) FindClone(original *Process, site string) *Process {
	for _, process := range l.Processes {
		if process.IsClone() && *process.Original == original.Index && process.Site == site {
			return process
		}
	}
	return nil
}

// Filter returns the processes for which isIncluded holds.
func (l *Layout) Filter(isIncluded func(*Process) bool) []*Process {
	return slices.DeleteFunc(slices.Clone(l.Processes), func(process *Process) bool { return !isIncluded(process) })
}

// Select returns the processes that match any of the selectors, clones included.
func (l *Layout) Select(texts []string) ([]*Process, error) {
	selectors := make([]scenario.Selector, len(texts))
	for index, text := range texts {
		var err error
		if selectors[index], err = l.Scenario.ParseSelector(text); err != nil {
			return nil, err
		}
	}
	return l.Filter(func(process *Process) bool { return slices.ContainsFunc(selectors, process.matchesSelector) }), nil
}

var rolesByKind = map[string][]Role{
	scenario.SelectPrimary:   {RolePrimary},
	scenario.SelectStandby:   {RoleStandby},
	scenario.SelectSigner:    {RoleOperatorSigner},
	scenario.SelectValidator: {RoleOutsiderNode, RoleOutsiderSigner},
	scenario.SelectNode:      {RoleOutsiderNode},
}

func (p *Process) matchesSelector(selector scenario.Selector) bool {
	roles, restrictsRole := rolesByKind[selector.Kind]
	return (!restrictsRole || slices.Contains(roles, p.Role)) &&
		(selector.Site == "" || selector.Site == p.Site) &&
		(selector.Cluster == "" || selector.Cluster == p.Cluster) &&
		(selector.Validators == nil || slices.ContainsFunc(p.ListValidators(), selector.Validators.Contains))
}
