package interchange

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// The samples hold a nil prevote at height 42, round 1, by the key whose seed is 32 bytes of 1.
const (
	sampleSignBytes = "240801112A000000000000001901000000000000002A060880E2CFAA06320664656D6F2D31"
	sampleComet     = `{"height": "42", "round": 1, "step": 2, "signbytes": "` + sampleSignBytes + `",
		"signature": "zuNp3Qkewzi9CnzwIUDiVCrhOEOqxNDF/b+siI2/Ut8rDyjRJklegwthoyyL8Yayuts0CIybd04hYlD3RUUbAw=="}`
	sampleTmkms = `{"height": "42", "round": "1", "step": 1, ` +
		`"block_id": {"hash": "", "parts": {"total": 0, "hash": ""}}}`
	sampleHorcrux = `{"height": "42", "round": "1", "step": 2, "nonce_public": null, "signature": "AAAA", "signbytes": "` +
		sampleSignBytes + `"}`
)

var (
	samplePrivateKey = []byte(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)))
	samplePublicKey  = chain.PublicKey(samplePrivateKey[32:])
	sampleChain      = Chain{ID: "demo-1"}
	sampleMark       = chain.Position{Height: 42, Round: 1, Step: chain.StepPrevote}
)

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readSample(t *testing.T, format Format, contents ...string) (Record, error) {
	var paths []string
	for _, content := range contents {
		paths = append(paths, writeFile(t, "state.json", content))
	}
	return ReadRecord(format, paths, sampleChain, samplePublicKey)
}

func TestReadTheSameVoteFromEveryFormat(t *testing.T) {
	signBytes, err := hex.DecodeString(sampleSignBytes)
	require.NoError(t, err)
	for content, format := range map[string]Format{
		sampleComet: FormatCometBFT,
		"\uFEFF" + strings.NewReplacer("\n", "\r\n", `"42"`, "42", sampleSignBytes,
			strings.ToLower(sampleSignBytes)).Replace(sampleComet): FormatCometBFT,
		sampleTmkms:   FormatTmkms,
		sampleHorcrux: FormatHorcrux,
		strings.Replace(sampleHorcrux, sampleSignBytes, base64.StdEncoding.EncodeToString(signBytes), 1): FormatHorcrux,
	} {
		record, err := readSample(t, format, content)
		require.NoError(t, err)
		require.Equal(t, sampleMark, record.HighWaterMark, content)
		require.Equal(t, format == FormatCometBFT, record.LastIssued != nil, content)
	}
}

func TestTakeTheMaximumOfAllFiles(t *testing.T) {
	record, err := readSample(t, FormatHorcrux, `{"height":"41","round":"7","step":3}`, sampleHorcrux,
		`{"height":"0","round":"0","step":0}`)
	require.NoError(t, err)
	require.Equal(t, sampleMark, record.HighWaterMark)
}

func TestOldTmkmsStepClosesTheRound(t *testing.T) {
	record, err := readSample(t, FormatTmkms, `{"height":"42","round":"1","step":6,"block_id":null}`)
	require.NoError(t, err)
	require.Equal(t, chain.StepPrecommit, record.HighWaterMark.Step)
}

func TestRefuseAmbiguousState(t *testing.T) {
	for _, test := range []struct {
		format            Format
		content, expected string
	}{
		{FormatCometBFT, sampleTmkms, "block_id"},
		{FormatHorcrux, sampleTmkms, "block_id"},
		{FormatTmkms, sampleComet, "signbytes"},
		{FormatCometBFT, `{"height":"0","round":0,"step":0}`, "no signing history"},
		{FormatTmkms, `{"height":"0","round":"0","step":0,"block_id":null}`, "no signing history"},
		{FormatCometBFT, `{"height":"42","step":2}`, `"round" is missing`},
		{FormatCometBFT, `{"height":"-1","round":0,"step":2}`, `"height" is -1`},
		{FormatCometBFT, strings.Replace(sampleComet, `"42"`, `"41"`, 1), "stated position"},
		{FormatCometBFT, strings.Replace(sampleComet, "zuNp", "zuNq", 1), "another key"},
		{FormatHorcrux, strings.Replace(sampleHorcrux, "2D31", "2D32", 1), `chain "demo-2"`},
	} {
		_, err := readSample(t, test.format, test.content)
		require.ErrorContains(t, err, test.expected)
	}
	_, err := ReadRecord(FormatTmkms, []string{writeFile(t, "other-1_priv_validator_state.json", sampleTmkms)},
		sampleChain, samplePublicKey)
	require.ErrorContains(t, err, `chain "other-1"`)
}

func TestFilePVRespectsExportedState(t *testing.T) {
	record, err := readSample(t, FormatCometBFT, sampleComet)
	require.NoError(t, err)
	for _, record.Signature = range []*chain.Signature{record.Signature, nil} {
		keyPath, statePath := filepath.Join(t.TempDir(), "key.json"), filepath.Join(t.TempDir(), "state.json")
		require.NoError(t, WriteKey(FormatCometBFT, keyPath, samplePrivateKey))
		require.NoError(t, WriteRecords(FormatCometBFT, statePath, sampleChain, record))
		filePV := privval.LoadFilePV(keyPath, statePath)
		repeated := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 42, Round: 1, Timestamp: time.Now()}
		if err := filePV.SignVote(sampleChain.ID, repeated); record.Signature == nil {
			require.Error(t, err)
		} else {
			require.Equal(t, record.Signature[:], repeated.Signature)
		}
		require.NoError(
			t,
			filePV.SignVote(sampleChain.ID, &cmtproto.Vote{
				Type: cmtproto.PrecommitType, Height: 42, Round: 1, Timestamp: time.Now(),
			}),
		)

		require.ErrorContains(t, WriteRecords(FormatCometBFT, statePath, sampleChain, record), "is above")
		returned, err := ReadRecord(FormatCometBFT, []string{statePath}, sampleChain, samplePublicKey)
		require.NoError(t, err)
		require.Equal(t, chain.StepPrecommit, returned.LastIssued.Step)
	}
}

func TestExportToTmkmsPastTheLastStep(t *testing.T) {
	for expected, history := range map[string]protocol.ProtectionState{
		`{"height":"42","round":"1","step":2,"block_id":null}`: {HighWaterMark: sampleMark},
		`{"height":"42","round":"2","step":0,"block_id":null}`: {
			HighWaterMark: chain.Position{Height: 42, Round: 1, Step: chain.StepSkip},
		},
		`{"height":"43","round":"0","step":0,"block_id":null}`: {
			HighWaterMark: chain.Position{Height: 42, Round: math.MaxInt32, Step: chain.StepPrecommit},
		},
		`{"height":"51","round":"1","step":0,"block_id":null}`: {
			HighWaterMark: sampleMark, FencedRounds: protocol.FencedRounds{Height: 50, Round: 3},
		},
	} {
		path := filepath.Join(t.TempDir(), "state.json")
		for range 2 {
			require.NoError(t, WriteRecords(FormatTmkms, path, sampleChain, Record{ProtectionState: history}))
		}
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.JSONEq(t, expected, string(written))
	}
}

func TestKeyFiles(t *testing.T) {
	for _, format := range []Format{FormatCometBFT, FormatTmkms} {
		path := filepath.Join(t.TempDir(), "key")
		for range 2 {
			require.NoError(t, WriteKey(format, path, samplePrivateKey))
		}
		require.ErrorIs(t, WriteKey(format, path, ed25519.NewKeyFromSeed(make([]byte, 32))), fs.ErrExist)
		privateKey, err := ReadKey(format, path)
		require.NoError(t, err)
		require.EqualValues(t, samplePrivateKey, privateKey)
	}
	privateKey, err := ReadKey(FormatTmkms, writeFile(t, "key", "AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE=\r\n"))
	require.NoError(t, err)
	require.EqualValues(t, samplePrivateKey, privateKey)
	_, err = ReadKey(FormatTmkms, writeFile(t, "key", base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{1}, 64))))
	require.ErrorContains(t, err, "expanded key")
}

func TestReadFilesAsTmkmsNamesThem(t *testing.T) {
	for name, isAccepted := range map[string]bool{
		"demo-1-consensus.json": true, "demo_priv_validator_state.json": true, "priv_validator_state.json": true,
		"demo-2-consensus.json": false, "my-demo-1-consensus.json": false,
	} {
		_, err := ReadRecord(FormatTmkms, []string{writeFile(t, name, sampleTmkms)}, sampleChain, samplePublicKey)
		require.Equal(t, isAccepted, err == nil, name)
	}
	path := filepath.Join(t.TempDir(), "priv_validator_key.json")
	require.NoError(t, WriteKey(FormatCometBFT, path, samplePrivateKey))
	privateKey, err := ReadKey(FormatTmkms, path)
	require.NoError(t, err)
	require.EqualValues(t, samplePrivateKey, privateKey)
}

// Horcrux 3.3.2 made these shards of the sample key, with a threshold of two. The last has Horcrux 2's field names.
func TestCombineHorcruxShards(t *testing.T) {
	const publicKey = `"CiCKiOPddAnxlf1S2y08ul1yymcJvx2UEhvzdIgBtA9vXA=="`
	var paths []string
	for _, content := range []string{
		`{"pubKey":` + publicKey + `,"privateShard":"Z1DU8BcFMEFqTbe5Z221B9VGcixB5/iBqAihZi3ThQw=","id":1}`,
		`{"pubKey":` + publicKey + `,"privateShard":"BLD8E1hif2aZOPZjmcyt3/tyzVUwSKBNtU/LDNLnFwo=","id":"2"}`,
		`{"pub_key":` + publicKey + `,"secret_share":"oQ8lN5i/zovIIzUOyyumtyKfKH8fqUcZwpb1snb8qQc=","id":3,"rsa_pubs":[]}`,
	} {
		paths = append(paths, writeFile(t, "demo-1_shard.json", content))
	}
	for index, path := range paths {
		key, err := ReadKey(FormatHorcrux, path, paths[(index+1)%len(paths)])
		require.NoError(t, err)
		require.True(t, samplePublicKey.Verify([]byte("vote"), key.Sign([]byte("vote"))))
		require.ErrorContains(t, WriteKey(FormatCometBFT, filepath.Join(t.TempDir(), "key"), key), "combined from shards")
		_, err = ReadKey(FormatHorcrux, path, path)
		require.ErrorContains(t, err, "as many as the threshold")
	}
}

func FuzzDecodeRecord(f *testing.F) {
	for _, sample := range []string{sampleComet, sampleTmkms, sampleHorcrux} {
		f.Add([]byte(sample))
	}
	for _, vector := range readVectors(f) {
		f.Add([]byte(vector.Steps[0].Interchange))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, format := range formats {
			if record, err := decodeRecord(format, text, sampleChain, samplePublicKey); err == nil {
				require.True(
					t,
					record.HighWaterMark.Compare(chain.Position{}) >= 0 &&
						(record.LastIssued == nil || record.LastIssued.Position == record.HighWaterMark),
				)
			}
		}
	})
}

func FuzzDecodeKey(f *testing.F) {
	encoded := base64.StdEncoding.EncodeToString(samplePrivateKey)
	f.Add([]byte(encoded))
	f.Add([]byte(`{"priv_key": {"type": "tendermint/PrivKeyEd25519", "value": "` + encoded + `"}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, format := range []Format{FormatCometBFT, FormatTmkms} {
			if privateKey, err := decodeKey(format, text); err == nil {
				require.EqualValues(t, ed25519.NewKeyFromSeed(privateKey[:32]), privateKey)
			}
		}
	})
}

func TestRefuseDuplicateField(t *testing.T) {
	for _, format := range formats {
		for _, name := range []string{"height", "Height"} {
			path := writeFile(t, "state.json", `{"height": "900", "round": "0", "step": 2, "`+name+`": "5"}`)
			_, err := ReadRecord(format, []string{path}, sampleChain, samplePublicKey)
			require.ErrorContains(t, err, `field "height" occurs twice`, format)
		}
	}
}
