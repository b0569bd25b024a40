package signerbench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/disk"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

// tableDescriptor is the first inherited descriptor, which holds the conditions table.
const tableDescriptor = 3

// ReplicaRunner has the signature of server.Run. An experiment supplies another design in its place.
type ReplicaRunner func(
	ctx context.Context, home string, environment platform.Environment, options server.Options,
) error

// childParameters describe a signer process: a replica, or with NodeAddresses one of CometBFT's signers.
type childParameters struct {
	Directory string
	Index     int
	// Topology is nil if there is no delay to emulate.
	Topology *topology
	// EmulatesDisk lets the conditions table set the flush time.
	EmulatesDisk bool

	NodeAddresses []string
	// WritesState selects FilePV instead of MockPV.
	WritesState bool
}

// topology has one site per replica. Endpoint i is replica i, and endpoint replicaCount+i the nodes beside it.
type topology struct {
	Addresses []netip.Addr
	RoundTrip time.Duration
}

func (t *topology) newNetwork(self int) (*link.Network, error) {
	config := link.Config{Self: self}
	for index, address := range t.Addresses {
		config.Endpoints = append(config.Endpoints, link.Endpoint{IP: address, Site: index % replicaCount})
	}
	for site := range replicaCount {
		row := []time.Duration{t.RoundTrip, t.RoundTrip, t.RoundTrip}
		row[site] = 0
		config.RoundTrips = append(config.RoundTrips, row)
	}
	return link.NewNetwork(config)
}

func getSecretPath(directory string) string { return filepath.Join(directory, "secret") }

// RunChild runs the process that the benchmark described in encodedParameters, until ctx ends.
func RunChild(ctx context.Context, encodedParameters string, runReplica ReplicaRunner) error {
	var parameters childParameters
	if err := json.Unmarshal([]byte(encodedParameters), &parameters); err != nil {
		return fmt.Errorf("decode child parameters: %w", err)
	}
	if len(parameters.NodeAddresses) > 0 {
		return runCometSigners(ctx, parameters)
	}
	table, err := conditions.Open(os.NewFile(tableDescriptor, "conditions"))
	if err != nil {
		return fmt.Errorf("only the benchmark can start this command: %w", err)
	}
	server.ConfigureRuntime()
	environment := platform.NewProduction()
	if parameters.EmulatesDisk {
		environment.FS = disk.NewFS(environment.FS, disk.Config{Faults: table.GetProcess(parameters.Index)})
	}
	if parameters.Topology != nil {
		if environment.Network, err = parameters.Topology.newNetwork(parameters.Index); err != nil {
			return err
		}
	}
	return runReplica(ctx, filepath.Join(parameters.Directory, replicaNames[parameters.Index]), environment,
		server.Options{
			ReadSecret: func() (keystore.Secret, error) {
				return keystore.ReadSecretFile(getSecretPath(parameters.Directory))
			},
		})
}

// runCometSigners serves one key to each node with CometBFT's own signer server.
func runCometSigners(ctx context.Context, parameters childParameters) error {
	for index, address := range parameters.NodeAddresses {
		key := ed25519.GenPrivKey()
		var signer cmttypes.PrivValidator = cmttypes.NewMockPVWithParams(key, false, false)
		if parameters.WritesState {
			prefix := filepath.Join(parameters.Directory, fmt.Sprint(index))
			signer = privval.NewFilePV(key, prefix+"-key.json", prefix+"-state.json")
		}
		endpoint := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(),
			privval.DialTCPFn(address, setupTimeout, ed25519.GenPrivKey()))
		if err := privval.NewSignerServer(endpoint, chainID, signer).Start(); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}
