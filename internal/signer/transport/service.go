package transport

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"
)

// noApplicationProtocolAlert is a server's answer to a client with which it shares no version.
const noApplicationProtocolAlert tls.AlertError = 120

// Service is a protocol on a replica's port, with the versions that this release implements. ALPN selects the
// highest version that both ends share. A release keeps its predecessor's MaxVersion in its range, so that
// replicas and nodes upgrade one at a time.
type Service struct {
	Name                   string
	MinVersion, MaxVersion int
}

var (
	// Signing carries the frames of nodes, and those between replicas. Version 3 differs only in the registry format.
	Signing = Service{Name: "haltsafe-signer", MinVersion: 2, MaxVersion: 3}
	// Administration carries one request of package control, and its response.
	Administration = Service{Name: "haltsafe-admin", MinVersion: 2, MaxVersion: 3}
)

// listProtocolNames returns the ALPN names, most preferred first.
func (s Service) listProtocolNames() []string {
	var names []string
	for version := s.MaxVersion; version >= s.MinVersion; version-- {
		names = append(names, fmt.Sprintf("%s/%d", s.Name, version))
	}
	return names
}

func parseProtocolName(name string) (serviceName string, version int, err error) {
	serviceName, suffix, _ := strings.Cut(name, "/")
	version, err = strconv.Atoi(suffix)
	if err != nil {
		return "", 0, fmt.Errorf("application protocol is %q, expected SERVICE/VERSION", name)
	}
	return serviceName, version, nil
}
