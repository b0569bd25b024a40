package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func writeGenesisWithAccounts(t testing.TB, home string, accountCount int) *chain.Genesis {
	genesis, state := chaintest.NewChain(1, 1).Genesis, app.NewGenesisState()
	state.AccountGroups = []app.AccountGroup{{Balance: 1, Addresses: make([]byte, 20*accountCount)}}
	var err error
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, WriteGenesis(GenesisPath(home), genesis))
	return genesis
}

func TestRestartParsesGenesisOnlyAfterChange(t *testing.T) {
	home := t.TempDir()
	requireHash := func(genesis *chain.Genesis) {
		t.Helper()
		summary, _, err := loadGenesisSummary(home)
		require.NoError(t, err)
		expected, err := genesis.Hash()
		require.NoError(t, err)
		require.Equal(t, expected, summary.Hash)
		require.Equal(t, genesis.Validators, summary.Genesis.Validators)
		require.Empty(t, summary.Genesis.AppState)
	}
	requireHash(writeGenesisWithAccounts(t, home, 10))
	genesis := writeGenesisWithAccounts(t, home, 20)
	requireHash(genesis)
	require.NoError(t, os.WriteFile(filepath.Join(home, "data", "genesis-summary.json"), []byte("{damaged"), 0o600))
	requireHash(genesis)
	path := filepath.Join(home, "data", "genesis-summary.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	hash, err := genesis.Hash()
	require.NoError(t, err)
	hashText, _ := hash.MarshalText()
	require.Contains(t, string(content), string(hashText))
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, hashText, bytes.Repeat([]byte("1"), 64), 1), 0o600))
	requireHash(genesis)

	// Content that cannot be parsed shows whether the file is read.
	info, err := os.Stat(GenesisPath(home))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(GenesisPath(home), bytes.Repeat([]byte("x"), int(info.Size())), 0o600))
	require.NoError(t, os.Chtimes(GenesisPath(home), time.Time{}, info.ModTime()))
	requireHash(genesis)
	require.NoError(t, os.Chtimes(GenesisPath(home), time.Time{}, info.ModTime().Add(time.Second)))
	_, _, err = loadGenesisSummary(home)
	require.ErrorContains(t, err, "genesis.json")
}

func BenchmarkLoadGenesisAtRestart(b *testing.B) {
	for _, accountCount := range []int{1000, 1_000_000, 10_000_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			home := b.TempDir()
			writeGenesisWithAccounts(b, home, accountCount)
			_, _, err := loadGenesisSummary(home)
			for err == nil && b.Loop() {
				_, _, err = loadGenesisSummary(home)
			}
			require.NoError(b, err)
		})
	}
}
