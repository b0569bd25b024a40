package link

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	// reservationPort is below the ephemeral port range.
	reservationPort = 16000
	subnetCount     = 250
	hostsPerOctet   = 254
	// MaxAddresses is the number of addresses in a Subnet.
	MaxAddresses = 255 * hostsPerOctet
)

// Subnet is a loopback range 127.R.0.0/16 that no other localnet on this machine uses.
// One address per process rules out port collisions, and identifies the peer of an accepted connection.
type Subnet struct {
	octet       byte
	reservation net.Listener
}

// ReserveSubnet reserves a subnet until Close, or until the process exits, by listening on 127.R.0.1.
func ReserveSubnet() (*Subnet, error) {
	var lastErr error
	for _, candidate := range rand.Perm(subnetCount) {
		subnet := &Subnet{octet: byte(candidate + 2)}
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, subnet.octet, 0, 1}), reservationPort)
		if subnet.reservation, lastErr = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address)); lastErr == nil {
			return subnet, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("none of %d loopback subnets is free", subnetCount), lastErr)
}

// GetAddress returns the address with the given index, which must be below MaxAddresses.
func (s *Subnet) GetAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, s.octet, byte(1 + index/hostsPerOctet), byte(1 + index%hostsPerOctet)})
}

// Close releases the reservation.
func (s *Subnet) Close() error { return s.reservation.Close() }
