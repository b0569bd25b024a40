package signer_test

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// trustAuthorityOf returns foreign with the other's cluster as its server, so that only the replica can object.
func trustAuthorityOf(other, foreign client.Credential) client.Credential {
	decode := func(text string) (blocks []string) {
		for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
			blocks = append(blocks, string(pem.EncodeToMemory(block)))
		}
		return blocks
	}
	blocks := decode(foreign.PEM)
	blocks[1] = decode(other.PEM)[1]
	foreign.PEM, foreign.Replicas = strings.Join(blocks, ""), other.Replicas
	return foreign
}

func TestInvalidRequestsAreRefusedAndSigningContinues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "main")
	own, other := c.generateKey("own"), c.generateKey("other")
	foreign := trustAuthorityOf(own, initCluster(t, "foreign", "").generateKey("own"))
	request := encodeRequest(own.GetKeyID(), newPrevote(1, 1))
	height := int64(0)
	for _, test := range []struct {
		name, expected string
		credential     client.Credential
		kind           transport.Kind
		payload        []byte
	}{
		{"unknown certificate", "unknown certificate authority", foreign, transport.KindMessage, request},
		{"key of another node", "is not authorized for the key", other, transport.KindMessage, request},
		{"unknown key or chain", "has no key with ID", own, transport.KindMessage, encodeRequest(7, newPrevote(1, 1))},
		{"malformed frame", "node frame", own, transport.KindMessage, slices.Repeat([]byte{0xff}, 40)},
		{"truncated frame", "node frame", own, transport.KindMessage, request[:len(request)-3]},
		{"oversized frame", "limit is 8388608", own, transport.KindMessage, make([]byte, transport.MaxNodeFrameSize+1)},
		{"administration by a node", "role node may not send", own, transport.KindAdmin, []byte(`{"status":true}`)},
		{"registry update by a node", "role node may not send", own, transport.KindRegistry, []byte(`{}`)},
	} {
		_, err := sendFrame(t.Context(), test.credential, replicaA, test.kind, test.payload)
		require.ErrorContains(t, err, test.expected, test.name)
		height++
		requireSignature(t, own, replicaA, newPrevote(height, 1))
	}
	c.runAdmin("key", "generate", "native", "--chain-id", chainID)
	requireRefusal(t, c.issueCredential("node", "native"), newPrevote(1_000_000_000, 1), "needs_|fenced")
	requireRefusal(t, own, newPrevote(height, 2), "the slot holds")
	requireSignature(t, own, replicaB, newPrevote(height+1, 1))
}

func TestKeysAreEncryptedAndAbsentFromWitness(t *testing.T) {
	t.Parallel()
	passphraseFile := filepath.Join(t.TempDir(), "passphrase")
	require.NoError(t, os.WriteFile(passphraseFile, []byte("correct horse\r\n"), 0o600))
	c := initCluster(t, "main", passphraseFile)
	c.startAll()
	requireSignature(t, c.generateKey("hub"), replicaA, newPrevote(5, 1))

	exported := filepath.Join(t.TempDir(), "key")
	c.runAdmin("key", "export", "hub", "--format", "tmkms", "--key-file", exported, "--state-file", exported+".json")
	encodings := listEncodings(t, exported)
	require.NoError(t, filepath.WalkDir(c.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, encoding := range encodings {
			require.False(t, strings.Contains(string(content), encoding), "%s holds the private key", path)
		}
		if info, _ := entry.Info(); strings.Contains(path, "/config/") || strings.Contains(path, "/keys/") {
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		}
		return err
	}))
	require.NoDirExists(t, c.Join("w", "keys"))

	c.StopReplicas("a")
	require.NoError(t, os.WriteFile(passphraseFile, []byte("incorrect"), 0o600))
	_, err := c.RunCommand(t.Context(), "signer", "start", "--home", c.Join("a"))
	require.ErrorContains(t, err, "wrong passphrase")
}

func listEncodings(t *testing.T, softsignPath string) []string {
	text, err := os.ReadFile(softsignPath)
	require.NoError(t, err)
	seed, err := base64.StdEncoding.DecodeString(string(text))
	require.NoError(t, err)
	return []string{string(seed), string(text[:40]), hex.EncodeToString(seed), strings.ToUpper(hex.EncodeToString(seed))}
}
