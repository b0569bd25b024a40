package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

var errInitialHeight = errors.New("genesis has an initial_height above 1, which needs an external application")

// ConfigPath returns the path of node.toml in home.
func ConfigPath(home string) string { return filepath.Join(home, "config", "node.toml") }

// GenesisPath returns the path of genesis.json in home.
func GenesisPath(home string) string { return filepath.Join(home, "config", "genesis.json") }

// KeyPath returns the path of the node's peer identity in home. It is not a consensus key.
func KeyPath(home string) string { return filepath.Join(home, "config", "node_key.pem") }

// Init writes a new home directory. With a nil genesis, the caller supplies GenesisPath(home).
func Init(home string, config Config, key p2p.Key, genesis *chain.Genesis) error {
	if _, err := os.Stat(ConfigPath(home)); err == nil {
		return fmt.Errorf("%s already exists; edit it, or choose another home", ConfigPath(home))
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if genesis != nil {
		if len(genesis.Validators) == 0 && config.ProxyApp == "" {
			return errors.New("genesis has no validators, which only an external application can supply")
		}
		if genesis.InitialHeight > 1 && config.ProxyApp == "" {
			return errInitialHeight
		}
		if err := WriteGenesis(GenesisPath(home), genesis); err != nil {
			return err
		}
	}
	if err := key.Save(KeyPath(home)); err != nil {
		return err
	}
	// Written last, so that an interrupted Init can be repeated.
	return SaveConfig(home, config)
}

// LoadPeerAddress returns the ID@HOST:PORT at which other nodes reach the node of home.
func LoadPeerAddress(home string) (string, error) {
	config, err := LoadConfig(home)
	if err != nil {
		return "", err
	}
	key, err := p2p.LoadKey(KeyPath(home))
	if err != nil {
		return "", err
	}
	return p2p.FormatAddress(key.ID(), cmp.Or(config.P2P.Advertise, config.P2P.Listen)), nil
}
