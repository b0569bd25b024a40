package scenario

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/scenarios"
)

const sampleText = `{
  "name": "sample", "seed": 9007199254740993, "duration_s": 30, "stake": [[4, 10]],
  "operator": {"primaries": {"dc-a": "1", "dc-b": "2"}, "signers": {"old": ["dc-a", "dc-b"], "new": ["dc-b"]}},
  "outsider_sites": ["eu"],
  "network": {"inside_site_ms": 0.5, "rtt_ms": {"dc-a dc-b": 10, "eu dc-a": 8, "dc-b eu": 12}},
  "tx": {"per_s": 10, "accounts": 1000},
  "timeline": [
    {"at_s": 4, "do": "kill", "who": ["validator:3"], "for_s": 1, "times": 3, "every_s": 2},
    {"at_s": 6, "do": "snapshot", "who": ["all"], "id": "1"}
  ],
  "expect": [{"check": "live", "from_s": 0, "to_s": 30}]
}`

func TestShippedScenariosSurviveEncoding(t *testing.T) {
	paths, err := fs.Glob(scenarios.Files, "*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		original, err := ReadPreset(strings.TrimSuffix(path, ".json"))
		require.NoError(t, err, path)
		require.Equal(t, path, original.Name+".json")
		encoded, err := json.Marshal(original)
		require.NoError(t, err)
		decoded, err := Parse(encoded)
		require.NoError(t, err, path)
		require.Equal(t, original.ExpandTimeline(), decoded.ExpandTimeline(), path)
		require.Equal(t, original.Operator, decoded.Operator, path)
	}
}

func TestParseKeepsClusterOrderAndSeed(t *testing.T) {
	parsed, err := Parse([]byte(sampleText))
	require.NoError(t, err)
	require.Equal(t, Clusters{{"old", []string{"dc-a", "dc-b"}}, {"new", []string{"dc-b"}}}, parsed.Operator.Signers)
	require.EqualValues(t, 9007199254740993, parsed.Seed)
}

func TestReadToleratesOrdinaryVariations(t *testing.T) {
	expected, err := Parse([]byte(sampleText))
	require.NoError(t, err)
	text := "\ufeff\n" + strings.NewReplacer("\n", "\r\n", `"duration_s": 30`, `"duration_s": "30"`, `"accounts": 1000`,
		`"accounts": 1e3`, `[[4, 10]]`, `[["4", 10.0]]`, `"id": "1"`, `"id": 1`, `"dc-a": "1"`, `"dc-a": 1`, `"dc-b": "2"`,
		`"dc-b": " 2 - 2, "`).Replace(sampleText)
	path := filepath.Join(t.TempDir(), "scenario.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	actual, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestParseNamesTheCause(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{`"name"`, `"title"`, `unknown field "title"`},
		{`"primaries"`, `"primary"`, `unknown field "primary"`},
		{`"for_s"`, `"for"`, `unknown field "for"`},
		{`"kill"`, `"crash"`, `timeline[0]: unknown event "crash"`},
		{`"for_s": 1`, `"silent": true`, `kill does not take the field "silent"`},
		{`"for_s": 1`, `"on": "proposal"`, `unknown trigger "proposal"`},
		{`"for_s": 1`, `"for_s": -1`, `for_s is -1`},
		{`"who": ["validator:3"], `, ``, `kill requires the field "who"`},
		{`validator:3`, `validator:5`, `only 4 validators`},
		{`validator:3`, `validator:3-1`, `list item "3-1"`},
		{`validator:3`, `site:us`, `unknown site "us"`},
		{`validator:3`, `signer:main`, `cluster "main"`},
		{`validator:3`, `primary@dc-a`, `expected all, site:NAME`},
		{`, "every_s": 2`, ``, `requires a positive every_s`},
		{`"snapshot"`, `"restore"`, `no earlier snapshot`},
		{`"eu dc-a": 8, `, ``, `no entry "dc-a eu"`},
		{`"dc-b": "2"`, `"dc-b": "1"`, `validator 1 at both sites`},
		{`"new"`, `"old"`, `defines cluster "old" twice`},
		{`"new"`, `"../new"`, `cluster name "../new"`},
		{`[[4, 10]]`, `[[4]]`, `expected [count, power]`},
		{`"to_s": 30`, `"to_s": 31`, `expect[0]: window is 0 to 31 s`},
		{`"duration_s": 30`, `"duration_s": "long"`, `duration_s`},
		{`"outsider_sites": ["eu"],`, `"outsider_sites": ["eu",],`, `line 4`},
	} {
		require.Contains(t, sampleText, testCase.original)
		_, err := Parse([]byte(strings.Replace(sampleText, testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestExpandTimelineOrdersByTimeThenFileOrder(t *testing.T) {
	parsed, err := Parse([]byte(sampleText))
	require.NoError(t, err)
	var times []Seconds
	var actions []Action
	for _, event := range parsed.ExpandTimeline() {
		times, actions = append(times, event.At), append(actions, event.Do)
	}
	require.Equal(t, []Seconds{4, 6, 6, 8}, times)
	require.Equal(t, []Action{Kill, Kill, Snapshot, Kill}, actions)
}

func TestListMergesRanges(t *testing.T) {
	list, err := ParseList("7,1-2,2-4, 9")
	require.NoError(t, err)
	require.Equal(t, List{1, 2, 3, 4, 7, 9}, list)
	require.Equal(t, "1-4,7,9", list.String())
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(parsed)
		require.NoError(t, err)
		_, err = Parse(encoded)
		require.NoError(t, err, "%s", encoded)
	})
}
