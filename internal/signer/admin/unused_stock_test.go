package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestStockKeyWithoutNodeIsUnused(t *testing.T) {
	key := registry.Key{Stock: true}
	require.NotEmpty(t, explainUnusedKey(key, []*protocol.KeyStatus{{}}, nil))
	require.Empty(t, explainUnusedKey(key, []*protocol.KeyStatus{{}, {NodeCount: 1}}, nil))
}
