// Package homes generates the genesis file and the home directory of every process of a test network.
// All keys derive from the scenario's seed, so each host can generate its own share of one
// network without copying files. For the same reason, the keys protect nothing.
package homes

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
)

const (
	// ChainID is the chain ID of every test network.
	ChainID       = "haltsafe-localnet"
	faucetBalance = 1_000_000_000_000_000
	// writeConcurrency is above the core count, because generation mostly waits for flushes.
	writeConcurrency = 64
)

// genesisTime is fixed, so that all hosts generate the same file.
var genesisTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// Edits let a test change what is generated. EditNode may be called concurrently.
type Edits struct {
	EditGenesis func(*chain.Genesis)
	EditNode    func(*layout.Process, *node.Config)
}

// Options describe what to generate.
type Options struct {
	// Directory must exist and be empty.
	Directory layout.Directory
	// Layout has its addresses assigned.
	Layout *layout.Layout
	// Hosts is empty for a localnet.
	Hosts []layout.Host
	// Host, if set, limits the output to the homes of that host.
	Host string
	// ListenIP, if set, is the address that processes bind instead of the one that they advertise.
	ListenIP string
	Edits
}

// generator holds the state of one Generate call.
type generator struct {
	Options
	secret keystore.Secret
	// validators is indexed by validator number minus one.
	validators []chain.GenesisValidator
	trustRoot  proof.TrustRoot
}

// Generate writes the homes and the manifest, and returns the manifest and the load's funded accounts.
func Generate(ctx context.Context, options Options) (*layout.Manifest, *load.Accounts, error) {
	definition := options.Layout.Scenario
	generator := &generator{Options: options}
	for index, power := range definition.ListPowers() {
		name := FormatKeyName(index + 1)
		publicKey := chain.PublicKey(DeriveConsensusKey(options.Layout, index+1)[ed25519.SeedSize:])
		generator.validators = append(generator.validators, chain.GenesisValidator{
			Name: name, PublicKey: publicKey, Power: power,
		})
	}
	var err error
	if generator.secret, err = keystore.GenerateSecretFile(options.Directory.GetPassphrasePath()); err != nil {
		return nil, nil, err
	}
	accounts := load.NewAccounts(definition.Seed, definition.Transactions.Accounts)
	if err := generator.writeGenesis(accounts); err != nil {
		return nil, nil, fmt.Errorf("write genesis: %w", err)
	}
	if err := generator.writeClusters(ctx); err != nil {
		return nil, nil, err
	}
	if err := generator.writeNodes(); err != nil {
		return nil, nil, err
	}
	manifest := &layout.Manifest{
		Version: layout.ManifestVersion, ChainID: ChainID, Layout: options.Layout, Hosts: options.Hosts,
		ListenIP: options.ListenIP,
	}
	for _, validator := range generator.validators {
		manifest.Keys = append(manifest.Keys, validator.PublicKey)
	}
	return manifest, accounts, configfile.WriteJSON(options.Directory.GetManifestPath(), manifest, 0o644)
}

// FormatKeyName returns the name of a validator's key in its signer cluster.
func FormatKeyName(number int) string { return fmt.Sprintf("validator-%d", number) }

// DeriveConsensusKey returns the private key of the validator with the given number.
func DeriveConsensusKey(network *layout.Layout, number int) ed25519.PrivateKey {
	seed := (&generator{Options: Options{Layout: network}}).deriveSeed("consensus", FormatKeyName(number))
	return ed25519.NewKeyFromSeed(seed[:])
}

// deriveSeed returns the secret for one purpose and name.
func (g *generator) deriveSeed(purpose, name string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "haltsafe/testnet/%s/%s/%d", purpose, name, g.Layout.Scenario.Seed))
}

// isLocal reports whether process's home belongs in the output. A clone gets its home from a snapshot.
func (g *generator) isLocal(process *layout.Process) bool {
	return !process.IsClone() && (g.Host == "" || process.Host == g.Host)
}

// writeGenesis makes the faucet account the owner of every validator, so that users can try the staking commands.
func (g *generator) writeGenesis(accounts *load.Accounts) error {
	faucet := client.NewKeyFromSeed(g.deriveSeed("account", "faucet"))
	if err := faucet.Save(g.Directory.GetFaucetKeyPath(), nil); err != nil {
		return err
	}
	state := accounts.NewGenesisState()
	state.Accounts = append(state.Accounts, app.GenesisAccount{Address: faucet.Address(), Balance: faucetBalance})
	for _, validator := range g.validators {
		state.Validators = append(state.Validators, app.GenesisValidator{
			ConsensusAddress: app.Address(validator.PublicKey.Address()), Owner: faucet.Address(), Name: validator.Name,
		})
	}
	appState, err := json.Marshal(state)
	if err != nil {
		return err
	}
	genesis := &chain.Genesis{
		Version: chain.GenesisVersion, RulesVersion: chain.NewestRules,
		ChainID: ChainID, Time: genesisTime, Params: node.NewChainParams(),
		Validators: g.validators, AppState: appState,
	}
	if g.EditGenesis != nil {
		g.EditGenesis(genesis)
	}
	genesisState, err := genesis.NewState()
	if err != nil {
		return err
	}
	g.trustRoot = proof.NewTrustRoot(genesisState)
	return node.WriteGenesis(g.Directory.GetGenesisPath(), genesis)
}

// linkGenesis shares one file among all homes: with a million accounts it has 27 MB.
func (g *generator) linkGenesis(home string) error {
	return os.Link(g.Directory.GetGenesisPath(), node.GenesisPath(home))
}
