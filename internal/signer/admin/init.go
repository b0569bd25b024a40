package admin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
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
	Name     string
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
	contents := (&registry.Registry{Cluster: cluster}).NewChange()
	credentials := make([]*pki.Credential, len(subjects))
	for index, subject := range subjects {
		if entries, _ := os.ReadDir(filepath.Join(directory, subject.Name)); len(entries) > 0 {
			return nil, fmt.Errorf(
				"%s exists and is not empty: `signer init` only creates a new cluster",
				filepath.Join(directory, subject.Name),
			)
		}
		if credentials[index], err = authority.Issue(subject, admin.entropy); err != nil {
			return nil, err
		}
		contents.Credentials[credentials[index].Subject.Serial] = registry.Credential{Subject: credentials[index].Subject}
	}
	// A mistyped passphrase must leave no home behind, not even the witness's.
	secret, err := options.ReadSecret()
	if err != nil {
		return nil, err
	}
	homes := make([]*home.Home, len(subjects))
	var group errgroup.Group // Each home that holds keys stretches the passphrase.
	for index, subject := range subjects {
		group.Go(func() (err error) {
			homes[index], err = home.Create(
				filepath.Join(directory, subject.Name),
				credentials[index],
				contents,
				func() (keystore.Secret, error) { return secret, nil },
			)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	admin.home = homes[0]
	if err := configfile.WriteFile(admin.home.Join(home.AuthorityFile), authority.EncodePEM(), 0o600); err != nil {
		return nil, err
	}
	for index, replica := range spec.Replicas {
		replicaHome := homes[index+1]
		if err := admin.configureReplica(replicaHome, replica.MetricsListen); err != nil {
			return nil, err
		}
		if err := wal.Create(options.Environment.FS, replicaHome.Join(home.DataDirectory), nil); err != nil {
			return nil, err
		}
	}
	return admin, nil
}

func newCluster(spec ClusterSpec, entropy io.Reader) (registry.Cluster, error) {
	cluster := registry.Cluster{Revision: 1}
	if _, err := io.ReadFull(entropy, cluster.ID[:]); err != nil {
		return cluster, fmt.Errorf("draw cluster ID: %w", err)
	}
	cluster.Name = cmp.Or(spec.Name, fmt.Sprintf("signer-%x", cluster.ID[:3]))
	for _, replica := range spec.Replicas {
		if replica.Name == DirectoryName {
			return cluster, fmt.Errorf("replica name %q is reserved for the admin home", DirectoryName)
		}
		cluster.Members = append(
			cluster.Members,
			registry.Member{
				Endpoint: transport.Endpoint{Name: replica.Name, Address: replica.Address},
				Witness:  replica.Witness,
			},
		)
	}
	return cluster, cluster.Validate()
}

// configureReplica completes a new replica's home, but for the log.
func (a *Admin) configureReplica(replicaHome *home.Home, metricsListen string) error {
	return errors.Join(
		replicaHome.WriteConfig(home.Config{MetricsListen: metricsListen}),
		replicaHome.CreateReplicaKey(a.entropy),
	)
}
