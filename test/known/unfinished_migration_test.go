//go:build known

package known_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestSecondMigrationStallsAfterRestoreOfTheFirstTarget(t *testing.T) {
	output, err := exec.Command(testnettest.BuildBinary(t), "simulate", "--first-seed", "42003133", "--seeds", "1").
		CombinedOutput()
	require.Error(t, err, fixedMessage)
	require.Regexp(t, `(?s)stall: .*validators have stored the claim of a migration during this halt`, string(output))
}
