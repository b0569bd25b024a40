package node

import (
	"errors"
	"fmt"
	"net"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc"
)

const (
	configVersion    = 1
	maxMonikerLength = 64
)

// Config is the content of node.toml.
type Config struct {
	Version    int    `toml:"version"`
	Moniker    string `toml:"moniker"   comment:"The name that peers and RPC clients see."`
	Standby    bool   `toml:"standby"   comment:"Set on the second node of a key. It votes too, but yields proposals and nil votes to the primary."`
	ProxyApp   string `toml:"proxy_app" comment:"tcp:// or unix:// address of an external ABCI application. Empty runs the built-in one."`
	HaltHeight int64  `toml:"halt_height" comment:"The last height to commit, for a coordinated upgrade. 0 means none."`

	P2P     p2p.Config    `toml:"p2p"`
	RPC     RPCConfig     `toml:"rpc"`
	Mempool pool.Config   `toml:"mempool"`
	Storage StorageConfig `toml:"storage"`
	Catchup CatchupConfig `toml:"catchup"`
}

// RPCConfig is the address and the limits of the RPC server.
type RPCConfig struct {
	Listen string `toml:"listen" comment:"Serves JSON-RPC, /dashboard, /metrics, /healthz and /readyz."`
	rpc.Config
}

// StorageConfig bounds the disk use and the restart time.
type StorageConfig struct {
	RetainBlocks       int64 `toml:"retain_blocks"       comment:"The number of recent blocks to keep. 0 keeps all."`
	CheckpointInterval int64 `toml:"checkpoint_interval" comment:"Blocks between checkpoints of the built-in application. A restart replays at most this many."`
}

// CatchupConfig optionally anchors snapshot sync at a header that the operator trusts.
type CatchupConfig struct {
	TrustedHeight int64  `toml:"trusted_height" comment:"With trusted_hash, a recent block from which to verify a state snapshot."`
	TrustedHash   string `toml:"trusted_hash"`
}

// DefaultConfig returns the configuration of a node that listens on loopback.
func DefaultConfig() Config {
	return Config{
		Version: configVersion,
		Moniker: "node",
		P2P:     p2p.DefaultConfig(),
		RPC:     RPCConfig{Listen: "127.0.0.1:26657", Config: rpc.DefaultConfig()},
		Mempool: pool.DefaultConfig(),
		Storage: StorageConfig{RetainBlocks: 3600, CheckpointInterval: app.DefaultCheckpointInterval},
	}
}

// Validate names the first key of each section whose value is unusable.
func (c Config) Validate() error {
	switch {
	case c.Version != configVersion:
		return fmt.Errorf("version is %d, expected %d", c.Version, configVersion)
	case len(c.Moniker) > maxMonikerLength:
		return fmt.Errorf("moniker has %d bytes, limit is %d", len(c.Moniker), maxMonikerLength)
	case c.HaltHeight < 0:
		return fmt.Errorf("halt_height is %d, expected at least 0", c.HaltHeight)
	case c.Storage.RetainBlocks < 0:
		return fmt.Errorf("storage.retain_blocks is %d, expected at least 0", c.Storage.RetainBlocks)
	case c.Storage.CheckpointInterval < 1:
		return fmt.Errorf("storage.checkpoint_interval is %d, expected at least 1", c.Storage.CheckpointInterval)
	}
	if _, _, err := net.SplitHostPort(c.RPC.Listen); err != nil {
		return fmt.Errorf("rpc.listen is %q, expected host:port", c.RPC.Listen)
	}
	_, err := c.Catchup.parseTrustedHash()
	return errors.Join(err, c.P2P.Validate(), c.RPC.Validate(), c.Mempool.Validate())
}

func (c CatchupConfig) parseTrustedHash() (chain.Hash, error) {
	var hash chain.Hash
	if c == (CatchupConfig{}) {
		return hash, nil
	}
	if c.TrustedHeight < 1 {
		return hash, fmt.Errorf("catchup.trusted_height is %d, expected the height of catchup.trusted_hash", c.TrustedHeight)
	}
	if err := hash.UnmarshalText([]byte(c.TrustedHash)); err != nil {
		return hash, fmt.Errorf("catchup.trusted_hash: %w", err)
	}
	return hash, nil
}

// LoadConfig reads and validates the node.toml of home. Missing keys take their defaults.
func LoadConfig(home string) (Config, error) {
	config := DefaultConfig()
	if err := configfile.ReadTOML(ConfigPath(home), &config); err != nil {
		return Config{}, err
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", ConfigPath(home), err)
	}
	return config, nil
}

// SaveConfig validates config and writes it as the node.toml of home.
func SaveConfig(home string, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	return configfile.WriteTOML(ConfigPath(home), config, 0o644)
}
