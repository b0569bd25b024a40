package node_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func initHome(t *testing.T) string {
	home := t.TempDir()
	require.NoError(t, node.Init(home, node.DefaultConfig(), p2p.GenerateKey(), chaintest.NewChain(2, 1).Genesis))
	return home
}

func TestInitKeepsAnExistingHome(t *testing.T) {
	home := initHome(t)
	address, err := node.LoadPeerAddress(home)
	require.NoError(t, err)
	require.ErrorContains(t, node.Init(home, node.DefaultConfig(), p2p.GenerateKey(), nil), "already exists")
	addressAfter, err := node.LoadPeerAddress(home)
	require.NoError(t, err)
	require.Equal(t, address, addressAfter)
}

func TestLoadConfigNamesTheInvalidKey(t *testing.T) {
	home := initHome(t)
	for content, expected := range map[string]string{
		"":                                "is empty",
		"\ufeff\r\n":                      "is empty",
		"version = 2":                     "version is 2",
		"standy = true":                   `unknown key "standy"`,
		"[rpc]\nlisten = '26657'":         "rpc.listen",
		"[storage]\nretain_blocks = -1":   "storage.retain_blocks",
		"[catchup]\ntrusted_height = 5":   "catchup.trusted_hash",
		"[catchup]\ntrusted_hash = 'abc'": "catchup.trusted_height",
	} {
		require.NoError(t, os.WriteFile(node.ConfigPath(home), []byte(content), 0o600))
		_, err := node.LoadConfig(home)
		require.ErrorContains(t, err, expected)
	}
}

func TestFetchGenesisFromPathOrURL(t *testing.T) {
	home := initHome(t)
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(node.GenesisPath(home)))))
	defer server.Close()
	for _, source := range []string{node.GenesisPath(home), server.URL + "/genesis.json"} {
		genesis, err := node.FetchGenesis(t.Context(), source)
		require.NoError(t, err)
		require.Equal(t, chaintest.NewChain(2, 1).Genesis, genesis)
	}
	_, err := node.FetchGenesis(t.Context(), server.URL+"/missing.json")
	require.ErrorContains(t, err, "404")
	_, err = node.FetchGenesis(t.Context(), server.URL+"/node.toml")
	require.ErrorContains(t, err, "not a genesis file")
}
