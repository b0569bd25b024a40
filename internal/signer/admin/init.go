package admin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// DirectoryName is the name of the admin home among the homes that InitCluster writes.
const DirectoryName = "admin"

// ClusterSpec describes a new cluster.
type ClusterSpec struct {
	// Name defaults to one that is derived from the cluster ID.
	Name string
	// Operator is the optional name that all clusters of one operator share.
	Operator string
	Replicas []ReplicaSpec
	// Entropy supplies the cluster ID, and every key that the returned Admin draws. Nil means
	// crypto/rand. A test network passes a seeded reader, so that all its hosts derive the same homes.
	Entropy io.Reader
}

// ReplicaSpec describes one replica.
type ReplicaSpec struct {
	Name string
	// Address is where nodes and other replicas reach it.
	Address       string
	Witness       bool
	MetricsListen string
}

// InitCluster writes directory/NAME for each replica, and directory/admin.
func InitCluster(directory string, spec ClusterSpec, options Options) (*Admin, error) {
	admin := &Admin{options: options, entropy: cmp.Or(spec.Entropy, rand.Reader)}
	cluster, err := newCluster(spec, admin.entropy)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(cluster.Name, admin.entropy)
	if err != nil {
		return nil, err
	}
	subjects := []pki.Subject{{Role: pki.RoleAdmin, Name: DirectoryName}}
	for _, member := range cluster.Members {
		subjects = append(subjects, pki.Subject{Role: pki.RoleReplica, Name: member.Name})
	}
	for _, subject := range subjects {
		if err := home.CheckEmpty(filepath.Join(directory, subject.Name)); err != nil {
			return nil, fmt.Errorf("%w: `signer init` only creates a new cluster, or accepts one with the same name, "+
				"operator and replicas", err)
		}
	}
	contents := &change{Registry: (&registry.Registry{Cluster: cluster}).NewChange()}
	credentials, err := contents.addCertificates(authority, admin.entropy, subjects)
	if err != nil {
		return nil, err
	}
	// A mistyped passphrase must leave no home behind, not even the witness's.
	readSecret := sync.OnceValues(options.ReadSecret)
	if _, err := readSecret(); err != nil {
		return nil, err
	}
	homes := make([]*home.Home, len(subjects))
	var group errgroup.Group // Each home that holds keys stretches the passphrase.
	for index, subject := range subjects {
		path := filepath.Join(directory, subject.Name)
		group.Go(func() (err error) {
			homes[index], err = home.Create(path, credentials[index], contents.Registry, readSecret)
			if err != nil {
				return err
			}
			if subject.Role == pki.RoleAdmin {
				return homes[index].WriteAuthority(authority)
			}
			return wal.Create(options.Environment.FS, homes[index].Join(home.DataDirectory), nil)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	admin.home = homes[0]
	for index, replica := range spec.Replicas {
		if err := admin.configureReplica(homes[index+1], replica); err != nil {
			return nil, err
		}
	}
	// HasCluster takes the admin home as the sign that all are complete.
	for _, created := range slices.Backward(homes) {
		if err := created.Complete(); err != nil {
			return nil, err
		}
	}
	return admin, nil
}

// HasCluster reports whether directory has the admin home of a cluster that matches spec. The homes of its replicas
// may have moved to their machines.
func HasCluster(directory string, spec ClusterSpec) bool {
	adminHome, err := home.Open(filepath.Join(directory, DirectoryName), nil)
	if err != nil {
		return false
	}
	cluster := adminHome.GetRegistry().Cluster
	expected, err := addMembers(registry.Cluster{Name: cluster.Name, ID: cluster.ID}, spec.Replicas)
	return err == nil && slices.Equal(cluster.Members, expected.Members) &&
		cmp.Or(spec.Name, cluster.Name) == cluster.Name && cmp.Or(spec.Operator, cluster.Operator) == cluster.Operator
}

func newCluster(spec ClusterSpec, entropy io.Reader) (registry.Cluster, error) {
	cluster := registry.Cluster{Operator: spec.Operator}
	if _, err := io.ReadFull(entropy, cluster.ID[:]); err != nil {
		return cluster, fmt.Errorf("draw cluster ID: %w", err)
	}
	cluster.Name = cmp.Or(spec.Name, fmt.Sprintf("signer-%x", cluster.ID[:3]))
	return addMembers(cluster, spec.Replicas)
}

// addMembers returns the next revision of cluster.
func addMembers(cluster registry.Cluster, replicas []ReplicaSpec) (registry.Cluster, error) {
	cluster.Revision++
	for _, replica := range replicas {
		if replica.Name == DirectoryName {
			return cluster, fmt.Errorf("replica name %q is reserved for the admin home", DirectoryName)
		}
		endpoint := transport.Endpoint{Name: replica.Name, Address: replica.Address}
		cluster.Members = append(slices.Clip(cluster.Members), registry.Member{Endpoint: endpoint, Witness: replica.Witness})
	}
	return cluster, cluster.Validate()
}

// configureReplica writes the files that only a replica has, but for the log.
func (a *Admin) configureReplica(replicaHome *home.Home, spec ReplicaSpec) error {
	config := home.Config{MetricsListen: spec.MetricsListen}
	return errors.Join(replicaHome.WriteConfig(config), replicaHome.CreateReplicaKey(a.entropy))
}
