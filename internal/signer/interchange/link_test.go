package interchange

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestStateIsWrittenThroughSymbolicLink(t *testing.T) {
	target, mark := writeFile(t, "state.json", sampleComet), chain.Position{Height: 50, Step: chain.StepPrecommit}
	require.NoError(t, os.Symlink(target, target+".link"))
	record := Record{PublicKey: samplePublicKey, ProtectionState: protocol.ProtectionState{HighWaterMark: mark}}
	require.NoError(t, WriteRecords(FormatCometBFT, target+".link", sampleChain, record))
	stored, err := ReadRecord(FormatCometBFT, []string{target}, sampleChain, samplePublicKey)
	require.NoError(t, err)
	require.GreaterOrEqual(t, stored.HighWaterMark.Height, mark.Height)
}
