package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryFromHomeWithoutPinNeedsStatement(t *testing.T) {
	t.Parallel()
	lost, target := initTestCluster(t), startTestCluster(t)
	_, err := lost.admin.GenerateKeys(t.Context(), []KeySpec{{Name: "native", ChainID: "demo-2"}})
	require.NoError(t, err)
	lost.generateKey("stock")

	_, err = PrepareRecovery(t.Context(), lost.admin, target.admin, MigrateOptions{})
	require.ErrorContains(t, err, "add --never-reset")
	require.Len(t, target.admin.GetRegistry().Keys, 1)
	for _, options := range []MigrateOptions{{ExceptKeys: []string{"native"}}, {WasNeverReset: true}} {
		_, err = PrepareRecovery(t.Context(), lost.admin, target.admin, options)
		require.NoError(t, err)
	}
	require.Len(t, target.admin.GetRegistry().Keys, 3)
}
