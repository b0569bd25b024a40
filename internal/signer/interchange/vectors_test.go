package interchange

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// vector has the shape of EIP-3076's test suite: imports, each followed by signing attempts.
type vector struct {
	Name        string          `json:"name"`
	ChainID     string          `json:"chain_id"`
	GenesisHash chain.Hash      `json:"genesis_hash"`
	PublicKey   chain.PublicKey `json:"public_key"`
	Steps       []struct {
		ShouldSucceed bool            `json:"should_succeed"`
		Interchange   json.RawMessage `json:"interchange"`
		Attempts      []attempt       `json:"attempts"`
	} `json:"steps"`
}

type attempt struct {
	documentMessage
	ProofOfLockRound *int32 `json:"proof_of_lock_round,string"`
	ShouldSucceed    bool   `json:"should_succeed"`
}

func readVectors(t testing.TB) []vector {
	paths, err := filepath.Glob("testdata/vectors/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	vectors := make([]vector, len(paths))
	for index, path := range paths {
		require.NoError(t, configfile.ReadJSON(path, &vectors[index]))
	}
	return vectors
}

func requireSchema(t *testing.T, encoded []byte) {
	schema, err := jsonschema.NewCompiler().Compile("schema.json")
	require.NoError(t, err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.NoError(t, schema.Validate(value))
}

// attemptSignature applies the signer's protection rules to an imported record.
func attemptSignature(record *Record, vote protocol.SignPayload, proofOfLockRound int32) bool {
	if record.LastIssued != nil && *record.LastIssued == vote {
		return true
	}
	rules := safety.NewRecord(record.ProtectionState)
	request := &protocol.AcceptRequest{SignPayload: vote, ProofOfLockRound: proofOfLockRound}
	if !rules.Check(request).IsAllowed() {
		return false
	}
	rules.Add(request)
	record.ProtectionState, record.LastIssued = rules.GetState(), &vote
	return true
}

func TestVectors(t *testing.T) {
	for _, vector := range readVectors(t) {
		t.Run(vector.Name, func(t *testing.T) {
			source, record := Chain{vector.ChainID, vector.GenesisHash}, Record{PublicKey: vector.PublicKey}
			for stepIndex, step := range vector.Steps {
				imported, err := ReadRecord(
					FormatHaltsafe,
					[]string{writeFile(t, "import.json", string(step.Interchange))},
					source,
					vector.PublicKey,
				)
				require.Equal(t, step.ShouldSucceed, err == nil, "step %d: %v", stepIndex, err)
				if err == nil {
					requireSchema(t, step.Interchange)
					record = record.Merge(imported)
				}
				for attemptIndex, attempt := range step.Attempts {
					requested, err := attempt.toRecord(vector.ChainID, vector.PublicKey)
					require.NoError(t, err)
					proofOfLockRound := int32(-1)
					if attempt.ProofOfLockRound != nil {
						proofOfLockRound = *attempt.ProofOfLockRound
					}
					require.Equal(
						t,
						attempt.ShouldSucceed,
						attemptSignature(&record, *requested.LastIssued, proofOfLockRound),
						"step %d, attempt %d",
						stepIndex,
						attemptIndex,
					)
				}
			}
			if record.HighWaterMark.Height > 0 {
				requireRoundTrip(t, source, record)
			}
		})
	}
}

func requireRoundTrip(t *testing.T, source Chain, record Record) {
	path := filepath.Join(t.TempDir(), "export.json")
	require.NoError(t, WriteRecords(FormatHaltsafe, path, source, record))
	exported, err := os.ReadFile(path)
	require.NoError(t, err)
	requireSchema(t, exported)
	imported, err := ReadRecord(FormatHaltsafe, []string{path}, source, record.PublicKey)
	require.NoError(t, err)
	record.GenesisHash = source.GenesisHash
	require.Equal(t, record, imported)
	require.ErrorContains(t, WriteRecords(FormatHaltsafe, path, source, Record{PublicKey: record.PublicKey}), "is above")
	require.ErrorContains(
		t,
		WriteRecords(FormatHaltsafe, path, source, Record{PublicKey: chain.PublicKey{1}}),
		"holds the record of key",
	)
}
