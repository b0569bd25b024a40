package layout

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

// ManifestVersion is the format version of a Manifest.
const ManifestVersion = 1

// Manifest describes a generated network to its supervisor and to each child.
type Manifest struct {
	Version int    `json:"version"`
	ChainID string `json:"chain_id"`
	*Layout
	// Keys has validator n's key at index n-1.
	Keys []chain.PublicKey `json:"keys"`
	// Hosts is empty in a localnet.
	Hosts []Host `json:"hosts,omitempty"`
	// ListenIP, if set, is the address that processes bind instead of their own.
	ListenIP string `json:"listen_ip,omitempty"`
}

// detailHostCount is the number of hosts at each site whose nodes record the details of blocks.
// A few suffice, and keep the history of a thousand hosts small.
const detailHostCount = 2

// RecordsBlocks reports whether the nodes of a host add the details of blocks to the history.
func (m *Manifest) RecordsBlocks(host string) bool {
	hostsBySite := map[string][]string{}
	for _, process := range m.Processes {
		hosts := hostsBySite[process.Site]
		if process.IsNode() && len(hosts) < detailHostCount && !slices.Contains(hosts, process.Host) {
			if process.Host == host {
				return true
			}
			hostsBySite[process.Site] = append(hosts, process.Host)
		}
	}
	return false
}

// Directory is the root of everything that one network writes on one machine.
type Directory string

// Join returns a path below the directory.
func (d Directory) Join(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

// GetManifestPath returns the path of the Manifest.
func (d Directory) GetManifestPath() string { return d.Join("network.json") }

// ReadManifest reads the Manifest.
func (d Directory) ReadManifest() (*Manifest, error) {
	manifest := new(Manifest)
	if err := configfile.ReadJSON(d.GetManifestPath(), manifest); err != nil {
		return nil, err
	}
	if manifest.Version != ManifestVersion || manifest.Layout == nil || manifest.Scenario == nil {
		return nil, fmt.Errorf("%s has version %d, expected %d with a scenario and processes", d.GetManifestPath(),
			manifest.Version, ManifestVersion)
	}
	return manifest, nil
}

// GetClusterPath returns the directory that `signer init` fills for a cluster.
func (d Directory) GetClusterPath(cluster string) string {
	return d.Join("signers", cluster)
}

// GetAdminHome returns the home of a cluster's administrator.
func (d Directory) GetAdminHome(cluster string) string {
	return filepath.Join(d.GetClusterPath(cluster), "admin")
}

// GetHome returns the home of a process.
func (d Directory) GetHome(process *Process) string {
	switch {
	case process.IsClone():
		return d.Join("clones", process.Name)
	case process.IsNode():
		return d.Join("nodes", process.Name)
	default:
		return filepath.Join(d.GetClusterPath(process.Cluster), process.Replica)
	}
}

// GetLogPath returns the file that receives a process's output.
func (d Directory) GetLogPath(process *Process) string {
	return d.Join("logs", process.Name+".log")
}

// GetUndoPath returns the directory that tracks a process's unflushed writes.
func (d Directory) GetUndoPath(process *Process) string {
	return d.Join("undo", process.Name)
}

// GetSnapshotPath returns the directory of a process's snapshot.
func (d Directory) GetSnapshotPath(id string, process *Process) string {
	return d.Join("snapshots", encodeID(id), process.Name)
}

// GetBundlePath returns the directory of a migration's bundles.
func (d Directory) GetBundlePath(id string) string {
	return d.Join("bundles", encodeID(id))
}

// encodeID turns a user's text into a file name.
func encodeID(id string) string { return "id-" + hex.EncodeToString([]byte(id)) }

// GetFaucetKeyPath returns the key file of a funded account that the load does not use.
func (d Directory) GetFaucetKeyPath() string { return d.Join("faucet.key") }

// GetPassphrasePath returns the file that unlocks the keys of every signer.
func (d Directory) GetPassphrasePath() string { return d.Join("passphrase") }

// ReadSecret reads the file at GetPassphrasePath.
func (d Directory) ReadSecret() (keystore.Secret, error) {
	return keystore.ReadSecretFile(d.GetPassphrasePath())
}

// GetGenesisPath returns the genesis file, to which each node's home has a hard link.
func (d Directory) GetGenesisPath() string { return d.Join("genesis.json") }
