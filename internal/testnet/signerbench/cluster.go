package signerbench

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/admin"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

const (
	replicaCount = 3
	// holderCount replicas hold keys, and the last is the witness.
	holderCount = 2
	// setupParallelism bounds the handshakes that are in progress at once.
	setupParallelism = 32
)

var replicaNames = [replicaCount]string{"a", "b", "w"}

// startCluster starts two key holders and a witness, each at its own site. Primaries are beside
// replica a, and standbys beside replica b.
func (d *deployment) startCluster(ctx context.Context, setup Setup) error {
	sites, networks, err := d.createSites(setup.RoundTrip)
	if err != nil {
		return err
	}
	cluster, err := d.initCluster(sites)
	if err != nil {
		return err
	}
	if setup.Signer == SignerNative {
		d.chain = newBenchChain()
		root := proof.NewTrustRoot(d.chain.chain.State)
		if err := cluster.PinTrustRoot(ctx, chainID, root, admin.PinOptions{}); err != nil {
			return err
		}
	}
	specs := make([]admin.KeySpec, setup.KeyCount)
	for index := range specs {
		specs[index] = admin.KeySpec{
			Name: fmt.Sprint("key-", index), ChainID: chainID, Stock: setup.Signer == SignerPrivval,
		}
	}
	var keys []registry.Key
	if d.options.IsExperiment {
		if keys, err = cluster.GenerateKeys(ctx, specs); err != nil {
			return err
		}
	}
	for index := range replicaCount {
		parameters := childParameters{Index: index, EmulatesDisk: setup.SyncTime > 0 || setup.Fault == FaultStallDisk}
		if setup.RoundTrip > 0 {
			parameters.Topology = sites
		}
		d.table.GetProcess(index).FlushTime.Store(int64(setup.SyncTime))
		if err := d.startChild(parameters); err != nil {
			return err
		}
	}
	if !d.options.IsExperiment {
		if keys, err = d.generateKeysOnline(ctx, cluster, specs); err != nil {
			return err
		}
	}
	if setup.Signer == SignerPrivval {
		return d.attachStockNodes(ctx, cluster, keys, setup.NodeCount)
	}
	return d.connectNativeNodes(ctx, cluster, keys, networks[:setup.NodeCount], setup)
}

// createSites returns the addresses, and the network of the nodes at each key holder's site.
func (d *deployment) createSites(roundTrip time.Duration) (*topology, []platform.Network, error) {
	subnet, err := link.ReserveSubnet()
	if err != nil {
		return nil, nil, err
	}
	d.addCleanup(func() { _ = subnet.Close() })
	sites := &topology{RoundTrip: roundTrip, Addresses: make([]netip.Addr, replicaCount+holderCount)}
	for index := range sites.Addresses {
		sites.Addresses[index] = subnet.GetAddress(index)
	}
	networks := make([]platform.Network, holderCount)
	for site := range networks {
		if networks[site] = platform.NewProduction().Network; roundTrip == 0 {
			continue
		}
		network, err := sites.newNetwork(replicaCount + site)
		if err != nil {
			return nil, nil, err
		}
		networks[site] = network
		d.addCleanup(func() { _ = network.Close() })
	}
	return sites, networks, nil
}

func (d *deployment) initCluster(sites *topology) (*admin.Admin, error) {
	secret, err := keystore.GenerateSecretFile(getSecretPath(d.directory))
	if err != nil {
		return nil, err
	}
	var spec admin.ClusterSpec
	for index, name := range replicaNames {
		address, err := findFreeAddress(sites.Addresses[index].String())
		if err != nil {
			return nil, err
		}
		spec.Replicas = append(spec.Replicas, admin.ReplicaSpec{
			Name: name, Address: address, Witness: index >= holderCount,
		})
	}
	return admin.InitCluster(d.directory, spec, admin.Options{
		IsOffline:   true,
		Environment: platform.NewProduction(), ReadSecret: func() (keystore.Secret, error) { return secret, nil },
	})
}

// generateKeysOnline waits for the replicas first.
func (d *deployment) generateKeysOnline(
	ctx context.Context, cluster *admin.Admin, specs []admin.KeySpec,
) ([]registry.Key, error) {
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	keys, err := cluster.GenerateKeys(ctx, specs)
	if err != nil {
		return nil, err
	}
	d.readSyncLatency = func(ctx context.Context) (busiest control.Latency) {
		for _, replica := range cluster.GetStatus(ctx).Replicas {
			if replica.Reachable && replica.SyncLatency.Count > busiest.Count {
				busiest = replica.SyncLatency
			}
		}
		return busiest
	}
	return keys, nil
}

// listClaims returns claims of keys for the running replicas. An experiment has no status, and checks no claim.
func (d *deployment) listClaims(
	ctx context.Context, cluster *admin.Admin, keys []registry.Key,
) ([]*chain.Claim, error) {
	if d.options.IsExperiment {
		return nil, nil
	}
	status := cluster.GetStatus(ctx)
	members := make([]chain.ClaimMember, replicaCount)
	for _, replica := range status.Replicas {
		if !replica.Reachable {
			return nil, fmt.Errorf("replica %s is unreachable: %s", replica.Name, replica.Error)
		}
		members[replica.Replica.Index] = replica.Replica.Member
	}
	claims := make([]*chain.Claim, len(keys))
	for index, key := range keys {
		claims[index] = &chain.Claim{
			Validator: key.PublicKey, Sequence: 1, ClusterID: status.ClusterID, Members: members,
		}
	}
	return claims, nil
}

func (d *deployment) connectNativeNodes(
	ctx context.Context, cluster *admin.Admin, keys []registry.Key, networks []platform.Network, setup Setup,
) error {
	specs := make([]admin.NodeSpec, len(keys))
	for index, key := range keys {
		specs[index] = admin.NodeSpec{Name: key.Name, Key: key.Name}
		if setup.SharesNodes {
			specs[index].Name = "node"
		}
	}
	credentials, err := cluster.IssueNodeCredentials(ctx, specs)
	if err != nil {
		return err
	}
	claims, err := d.listClaims(ctx, cluster, keys)
	if err != nil {
		return err
	}
	d.chain.chain.CommitBlock(claims)
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	d.addCleanup(cancel)
	if setup.SharesNodes {
		return d.startSharedNodes(lifetime, credentials[0], networks)
	}
	var group errgroup.Group
	group.SetLimit(setupParallelism)
	for index, credential := range credentials {
		nodes := make([]node, len(networks))
		d.validators = append(d.validators, validator{credential.PublicKey, chainID, nodes})
		for site, network := range networks {
			isUploader := index < uploaderCount/len(networks)
			// One certificate serves all votes of saturating keys.
			native := newNativeNode(credential, d.chain, isUploader && !setup.Saturates)
			if isUploader {
				d.chain.uploaders = append(d.chain.uploaders, native)
			}
			nodes[site] = native
			native.asksAll = d.options.IsExperiment
			for holderIndex := range holderCount {
				group.Go(func() error { return native.connect(ctx, lifetime, network, holderIndex) })
			}
		}
	}
	return group.Wait()
}

func (d *deployment) attachStockNodes(
	ctx context.Context, cluster *admin.Admin, keys []registry.Key, nodeCount int,
) error {
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	d.isActivePassive = true
	for _, key := range keys {
		stock := validator{chainID: chainID}
		for _, replica := range replicaNames[:nodeCount] {
			listener, err := d.listenAsStockNode(chainID)
			if err != nil {
				return err
			}
			stock.nodes = append(stock.nodes, listener)
			spec := admin.AttachmentSpec{Key: key.Name, Replica: replica, Address: "tcp://" + listener.address}
			if err := cluster.Attach(ctx, spec); err != nil {
				return err
			}
		}
		d.validators = append(d.validators, stock)
	}
	return d.readStockKeys(ctx)
}
