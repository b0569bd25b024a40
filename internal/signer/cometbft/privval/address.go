package privval

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// NormalizeAddress returns the address that a replica dials. It accepts the forms of CometBFT's priv_validator_laddr,
// Horcrux's privValAddr and tmkms's addr. The node ID in the last is dropped: a node draws a new one at each start.
func NormalizeAddress(address string) (string, error) {
	text := strings.TrimSpace(address)
	if strings.HasPrefix(text, "unix:///") {
		return text, nil
	}
	if !strings.Contains(text, "://") {
		text = "tcp://" + text
	}
	parsed, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err == nil && parsed.Scheme == "tcp" && parsed.Path == "" {
		if host := parsed.Hostname(); host == "" || net.ParseIP(host).IsUnspecified() {
			return "", fmt.Errorf(
				"privval address %q names no host; give the one at which the replica reaches the node",
				address,
			)
		}
		if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err == nil && port > 0 {
			return "tcp://" + parsed.Host, nil
		}
	}
	return "", fmt.Errorf("privval address is %q, expected tcp://HOST:PORT or unix:///ABSOLUTE/PATH", address)
}
