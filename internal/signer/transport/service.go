package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// noApplicationProtocolAlert is a server's answer to a client with which it shares no version.
const noApplicationProtocolAlert tls.AlertError = 120

// ErrIncompatibleRelease means that the other end is running, but shares no version of a Service with this release.
var ErrIncompatibleRelease = errors.New("the releases cannot run together: to upgrade from 0.3.0 or earlier, stop " +
	"all replicas and Haltsafe nodes, and then start them with the new binary (see docs/operating/upgrading.md)")

// Service is a protocol on a replica's port, with the versions that this release implements. ALPN selects the
// highest version that both ends share. A release keeps its predecessor's MaxVersion in its range, so that
// replicas and nodes upgrade one at a time.
type Service struct {
	Name                   string
	MinVersion, MaxVersion int
}

var (
	// Signing carries the frames of nodes, and those between replicas.
	Signing = Service{Name: "haltsafe-signer", MinVersion: 4, MaxVersion: 5}
	// Administration carries one request of package control, and its response.
	Administration = Service{Name: "haltsafe-admin", MinVersion: 4, MaxVersion: 5}
)

// previousReleaseVersion is the MaxVersion of both services in release 0.4.0.
const previousReleaseVersion = 4

// IsPreviousRelease reports whether the remote end runs release 0.4.0.
func (c *Connection) IsPreviousRelease() bool { return c.Version == previousReleaseVersion }

// listProtocolNames returns the ALPN names, most preferred first.
func (s Service) listProtocolNames() []string {
	var names []string
	for version := s.MaxVersion; version >= s.MinVersion; version-- {
		names = append(names, fmt.Sprintf("%s/%d", s.Name, version))
	}
	return names
}

// isIncompatible reports whether protocolNames has versions of the service, and none that this release implements.
func (s Service) isIncompatible(protocolNames []string) bool {
	isOfService := func(name string) bool { return strings.HasPrefix(name, s.Name+"/") }
	isOffered := func(name string) bool { return slices.Contains(protocolNames, name) }
	return slices.ContainsFunc(protocolNames, isOfService) && !slices.ContainsFunc(s.listProtocolNames(), isOffered)
}

func parseProtocolName(name string) (serviceName string, version int, err error) {
	serviceName, suffix, _ := strings.Cut(name, "/")
	version, err = strconv.Atoi(suffix)
	if err != nil {
		return "", 0, fmt.Errorf("application protocol is %q, expected SERVICE/VERSION", name)
	}
	return serviceName, version, nil
}
