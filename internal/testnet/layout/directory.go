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
func (manifest *Manifest) RecordsBlocks(host string) bool {
	hostsBySite := map[string][]string{}
	for _, process := range manifest.Processes {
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
func (directory Directory) Join(names ...string) string {
	return filepath.Join(string(directory), filepath.Join(names...))
}

// GetManifestPath returns the path of the Manifest.
func (directory Directory) GetManifestPath() string { return directory.Join("network.json") }

// ReadManifest reads the Manifest.
func (directory Directory) ReadManifest() (*Manifest, error) {
	manifest := new(Manifest)
	if err := configfile.ReadJSON(directory.GetManifestPath(), manifest); err != nil {
		return nil, err
	}
	if manifest.Version != ManifestVersion || manifest.Layout == nil || manifest.Scenario == nil {
		return nil, fmt.Errorf("%s has version %d, expected %d with a scenario and processes", directory.GetManifestPath(), manifest.Version, ManifestVersion)
	}
	return manifest, nil
}

// GetClusterPath returns the directory that `signer init` fills for a cluster.
func (directory Directory) GetClusterPath(cluster string) string {
	return directory.Join("signers", cluster)
}

// GetAdminHome returns the home of a cluster's administrator.
func (directory Directory) GetAdminHome(cluster string) string {
	return filepath.Join(directory.GetClusterPath(cluster), "admin")
}

// GetHome returns the home of a process.
func (directory Directory) GetHome(process *Process) string {
	switch {
	case process.IsClone():
		return directory.Join("clones", process.Name)
	case process.IsNode():
		return directory.Join("nodes", process.Name)
	default:
		return filepath.Join(directory.GetClusterPath(process.Cluster), process.Replica)
	}
}

// GetLogPath returns the file that receives a process's output.
func (directory Directory) GetLogPath(process *Process) string {
	return directory.Join("logs", process.Name+".log")
}

// GetUndoPath returns the directory that tracks a process's unflushed writes.
func (directory Directory) GetUndoPath(process *Process) string {
	return directory.Join("undo", process.Name)
}

// GetSnapshotPath returns the directory of a process's snapshot.
func (directory Directory) GetSnapshotPath(id string, process *Process) string {
	return directory.Join("snapshots", encodeID(id), process.Name)
}

// GetBundlePath returns the directory of a migration's bundles.
func (directory Directory) GetBundlePath(id string) string {
	return directory.Join("bundles", encodeID(id))
}

// encodeID turns a user's text into a file name.
func encodeID(id string) string { return "id-" + hex.EncodeToString([]byte(id)) }

// GetFaucetKeyPath returns the key file of a funded account that the load does not use.
func (directory Directory) GetFaucetKeyPath() string { return directory.Join("faucet.key") }

// GetPassphrasePath returns the file that unlocks the keys of every signer.
func (directory Directory) GetPassphrasePath() string { return directory.Join("passphrase") }

// ReadSecret reads the file at GetPassphrasePath.
func (directory Directory) ReadSecret() (keystore.Secret, error) {
	return keystore.ReadSecretFile(directory.GetPassphrasePath())
}

// GetGenesisPath returns the genesis file, to which each node's home has a hard link.
func (directory Directory) GetGenesisPath() string { return directory.Join("genesis.json") }
