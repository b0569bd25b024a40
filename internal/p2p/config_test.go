package p2p

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateConfig(t *testing.T) {
	id := GenerateKey().ID().String()
	for expected, edit := range map[string]func(*Config){
		"p2p.listen":        func(config *Config) { config.Listen = "26656" },
		"set p2p.advertise": func(config *Config) { config.Listen = "0.0.0.0:26656" },
		"p2p.advertise":     func(config *Config) { config.Advertise = "example.org" },
		"not id@host:port":  func(config *Config) { config.Seeds = []string{"example.org:1"} },
		"not 64 hex digits": func(config *Config) { config.PersistentPeers = []string{"abcd@example.org:1"} },
		"from 1 to 65535":   func(config *Config) { config.Seeds = []string{id + "@example.org:70000"} },
	} {
		config := DefaultConfig()
		edit(&config)
		require.ErrorContains(t, config.Validate(), expected)
	}
	config := DefaultConfig()
	config.Listen, config.Private, config.Seeds = ":26656", true, []string{" " + strings.ToUpper(id) + "@[::1]:26656 "}
	require.NoError(t, config.Validate())
}

func TestSaveAndLoadKey(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "node_key.pem"), GenerateKey()
	require.NoError(t, key.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
	for _, variant := range [][]byte{content, edited} {
		require.NoError(t, os.WriteFile(path, variant, 0o600))
		loaded, err := LoadKey(path)
		require.NoError(t, err)
		require.Equal(t, key, loaded)
	}
	require.NoError(t, os.WriteFile(path, content[:40], 0o600))
	_, err = LoadKey(path)
	require.ErrorContains(t, err, "PEM block")
	require.Equal(t, key.ID().String(), fmt.Sprint(key))
}
