package registry

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func newMember(name, address string, witness bool) Member {
	return Member{Endpoint: transport.Endpoint{Name: name, Address: address}, Witness: witness}
}

func newRegistry() *Registry {
	return (&Registry{Cluster: Cluster{Name: "main", Members: []Member{newMember("a", "127.0.0.1:1", false)}}}).NewChange()
}

func drawRegistry(t *rapid.T) *Registry {
	drawn, small := newRegistry(), rapid.Uint64Range(0, 2)
	drawn.Cluster.Revision, drawn.Cluster.ID[0] = small.Draw(t, "revision"), byte(small.Draw(t, "id"))
	for range small.Draw(t, "count") {
		index := byte(small.Draw(t, "index"))
		drawn.Keys[protocol.KeyID(index)] = Key{Revision: small.Draw(t, "revision"), Removed: rapid.Bool().Draw(t, "removed")}
		drawn.Credentials[string('A'+index)] = Credential{Revoked: rapid.Bool().Draw(t, "revoked")}
		drawn.Attachments[string('A'+index)] = Attachment{
			Revision: small.Draw(t, "revision"),
			Removed:  rapid.Bool().Draw(t, "removed"),
		}
	}
	return drawn
}

func TestMergeIgnoresOrderAndRepetition(t *testing.T) {
	merge := func(a, b *Registry) *Registry {
		merged, _ := a.Merge(b)
		return merged
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawRegistry(t), drawRegistry(t), drawRegistry(t)
		merged := merge(merge(a, b), c)
		require.Equal(t, merged, merge(c, merge(b, a)))
		require.Equal(t, merged, merge(a, merge(b, c)))
		_, changed := merged.Merge(b)
		require.False(t, changed)
		for serial, credential := range b.Credentials {
			require.True(t, merged.Credentials[serial].Revoked || !credential.Revoked, "a merge undid a revocation")
		}
	})
}

func TestValidateClusterNamesTheFault(t *testing.T) {
	a, b, w := newMember("a", "h:1", false), newMember("b", "h:2", false), newMember("w", "h:3", true)
	require.NoError(t, Cluster{Name: "main", Members: []Member{a, b, w}}.Validate())
	for expectedError, members := range map[string][]Member{
		"2 key-holding replicas and 0 witnesses": {a, b},
		"0 key-holding replicas and 1 witnesses": {w},
		"1 key-holding replicas and 2 witnesses": {a, w, newMember("x", "h:4", true)},
		"share a name or an address":             {a, b, newMember("w", "h:1", true)},
		"expected HOST:PORT":                     {newMember("a", "host", false)},
		"other machines can dial":                {newMember("a", "0.0.0.0:1", false)},
		`replica name is "../a"`:                 {newMember("../a", "h:1", false)},
	} {
		require.ErrorContains(t, Cluster{Name: "main", Members: members}.Validate(), expectedError)
	}
}

func FuzzDecodeRegistry(f *testing.F) {
	valid := newRegistry()
	valid.Keys[protocol.NewKeyID("test", chain.PublicKey{1})] = Key{
		Name:      "key",
		PublicKey: chain.PublicKey{1},
		ChainID:   "test",
	}
	encoded, err := json.Marshal(valid)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, text []byte) {
		var decoded Registry
		if json.Unmarshal(text, &decoded) == nil && decoded.Validate() == nil {
			merged, _ := valid.Merge(&decoded)
			require.NoError(t, merged.Validate())
		}
	})
}
