//go:build integration

package dashboard_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeAlertsFireOncePerCause(t *testing.T) {
	output, err := exec.Command(prometheusDirectory+"promtool", "test", "rules", "alerts.yml").CombinedOutput()
	require.NoError(t, err, "test/admin/install.sh installs promtool\n%s", output)
}
