package cli

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
)

func executeArguments(t *testing.T, arguments ...string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs(arguments)
	return root.ExecuteContext(t.Context())
}

// writeLaunchEntries returns the arguments of genesis create for four validators of one owner.
func writeLaunchEntries(t *testing.T) (arguments, entryPaths, validators []string) {
	t.Chdir(t.TempDir())
	ownerKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	owner := transaction.DeriveAddress([32]byte(ownerKey[32:]))
	for nonce := range uint64(4) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(nonce + 1)}, ed25519.SeedSize))
		entry := transaction.Transaction{
			Kind: transaction.KindCreateValidator, Nonce: nonce, Fee: 1, Amount: 5e6, ConsensusKey: [32]byte(key[32:]),
			PossessionProof: (*[64]byte)(ed25519.Sign(key, chain.GetPossessionSignBytes(chain.Address(owner)))),
		}
		entryPaths = append(entryPaths, fmt.Sprintf("%d.entry", nonce))
		validators = append(validators, transaction.DeriveAddress(entry.ConsensusKey).String())
		text := base64.StdEncoding.EncodeToString(entry.Sign(transaction.NewDomain("demo"), ownerKey))
		require.NoError(t, os.WriteFile(entryPaths[nonce], []byte(text), 0o600))
	}
	arguments = []string{"genesis", "create", "genesis.json", "--chain-id=demo", "--account", owner.String() + "=90000000"}
	return arguments, entryPaths, validators
}

func TestLaunchEntriesExecuteInNonceOrder(t *testing.T) {
	arguments, entryPaths, _ := writeLaunchEntries(t)
	slices.Reverse(entryPaths)
	require.NoError(t, executeArguments(t, append(arguments, entryPaths...)...))
}

func TestExportJailsEveryListedValidator(t *testing.T) {
	arguments, entryPaths, validators := writeLaunchEntries(t)
	require.NoError(t, executeArguments(t, append(arguments, entryPaths...)...))
	require.NoError(t, executeArguments(t, "node", "init", "--home=node", "--genesis=genesis.json"))
	require.NoError(t, executeArguments(t, "genesis", "export", "next.json", "--home=node", "--chain-id=next",
		"--jail", validators[0]+"\r\n"+validators[1]+", "+validators[2]+"\n"))
	exported, err := node.ReadGenesis("next.json")
	require.NoError(t, err)
	require.Len(t, exported.Validators, 1)
}

func TestEditedGenesisIsReadAsWrittenOrRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	const text = `{"rules_version": 3, "chain_id": "demo", "genesis_time": "2020-01-01T00:00:00Z",
		"params": {"block_interval_ms": "500"}, "app_state": {"a": 1, "A": 2},
		"validators": [{"name": "alice", "public_key": "iojj3XQJ8ZX9UtstPLpdcspnCb8dlBIb83SIAbQPb1w=", "power": 1}]}`
	readEdited := func(original, replacement string) (*chain.Genesis, error) {
		require.NoError(t, os.WriteFile("genesis.json", []byte(strings.Replace(text, original, replacement, 1)), 0o600))
		return node.ReadGenesis("genesis.json")
	}
	t.Run("defaults", func(t *testing.T) {
		genesis, err := readEdited("", "")
		require.NoError(t, err)
		state, err := genesis.NewState()
		require.NoError(t, err)
		expected := chain.DefaultParams()
		expected.BlockIntervalMs = 500
		require.Equal(t, expected, state.Params)
	})
	_, err := readEdited(`"validators"`, `"validators": [], "validators"`)
	require.ErrorContains(t, err, `key "validators" occurs twice`)
	_, err = readEdited("alice", "Jos\xe9")
	require.ErrorContains(t, err, "UTF-8")
}
