package cometbench_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/cometbench"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestRunRefusesWorkThatThePeerWouldNotDo(t *testing.T) {
	workload, err := scenario.ReadPreset("jisoo")
	require.NoError(t, err)
	_, err = cometbench.Run(t.Context(), cometbench.Options{Executable: "cometbft"}, workload)
	require.ErrorContains(t, err, "cannot be applied to CometBFT")
}

func TestRunReportsANodeThatExits(t *testing.T) {
	_, err := cometbench.Run(t.Context(), cometbench.Options{Executable: "false"}, scenario.NewUniform(2, 0))
	require.ErrorContains(t, err, "ended: exit status 1")
}
