package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestSignedRegistryIsSentOnce(t *testing.T) {
	admin, key := newAdminWithKey(t)
	encoded := protocol.EncodeJSON(admin.home.SignUpdate(home.Update{Registry: admin.GetRegistry()}).OmitSignedRegistry())
	require.NotContains(t, string(encoded), key.PublicKey.String(), "only the signed copy, in base64, has the key")
	var received home.Update
	require.NoError(t, json.Unmarshal(encoded, &received))
	require.Equal(t, key.Name, received.Registry.Keys[key.ID()].Name)
}
