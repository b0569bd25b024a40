package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// migration is the latest attempt with one ID.
type migration struct {
	target    string
	interrupt endFunc
}

// startBackgroundTask runs task until it returns, ctx ends, the network stops or the result is called.
// The history gets its outcome, which is no failure of the run: faults may interrupt any command.
func (n *Network) startBackgroundTask(
	ctx context.Context, name string, task func(context.Context) (outcome string, err error),
) (interrupt endFunc) {
	ctx, cancel := context.WithCancel(ctx)
	finished, start := make(chan struct{}), time.Now()
	n.background.Go(func() {
		defer close(finished)
		defer cancel()
		defer context.AfterFunc(n.lifetime, cancel)()
		outcome, err := task(ctx)
		if err != nil {
			outcome = fmt.Sprintf("%.300s", strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		n.RecordEvent(history.Event{
			Description: fmt.Sprintf("%s ended after %.1f s: %s", name, time.Since(start).Seconds(), outcome),
		})
	})
	return func() error {
		cancel()
		<-finished
		return nil
	}
}

// runsAdministrator reports whether this machine issues the operator's commands.
func (n *Network) runsAdministrator() bool {
	host, err := layout.FindHost(n.Manifest.Hosts, n.options.Host)
	return err != nil || host.Accepts(layout.RunsLoad)
}

// startMigration gives the target's credentials to the nodes in event.Tell, and does what `haltsafe key migrate` does.
func (n *Network) startMigration(ctx context.Context, event scenario.Event) (endFunc, error) {
	told, err := n.SelectMembers(event.Tell)
	if err != nil {
		return nil, err
	}
	if err := n.installCredentials(told, event.Target); err != nil || !n.runsAdministrator() {
		return nil, err
	}
	if earlier, found := n.migrations[event.ID]; found {
		if err := earlier.interrupt(); err != nil {
			return nil, err
		}
	}
	source, sourceErr := n.OpenAdmin(event.Source)
	target, targetErr := n.OpenAdmin(event.Target)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return nil, err
	}
	interrupt := n.startBackgroundTask(ctx, "migration to "+event.Target, func(ctx context.Context) (string, error) {
		from := history.GetCurrentTime()
		err := admin.MigrateKeys(ctx, source, target, admin.MigrateOptions{
			BundleDirectory: n.Directory.GetBundlePath(event.ID),
		})
		n.Record(history.Migration{Target: event.Target, From: from, To: history.GetCurrentTime(), Finished: err == nil})
		return "every key has moved", err
	})
	n.migrations[event.ID] = migration{target: event.Target, interrupt: interrupt}
	return interrupt, nil
}

func (n *Network) repeatImport(ctx context.Context, event scenario.Event) error {
	if !n.runsAdministrator() {
		return nil
	}
	earlier, found := n.migrations[event.ID]
	if !found {
		return fmt.Errorf("no migration has id %q", event.ID)
	}
	target, err := n.OpenAdmin(earlier.target)
	if err != nil {
		return err
	}
	directory := n.Directory.GetBundlePath(event.ID)
	names, err := fs.Glob(os.DirFS(directory), "*.json")
	n.startBackgroundTask(ctx, "repeated import", func(ctx context.Context) (string, error) {
		refusedCount := 0
		for _, name := range names {
			if target.ImportBundle(ctx, filepath.Join(directory, name)) != nil {
				refusedCount++
			}
		}
		return fmt.Sprintf("%d bundles, %d refused", len(names), refusedCount), nil
	})
	return err
}

// filterOperatorNodes returns the members that can use the operator's clusters.
func filterOperatorNodes(members []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *Member) bool {
		return !member.IsOperatorNode() || !member.hasHome()
	})
}

// installCredentials adds cluster to those that the nodes use. A running node notices within a second.
func (n *Network) installCredentials(members []*Member, cluster string) error {
	nodes := slices.DeleteFunc(filterOperatorNodes(members), func(member *Member) bool {
		_, err := os.Stat(client.CredentialPath(member.Home, cluster))
		return err == nil
	})
	credentials, err := n.issueCredentials(cluster, nodes)
	if err != nil {
		return err
	}
	return forEachMember(nodes, 0, func(member *Member) error {
		return credentials[slices.Index(nodes, member)].Install(member.Home)
	})
}

// pointNodes makes target the nodes' only cluster.
func (n *Network) pointNodes(members []*Member, target string) error {
	if err := n.installCredentials(members, target); err != nil {
		return err
	}
	for _, member := range filterOperatorNodes(members) {
		for _, cluster := range n.Manifest.Scenario.Operator.Signers {
			if cluster.Name == target {
				continue
			}
			if err := os.Remove(client.CredentialPath(member.Home, cluster.Name)); err != nil && !errors.Is(err,
				fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
