package homes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// entropySource yields the bytes in next, and otherwise those of stream.
type entropySource struct {
	next   bytes.Buffer
	stream io.Reader
}

func (s *entropySource) Read(data []byte) (int, error) {
	return io.MultiReader(&s.next, s.stream).Read(data)
}

// offlineNetwork keeps generation from reaching a replica that another host has already started from the same seed.
type offlineNetwork struct{ platform.Network }

func (offlineNetwork) Dial(context.Context, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

func (g *generator) writeClusters(ctx context.Context) error {
	replicas, nodes := map[string][]*layout.Process{}, map[string][]*layout.Process{}
	for _, process := range g.Layout.Processes {
		if !process.IsClone() && process.IsNode() {
			nodes[process.Cluster] = append(nodes[process.Cluster], process)
		} else if !process.IsClone() {
			replicas[process.Cluster] = append(replicas[process.Cluster], process)
		}
	}
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for name, members := range replicas {
		if members[0].Role == layout.RoleOutsiderSigner && !g.isLocal(members[0]) {
			continue
		}
		group.Go(func() error {
			if err := g.writeCluster(ctx, name, members, nodes[name]); err != nil {
				return fmt.Errorf("write signer cluster %s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// writeCluster does what `signer init`, `key generate` and `signer pin` do, and installs the nodes' credentials.
func (g *generator) writeCluster(ctx context.Context, name string, replicas, nodes []*layout.Process) error {
	entropy := &entropySource{stream: rand.NewChaCha8(g.deriveSeed("cluster", name))}
	spec := admin.ClusterSpec{Name: name, Entropy: entropy}
	for _, replica := range replicas {
		spec.Replicas = append(spec.Replicas, admin.ReplicaSpec{
			Name: replica.Replica, Address: replica.Address, Witness: replica.Replica == layout.WitnessName,
			MetricsListen: layout.FormatListenAddress(replica.HTTPAddress, g.ListenIP),
		})
	}
	environment := platform.NewProduction()
	environment.Network = offlineNetwork{environment.Network}
	administrator, err := admin.InitCluster(g.Directory.GetClusterPath(name), spec, admin.Options{
		IsOffline:   true,
		Environment: environment, ReadSecret: func() (keystore.Secret, error) { return g.secret, nil },
	})
	if err != nil {
		return err
	}
	if err := g.generateKeys(ctx, administrator, entropy, nodes); err != nil {
		return err
	}
	if err := administrator.PinTrustRoot(ctx, ChainID, g.trustRoot, admin.PinOptions{}); err != nil {
		return err
	}
	if err := g.installCredentials(ctx, administrator, nodes); err != nil {
		return err
	}
	return g.removeForeignHomes(replicas)
}

// generateKeys supplies each key's seed as the next entropy, so that a host knows every public key without creating its
// cluster.
func (g *generator) generateKeys(
	ctx context.Context, administrator *admin.Admin, entropy *entropySource, nodes []*layout.Process,
) error {
	var specs []admin.KeySpec
	var expected []chain.PublicKey
	for _, process := range nodes {
		if process.Role == layout.RoleStandby {
			continue
		}
		for _, number := range process.ListValidators() {
			name := FormatKeyName(number)
			seed := g.deriveSeed("consensus", name)
			entropy.next.Write(seed[:])
			specs = append(specs, admin.KeySpec{Name: name, ChainID: ChainID})
			expected = append(expected, g.validators[number-1].PublicKey)
		}
	}
	keys, err := administrator.GenerateKeys(ctx, specs)
	for index, key := range keys {
		if key.PublicKey != expected[index] {
			return fmt.Errorf("generated key %s is %v, expected %v", key.Name, key.PublicKey, expected[index])
		}
	}
	return err
}

// installCredentials issues those of all nodes, so that every host draws the same serial numbers.
func (g *generator) installCredentials(ctx context.Context, administrator *admin.Admin, nodes []*layout.Process) error {
	var specs []admin.NodeSpec
	for _, process := range nodes {
		for _, number := range process.ListValidators() {
			specs = append(specs, admin.NodeSpec{Name: process.Name, Key: FormatKeyName(number)})
		}
	}
	credentials, err := administrator.IssueNodeCredentials(ctx, specs)
	if err != nil {
		return err
	}
	for index, process := range nodes {
		if g.isLocal(process) {
			if err := credentials[index].Install(g.Directory.GetHome(process)); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeForeignHomes keeps the admin home, because every host applies events to its own nodes.
func (g *generator) removeForeignHomes(replicas []*layout.Process) error {
	for _, replica := range replicas {
		if !g.isLocal(replica) {
			if err := os.RemoveAll(g.Directory.GetHome(replica)); err != nil {
				return err
			}
		}
	}
	return nil
}
