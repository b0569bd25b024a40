package cometbench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

const (
	peerPort = 16656
	rpcPort  = 16657
	// randomPeerCount is the number of peers that a node dials besides its successor in a ring.
	randomPeerCount = 2
)

// configTemplate departs from CometBFT's defaults wherever that makes it faster on one machine:
// no index, no recheck, no rate limit, large packets, few peers and little transaction gossip.
const configTemplate = `proxy_app = "kvstore"
log_level = "error"
[rpc]
laddr = "tcp://%s"
max_request_batch_size = 0
[p2p]
laddr = "tcp://%s"
persistent_peers = "%s"
pex = false
addr_book_strict = false
allow_duplicate_ip = true
max_packet_msg_payload_size = 65536
send_rate = 1000000000
recv_rate = 1000000000
[mempool]
recheck = false
size = 20000
cache_size = 100000
experimental_max_gossip_connections_to_persistent_peers = 2
experimental_max_gossip_connections_to_non_persistent_peers = 1
[consensus]
timeout_propose = "%v"
timeout_commit = "500ms"
[storage]
discard_abci_responses = true
[tx_index]
indexer = "null"
`

// tuning holds the settings that depend on the measurement.
type tuning struct {
	// maxGas limits the transactions of a block, because kvstore charges 1 for each. -1 is no limit.
	maxGas         int64
	proposeTimeout time.Duration
}

func newTuning(options Options, plan timeline) tuning {
	// A long timeout saves an overloaded network from failed rounds, but each absent proposer costs all of it.
	settings := tuning{maxGas: cmp.Or(int64(options.TransactionsPerBlock), -1), proposeTimeout: 10 * time.Second}
	if len(plan.outages) > 0 {
		settings.proposeTimeout = 3 * time.Second // CometBFT's default.
	}
	return settings
}

type home struct {
	directory              string
	peerAddress, rpcListen string
}

// writeHomes creates one CometBFT home per entry of powers, each on its own address of subnet.
func writeHomes(
	directory string, powers []int64, settings tuning, subnet *link.Subnet, random *rand.Rand,
) ([]home, error) {
	genesis := cmttypes.GenesisDoc{
		ChainID: "cometbft-benchmark", GenesisTime: time.Now(), ConsensusParams: cmttypes.DefaultConsensusParams(),
	}
	genesis.ConsensusParams.Block = cmttypes.BlockParams{
		MaxBytes: chain.DefaultParams().MaxBlockBytes, MaxGas: settings.maxGas,
	}
	homes, files := make([]home, len(powers)), map[string]any{}
	for index, power := range powers {
		nodeKey, validatorKey := p2p.NodeKey{PrivKey: ed25519.GenPrivKey()}, ed25519.GenPrivKey()
		homes[index] = home{
			directory:   filepath.Join(directory, fmt.Sprintf("validator-%d", index+1)),
			peerAddress: p2p.IDAddressString(nodeKey.ID(), netip.AddrPortFrom(subnet.GetAddress(index), peerPort).String()),
			rpcListen:   netip.AddrPortFrom(subnet.GetAddress(index), rpcPort).String(),
		}
		genesis.Validators = append(genesis.Validators,
			cmttypes.GenesisValidator{PubKey: validatorKey.PubKey(), Power: power})
		for name, content := range map[string]any{
			"config/genesis.json": &genesis, "config/node_key.json": nodeKey,
			"config/priv_validator_key.json": privval.NewFilePV(validatorKey, "", "").Key,
			"data/priv_validator_state.json": privval.FilePVLastSignState{},
		} {
			files[filepath.Join(homes[index].directory, name)] = content
		}
	}
	for path, content := range files {
		encoded, err := cmtjson.Marshal(content)
		if err != nil {
			return nil, fmt.Errorf("encode %s: %w", path, err)
		}
		if err := configfile.WriteFile(path, encoded, 0o600); err != nil {
			return nil, err
		}
	}
	for index, home := range homes {
		peers := []string{homes[(index+1)%len(homes)].peerAddress}
		for range randomPeerCount {
			peers = append(peers, homes[random.IntN(len(homes))].peerAddress)
		}
		_, listen, _ := strings.Cut(home.peerAddress, "@")
		config := fmt.Appendf(nil, configTemplate, home.rpcListen, listen, strings.Join(peers, ","), settings.proposeTimeout)
		if err := configfile.WriteFile(filepath.Join(home.directory, "config", "config.toml"), config, 0o600); err != nil {
			return nil, err
		}
	}
	return homes, nil
}
