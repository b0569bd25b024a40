package home

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const (
	configFormatVersion = 1
	defaultJournalMiB   = 512
	defaultAuditMiB     = 1024
	maxJournalMiB       = 16 << 10
)

// Config holds the settings of one replica that the rest of its cluster need not know.
type Config struct {
	Version       int    `toml:"version"`
	Listen        string `toml:"listen" comment:"Address to bind. Empty: the address at which the other replicas reach this one."`
	MetricsListen string `toml:"metrics_listen" comment:"Address of the HTTP server for /metrics, /healthz and /readyz. Empty: none."`
	JournalMiB    int64  `toml:"journal_mib,omitempty"`
	AuditMiB      int64  `toml:"audit_mib,omitempty"`
}

// ReadConfig reads the replica's settings.
func (h *Home) ReadConfig() (Config, error) {
	config := Config{Version: configFormatVersion, JournalMiB: defaultJournalMiB, AuditMiB: defaultAuditMiB}
	if err := configfile.ReadTOML(h.Join(ConfigFile), &config); err != nil {
		return Config{}, err
	}
	if config.Version != configFormatVersion {
		return Config{}, fmt.Errorf("%s has version %d, expected %d", h.Join(ConfigFile), config.Version, configFormatVersion)
	}
	for name, size := range map[string]int64{"journal_mib": config.JournalMiB, "audit_mib": config.AuditMiB} {
		if size < 1 || size > maxJournalMiB {
			return Config{}, fmt.Errorf("%s has %s %d, expected 1 to %d", h.Join(ConfigFile), name, size, maxJournalMiB)
		}
	}
	return config, nil
}

// WriteConfig replaces the replica's settings.
func (h *Home) WriteConfig(config Config) error {
	config.Version = configFormatVersion
	return configfile.WriteServiceTOML(h.Join(ConfigFile), config, 0o600)
}

// CreateReplicaKey draws the key with which the replica signs custody claims. It is separate from
// the TLS key because the chain registers it, so it must outlive a certificate rotation.
func (h *Home) CreateReplicaKey(entropy io.Reader) error {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(entropy, seed); err != nil {
		return fmt.Errorf("draw replica key: %w", err)
	}
	writeLine := func(name, text string) error {
		return configfile.WriteServiceFile(h.Join(name), []byte(text+"\n"), 0o600)
	}
	return errors.Join(writeLine(ReplicaKeyFile, base64.StdEncoding.EncodeToString(seed)),
		writeLine(replicaPublicKeyFile, formatPublicKey(ed25519.NewKeyFromSeed(seed))))
}

func formatPublicKey(key ed25519.PrivateKey) string {
	return base64.StdEncoding.EncodeToString(key[ed25519.SeedSize:])
}

// verifyReplicaKey compares the replica key with its public key, which a home of an earlier release lacks.
func (h *Home) verifyReplicaKey() error {
	key, err := h.ReadReplicaKey()
	if err != nil {
		return err
	}
	expected, err := configfile.ReadText(h.Join(replicaPublicKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && strings.TrimSpace(string(expected)) != formatPublicKey(key) {
		return fmt.Errorf("%s does not match %s, so one of the two is damaged", h.Join(ReplicaKeyFile), replicaPublicKeyFile)
	}
	return err
}

// ReadReplicaKey returns the key that CreateReplicaKey wrote.
func (h *Home) ReadReplicaKey() (ed25519.PrivateKey, error) {
	text, err := h.ReadPrivateFile(ReplicaKeyFile)
	if err != nil {
		return nil, err
	}
	seed, err := base64.StdEncoding.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s does not hold the base64 of a %d-byte seed", h.Join(ReplicaKeyFile), ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
