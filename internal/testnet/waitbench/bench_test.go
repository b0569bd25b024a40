package waitbench_test

import (
	"io"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/internal/testnet/waitbench"
)

func TestSmallSuitesRunToTheirLastStep(t *testing.T) {
	executable := testnettest.BuildBinary(t)
	for pattern, lastStep := range map[string]string{
		"accounts=1000/": "RPC tx_search", "^setup/": "signer credential", "keys=1$": "replica restart",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			results, err := waitbench.MeasureAll(t.Context(), waitbench.Options{
				Executable: executable, Filter: regexp.MustCompile(pattern), RunCount: 1, AbsenceBlockCount: 5,
				Progress: io.Discard,
			})
			require.NoError(t, err)
			require.Equal(t, lastStep, results[len(results)-1].Step)
		})
	}
}

func TestFilterWithoutMatchIsRefused(t *testing.T) {
	_, err := waitbench.MeasureAll(t.Context(), waitbench.Options{Filter: regexp.MustCompile("unknown")})
	require.ErrorContains(t, err, `no suite matches "unknown"`)
}
