package execution_test

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func TestAcceptedEvidenceSurvivesAPowerLoss(t *testing.T) {
	network, fileSystem := executiontest.NewNetwork(t, 0, 10, 10, 10, 10), vfs.NewCrashableMem()
	node := network.StartNode(t, executiontest.Options{})
	decision := node.CommitBlock(t)
	files, err := execution.OpenEvidenceFiles(node.Executor, fileSystem, "evidence")
	require.NoError(t, err)
	require.NoError(t, files.SubmitEvidence(newEvidence(t, network, node.State().Validators, 1, 1)))

	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	restarted := network.StartNode(t, executiontest.Options{})
	require.NoError(t, restarted.ApplyBlock(t.Context(), decision))
	files, err = execution.OpenEvidenceFiles(restarted.Executor, fileSystem, "evidence")
	require.NoError(t, err)
	require.Len(t, restarted.CommitBlock(t).Block.Evidence, 1)

	// Run updates the files once more at its end.
	require.NoError(t, restarted.SubmitEvidence(newEvidence(t, network, restarted.State().Validators, 2, 1)))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, files.Run(ended))
	names, err := fileSystem.List("evidence")
	require.NoError(t, err)
	require.Equal(t, []string{restarted.State().Validators.At(2).Address.String()}, names)
}
