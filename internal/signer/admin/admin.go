// Package admin creates and manages a signer cluster from its admin home. That home holds the
// certificate authority, and a copy of the registry and of the encrypted keys.
package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// Options are what an Admin takes from its caller.
type Options struct {
	Environment platform.Environment
	// ReadSecret supplies the key passphrase. It is called only by operations that touch a private key.
	ReadSecret home.SecretReader
	// Invocation, if set, is recorded in the journals of the replicas.
	Invocation control.Invocation
	// IsReadOnly admits the home of an observer or a witness.
	IsReadOnly bool
	// IsOffline states that no copy of the homes beside the admin home runs at an address that does not answer.
	IsOffline bool
	// StateDirectory is that of server.Options, for those homes.
	StateDirectory string
	// ReportOfflineChange, if set, is called after a change has been written to stopped homes beside the admin home.
	ReportOfflineChange func()
}

// Admin manages one cluster. Its methods are safe for concurrent use, unless ClusterSpec.Entropy is not.
type Admin struct {
	options Options
	home    *home.Home
	entropy io.Reader
	// view, if set, replaces the registry of a read-only home, with entries that the home has not stored.
	view      atomic.Pointer[registry.Registry]
	viewMutex sync.Mutex
	// statusNames and statusChainIDs, unless both are empty, select the only keys that a Status covers.
	statusNames, statusChainIDs []string
}

// Open reads the admin home at path. The home of a key holder serves too, except for issuing certificates.
func Open(path string, options Options) (*Admin, error) {
	adminHome, err := home.Open(path, options.ReadSecret)
	if err != nil {
		return nil, err
	}
	if !adminHome.HoldsKeys() && !options.IsReadOnly {
		return nil, fmt.Errorf("%s is the read-only home of %v, expected the %q directory that `signer init` wrote",
			path, adminHome.GetCredential().Subject, DirectoryName)
	}
	return New(adminHome, options), nil
}

// New is Open for a home that is open already.
func New(adminHome *home.Home, options Options) *Admin {
	return &Admin{options: options, home: adminHome, entropy: rand.Reader}
}

// SetOperator names the operator in the cluster's future claims.
func (a *Admin) SetOperator(ctx context.Context, name string) error {
	return a.applyChange(ctx, func(_ *registry.Registry, next *change) error {
		next.Cluster.Revision++
		next.Cluster.Operator = name
		return registry.ValidateName("operator", name)
	})
}

// GetRegistry returns the admin home's copy of the registry, which the caller must not modify.
func (a *Admin) GetRegistry() *registry.Registry { return cmp.Or(a.view.Load(), a.home.GetRegistry()) }

// findKeys returns the named keys, or all keys if names is empty.
func (a *Admin) findKeys(names []string) ([]registry.Key, error) {
	contents := a.GetRegistry()
	if len(names) == 0 {
		return contents.ListKeys(), nil
	}
	keys, keyIndex := make([]registry.Key, len(names)), contents.NewKeyIndex()
	for index, name := range names {
		var err error
		if keys[index], err = keyIndex.FindKey(name); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// findKeyIDs returns the set of the named keys.
func findKeyIDs(contents *registry.Registry, names []string) (map[protocol.KeyID]bool, error) {
	isNamed, keyIndex := map[protocol.KeyID]bool{}, contents.NewKeyIndex()
	for _, name := range names {
		key, err := keyIndex.FindKey(name)
		if err != nil {
			return nil, err
		}
		isNamed[key.ID()] = true
	}
	return isNamed, nil
}
