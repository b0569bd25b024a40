package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestCorrectionNeedsRecordsThatWouldShowBlock(t *testing.T) {
	key := registry.Key{Name: "native", ChainID: testChainID}
	prevote := protocol.ProtectionState{HighWaterMark: chain.Position{Height: 1, Step: chain.StepPrevote}}
	laterPrevote := prevote
	laterPrevote.HighWaterMark.Round = 1
	complete := protocol.KeyStatus{HasFinalMark: true}
	for name, test := range map[string]struct {
		isSecondRestored bool
		third            protocol.KeyStatus
		mark             registry.Mark
		rootHeight       int64
		initialHeight    int64
		expectedError    string
	}{
		"initial height": {
			rootHeight: 9, initialHeight: 9, third: protocol.KeyStatus{ShownHeight: 9, ProtectionState: prevote},
		},
		"lower initial height": {rootHeight: 9, initialHeight: 8, expectedError: "may show a block"},
		"commit of the initial height": {
			rootHeight: 9, initialHeight: 20, third: protocol.KeyStatus{ShownHeight: 10}, expectedError: "shows a block",
		},
		"prevote":     {third: protocol.KeyStatus{ProtectionState: prevote}},
		"later round": {third: protocol.KeyStatus{ProtectionState: laterPrevote}, expectedError: "never leave round 0"},
		"restored":    {isSecondRestored: true, expectedError: "no majority"},
		"commit":      {third: protocol.KeyStatus{ShownHeight: 2}, expectedError: "shows a block"},
		"precommit": {
			third:         protocol.KeyStatus{ProtectionState: protocol.ProtectionState{Lock: protocol.Lock{Height: 1}}},
			expectedError: "shows a block",
		},
		"recovery": {third: protocol.KeyStatus{HasUnknownForeignHeight: true}, expectedError: "another cluster"},
		"stated height": {
			mark: registry.Mark{UnusedHeights: map[chain.Hash]int64{{3}: 9}}, expectedError: "shows a block",
		},
		"earlier reset": {
			mark:          registry.Mark{ProtectionState: prevote, LastReset: registry.Reset{FormerGenesisHash: chain.Hash{2}}},
			expectedError: "lost a lock",
		},
	} {
		t.Run(name, func(t *testing.T) {
			contents := (&registry.Registry{Cluster: registry.Cluster{Members: make([]registry.Member, 3)}}).NewChange()
			contents.Keys[key.ID()], contents.Marks[key.ID()] = key, test.mark
			root := proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: test.rootHeight}
			contents.TrustRoots[testChainID] = registry.TrustRoot{TrustRoot: root}
			records := chainRecords{contents: contents, chainID: testChainID, keys: []registry.Key{key}}
			records.statuses = map[protocol.KeyID][]*protocol.KeyStatus{
				key.ID(): {&complete, {HasFinalMark: !test.isSecondRestored}, &test.third},
			}
			next := &change{Registry: contents.NewChange()}
			options := PinOptions{WasNeverLaunched: true, InitialHeight: test.initialHeight}
			err := next.planPin(records, proof.TrustRoot{GenesisHash: chain.Hash{2}}, options)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, prevote, next.Marks[key.ID()].ProtectionState)
		})
	}
}

func TestRepeatedPinOfGenesisKeepsLaterRoot(t *testing.T) {
	contents := (&registry.Registry{}).NewChange()
	later := registry.TrustRoot{Revision: 1, TrustRoot: proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: 50}}
	contents.TrustRoots[testChainID] = later
	pinHeight := func(height int64, options PinOptions) registry.TrustRoot {
		next, root := &change{Registry: contents.NewChange()}, proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: height}
		require.NoError(t, next.planPin(chainRecords{contents: contents, chainID: testChainID}, root, options))
		merged, _ := contents.Merge(next.Registry)
		return merged.TrustRoots[testChainID]
	}
	require.Equal(t, later, pinHeight(1, PinOptions{}))
	require.Equal(t, later, pinHeight(9, PinOptions{InitialHeight: 9}))
	require.EqualValues(t, 1, pinHeight(1, PinOptions{WasNeverLaunched: true}).Height, "a wrong header can be undone")
	require.EqualValues(t, 40, pinHeight(40, PinOptions{}).Height, "a header replaces any root")
}
