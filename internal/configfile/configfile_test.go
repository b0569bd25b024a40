package configfile_test

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

type settings struct {
	Name  string `json:"name"  toml:"name"`
	Count int    `json:"count" toml:"count"`
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "nested", "file")
	require.NoError(t, configfile.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestOrdinaryVariationsGiveTheSameResult(t *testing.T) {
	for _, content := range []string{
		"name = 'a'", "\ufeff\r\nname = \"a\"\r\n\r\n", "\xff\xfen\x00a\x00m\x00e\x00=\x00'\x00a\x00'\x00",
	} {
		value := settings{Count: 3}
		require.NoError(t, configfile.ReadTOML(writeFile(t, content), &value))
		require.Equal(t, settings{Name: "a", Count: 3}, value)
	}
	var value settings
	require.NoError(t, configfile.ReadJSON(writeFile(t, "\ufeff{\r\n\"name\": \"a\"}\r\n"), &value))
	require.Equal(t, "a", value.Name)
}

func TestErrorsNameTheCause(t *testing.T) {
	require.ErrorContains(t, configfile.ReadTOML(writeFile(t, "name = 'a'\ncuont = 1"), &settings{}),
		`:2: unknown key "cuont"`)
	require.ErrorContains(t, configfile.ReadTOML(writeFile(t, "\n\ncount = "), &settings{}), "file:3:")
	require.ErrorContains(t, configfile.ReadJSON(writeFile(t, `{"cuont": 1}`), &settings{}), `unknown field "cuont"`)
	require.ErrorContains(t, configfile.ReadJSON(writeFile(t, "{\n\"count\": ,}"), &settings{}), "line 2")
	require.ErrorContains(t, configfile.ReadJSON(writeFile(t, "{} {}"), &settings{}), "after the JSON value")
}

func TestWriteFileReplacesContentAndMode(t *testing.T) {
	path := writeFile(t, "old")
	require.NoError(t, configfile.WriteJSON(path, settings{Count: 2}, 0o640))
	var value settings
	require.NoError(t, configfile.ReadJSON(path, &value))
	require.Equal(t, 2, value.Count)
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), info.Mode())
}

func TestReadQuotedTOMLScalars(t *testing.T) {
	var value struct {
		settings
		Table struct {
			Enabled bool `toml:"enabled"`
			Limit   int  `toml:"limit"`
		} `toml:"table"`
	}
	content := "name = \"7\" # é\r\ncount = \"-12\"\r\n[table]\r\n  enabled = 'true'\r\n  limit = ' 5 '\r\n"
	require.NoError(t, configfile.ReadTOML(writeFile(t, content), &value))
	require.Equal(t, settings{Name: "7", Count: -12}, value.settings)
	require.True(t, value.Table.Enabled)
	require.Equal(t, 5, value.Table.Limit)
	require.ErrorContains(t, configfile.ReadTOML(writeFile(t, "count = '1'\ncuont = 1"), &value),
		`:2: unknown key "cuont"`)
	for _, invalid := range []string{"\ncount = 'many'", "\ncount = 'true'", "\ncount = '010'", "\ncount = '1,000'"} {
		require.ErrorContains(t, configfile.ReadTOML(writeFile(t, invalid), &value), "file:2:", invalid)
	}
}

func TestDecodeIntegersInOtherNotations(t *testing.T) {
	var value map[string]settings
	content := `{"a": {"name": 1.10, "Count": " 9007199254740993.0"}, ` +
		`"b": {"name": null, "count": 1e3}, "c": {"count": null}}`
	require.NoError(t, configfile.DecodeJSON([]byte(content), &value))
	require.Equal(t, map[string]settings{"a": {"1.10", 9007199254740993}, "b": {"", 1000}, "c": {}}, value)
	for _, invalid := range []string{`1.5`, `1e999`, `1e-999`, `"0x10"`, `"1/1"`, `"null"`, `true`} {
		require.ErrorContains(t, configfile.DecodeJSON([]byte(`{"count": `+invalid+`}`), &settings{}), "count", invalid)
	}
}

func TestDecodeQuotedNumbers(t *testing.T) {
	var value struct {
		Name     string          `json:"name"`
		Balances []uint64        `json:"balances"`
		Opaque   json.RawMessage `json:"opaque"`
	}
	require.NoError(t, configfile.DecodeJSON([]byte(
		`{"name": "7", "balances": ["18446744073709551615", 2], "opaque": {"b":"1","a":2}}`), &value))
	require.Equal(t, "7", value.Name)
	require.Equal(t, []uint64{math.MaxUint64, 2}, value.Balances)
	require.Equal(t, `{"b":"1","a":2}`, string(value.Opaque))
	for _, invalid := range []string{
		`{"balances": ["n/a"]}`, `{"balances": [""]}`, `{"balances": ["-1"]}`, `{"balances": ["1"], "other": 1}`,
		`{"balances": ["1"]} {}`,
	} {
		require.Error(t, configfile.DecodeJSON([]byte(invalid), &value), invalid)
	}
}
