package p2p

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

const maxAddressBytes = 255

// Config is the [p2p] table of node.toml.
type Config struct {
	// Listen is the host:port to bind.
	Listen string `toml:"listen"`
	// Advertise is the host:port that other nodes dial. It defaults to the listen address.
	Advertise string `toml:"advertise"`
	// Seeds are the first entries of the address book, as id@host:port.
	Seeds []string `toml:"seeds"`
	// PersistentPeers stay connected, beyond the limit on peers.
	PersistentPeers []string `toml:"persistent_peers"`
	// Private keeps the node's address out of peer exchange. With persistent peers and no seeds, it selects
	// sentry mode.
	Private bool `toml:"private"`
	// MaxPeers has no effect. Releases up to 0.3.0 wrote it into every node.toml.
	MaxPeers int `toml:"max_peers,omitempty"`
}

// DefaultConfig listens on loopback and knows no other node.
func DefaultConfig() Config { return Config{Listen: "127.0.0.1:26656"} }

func (c Config) isSentryMode() bool {
	return c.Private && len(c.Seeds) == 0 && len(c.PersistentPeers) > 0
}

// Validate checks the form of every address.
func (c Config) Validate() error {
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("p2p.listen %q is not host:port: %w", c.Listen, err)
	}
	if c.Advertise != "" {
		if err := validateHostPort(c.Advertise); err != nil {
			return fmt.Errorf("p2p.advertise: %w", err)
		}
	}
	host, _, _ := net.SplitHostPort(cmp.Or(c.Advertise, c.Listen))
	if !c.Private && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("other nodes cannot dial %q: set p2p.advertise to this node's host:port, or p2p.private to true",
			cmp.Or(c.Advertise, c.Listen))
	}
	for _, address := range slices.Concat(c.Seeds, c.PersistentPeers) {
		if _, _, err := ParseAddress(address); err != nil {
			return fmt.Errorf("p2p.seeds or p2p.persistent_peers: %w", err)
		}
	}
	return nil
}

// FormatAddress returns id@hostPort.
func FormatAddress(id ID, hostPort string) string { return id.String() + "@" + hostPort }

// ParseAddress splits id@host:port.
func ParseAddress(address string) (id ID, hostPort string, err error) {
	idText, hostPort, found := strings.Cut(strings.TrimSpace(address), "@")
	if !found {
		return ID{}, "", fmt.Errorf("peer address %.100q is not id@host:port", address)
	}
	if id, err = ParseID(idText); err != nil {
		return ID{}, "", err
	}
	return id, hostPort, validateHostPort(hostPort)
}

func validateHostPort(hostPort string) error {
	host, portText, splitErr := net.SplitHostPort(hostPort)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 || len(hostPort) > maxAddressBytes {
		return fmt.Errorf("address %.100q is not host:port with a port from 1 to 65535", hostPort)
	}
	return nil
}
