package localnet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	pollInterval = 5 * time.Millisecond
	// maxListedNames bounds the process names in an error message.
	maxListedNames = 8
)

// GetHeight returns the highest height that any of this machine's nodes has decided.
func (n *Network) GetHeight() int64 { return n.Table.DecidedHeight().Load() }

// ListRunningMembers returns the processes that are neither stopped nor paused.
func (n *Network) ListRunningMembers() []*Member {
	return n.FilterMembers(func(member *Member) bool {
		return member.Supervised.GetStatus().State == supervisor.StateRunning
	})
}

// ListRunningNodes returns the nodes among ListRunningMembers.
func (n *Network) ListRunningNodes() []*Member {
	return slices.DeleteFunc(n.ListRunningMembers(), func(member *Member) bool { return !member.IsNode() })
}

// RankRunningNodes returns the running nodes, those that are as far as any first.
// Among equals it prefers the operator's, whose dashboards show the signer cluster.
func (n *Network) RankRunningNodes() (nodes []*layout.Process) {
	scores, recentHeight := map[*layout.Process]int64{}, max(n.GetHeight()-2, 1)
	for _, member := range n.ListRunningNodes() {
		nodes = append(nodes, member.Process)
		scores[member.Process] = 2 * min(member.Conditions.Height.Load(), recentHeight)
		if member.IsOperatorNode() {
			scores[member.Process]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b *layout.Process) int { return cmp.Compare(scores[b], scores[a]) })
	return nodes
}

// GetRPCURL returns the URL of the first of RankRunningNodes, or "" if none runs.
func (n *Network) GetRPCURL() string {
	if nodes := n.RankRunningNodes(); len(nodes) > 0 {
		return nodes[0].GetURL()
	}
	return ""
}

// WaitForHeight returns when some node has decided height.
func (n *Network) WaitForHeight(ctx context.Context, height int64) error {
	return n.waitUntil(ctx, func() string {
		if current := n.GetHeight(); current < height {
			return fmt.Sprintf("height is %d, expected %d", current, height)
		}
		return ""
	})
}

// WaitUntilReady returns when every node follows the chain, every key has precommitted, and every
// replica of the operator is ready. It fails as soon as a process exits.
func (n *Network) WaitUntilReady(ctx context.Context) error {
	if err := n.waitUntil(ctx, n.describeUnready); err != nil {
		return fmt.Errorf("start network: %w", err)
	}
	for _, cluster := range n.Manifest.Scenario.Operator.Signers {
		administrator, err := n.OpenAdmin(cluster.Name)
		if err == nil {
			err = administrator.WaitUntilReady(ctx)
		}
		if err != nil {
			return fmt.Errorf("start signer cluster %s: %w", cluster.Name, err)
		}
	}
	n.options.Backend.handleReady(n)
	return nil
}

// WaitUntilServing is WaitUntilReady, and then waits until no node refuses clients. A node that has just
// started does so until the validators have confirmed its height.
func (n *Network) WaitUntilServing(ctx context.Context) error {
	if err := n.WaitUntilReady(ctx); err != nil {
		return err
	}
	for _, member := range n.ListOriginalNodes() {
		node := rpcclient.New(member.HTTPAddress)
		err := n.waitUntil(ctx, func() string {
			if status, err := node.GetStatus(ctx); err != nil || status.SyncInfo.CatchingUp {
				return member.Name + " does not answer queries"
			}
			return ""
		})
		if err != nil {
			return fmt.Errorf("start network: %w", err)
		}
	}
	return nil
}

func (n *Network) describeUnready() string {
	var names []string
	height := n.GetHeight()
	lacksPrecommit := func(number int) bool { return n.Table.GetProcess(number-1).Precommit.Load() == 0 }
	for _, member := range n.ListOriginalNodes() {
		if applied := member.Conditions.Height.Load(); applied < max(height-1, 1) {
			names = append(names, fmt.Sprintf("%s is at height %d", member.Name, applied))
		} else if member.Role != layout.RoleStandby && slices.ContainsFunc(member.ListValidators(), lacksPrecommit) {
			names = append(names, member.Name+" has not precommitted")
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("at height %d, %d nodes are not ready: %s", height, len(names),
		strings.Join(names[:min(len(names), maxListedNames)], ", "))
}

// waitUntil polls describeObstacle until it returns "".
func (n *Network) waitUntil(ctx context.Context, describeObstacle func() string) error {
	for obstacle := describeObstacle(); obstacle != ""; obstacle = describeObstacle() {
		if exit := n.firstExit.Load(); exit != nil {
			return fmt.Errorf("%s exited: %s", exit.Process, exit.Reason)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", obstacle, context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
	return nil
}
