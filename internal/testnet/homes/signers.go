package homes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

func (generator *generator) writeClusters(ctx context.Context) error {
	replicas, nodes := map[string][]*layout.Process{}, map[string][]*layout.Process{}
	for _, process := range generator.Layout.Processes {
		if !process.IsClone() && process.IsNode() {
			nodes[process.Cluster] = append(nodes[process.Cluster], process)
		} else if !process.IsClone() {
			replicas[process.Cluster] = append(replicas[process.Cluster], process)
		}
	}
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for name := range replicas {
		group.Go(func() error {
			if err := generator.writeCluster(ctx, name, replicas[name], nodes[name]); err != nil {
				return fmt.Errorf("write signer cluster %s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// writeCluster does what `signer init` and `key generate` do, and installs the nodes' credentials.
// It also creates the clusters of other hosts, since the genesis file needs their keys, and removes them again.
func (generator *generator) writeCluster(ctx context.Context, name string, replicas, nodes []*layout.Process) error {
	spec := admin.ClusterSpec{Name: name, Entropy: rand.NewChaCha8(generator.deriveSeed("cluster", name))}
	for _, replica := range replicas {
		spec.Replicas = append(spec.Replicas, admin.ReplicaSpec{
			Name: replica.Replica, Address: replica.Address, Witness: replica.Replica == layout.WitnessName,
			MetricsListen: layout.FormatListenAddress(replica.HTTPAddress, generator.ListenIP),
		})
	}
	administrator, err := admin.InitCluster(generator.Directory.GetClusterPath(name), spec, admin.Options{
		Environment: platform.NewProduction(), ReadSecret: func() (keystore.Secret, error) { return generator.secret, nil },
	})
	if err != nil {
		return err
	}
	if err := generator.generateKeys(ctx, administrator, nodes); err != nil {
		return err
	}
	if err := generator.installCredentials(administrator, nodes); err != nil {
		return err
	}
	return generator.removeForeignHomes(replicas)
}

func (generator *generator) generateKeys(ctx context.Context, administrator *admin.Admin, nodes []*layout.Process) error {
	firstNodes := slices.DeleteFunc(slices.Clone(nodes), func(process *layout.Process) bool { return process.Role == layout.RoleStandby })
	if len(firstNodes) == 0 {
		return nil
	}
	var specs []admin.KeySpec
	for _, process := range firstNodes {
		specs = append(specs, admin.KeySpec{Name: FormatKeyName(process.Validator), ChainID: ChainID})
	}
	keys, err := administrator.GenerateKeys(ctx, specs)
	if err != nil {
		return err
	}
	for index, process := range firstNodes {
		generator.validators[process.Validator-1].PublicKey = keys[index].PublicKey
	}
	return nil
}

// installCredentials issues those of all nodes, so that every host draws the same serial numbers.
func (generator *generator) installCredentials(administrator *admin.Admin, nodes []*layout.Process) error {
	var specs []admin.NodeSpec
	for _, process := range nodes {
		specs = append(specs, admin.NodeSpec{Name: process.Name, Key: FormatKeyName(process.Validator)})
	}
	credentials, err := administrator.IssueNodeCredentials(specs)
	if err != nil {
		return err
	}
	for index, process := range nodes {
		if generator.isLocal(process) {
			if err := credentials[index].Install(generator.Directory.GetHome(process)); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeForeignHomes keeps the operator's admin homes on every host, because any of them may apply events.
func (generator *generator) removeForeignHomes(replicas []*layout.Process) error {
	for _, replica := range replicas {
		path := generator.Directory.GetHome(replica)
		if replica.Role == layout.RoleOutsiderSigner {
			path = generator.Directory.GetClusterPath(replica.Cluster)
		}
		if !generator.isLocal(replica) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return nil
}
