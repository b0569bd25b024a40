package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

var markAtHeight100 = protocol.ProtectionState{HighWaterMark: chain.Position{Height: 100, Step: chain.StepPrevote}}

func TestFirstPinMustStartAboveEveryMark(t *testing.T) {
	for name, test := range map[string]struct {
		key      registry.Key
		mark     registry.Mark
		statuses []*protocol.KeyStatus
	}{
		"replica":  {statuses: []*protocol.KeyStatus{{}, {ProtectionState: markAtHeight100}}},
		"registry": {mark: registry.Mark{ProtectionState: markAtHeight100}},
		"export":   {key: registry.Key{Stock: true, Removed: true, Export: &registry.Export{History: markAtHeight100}}},
	} {
		test.key.ChainID = testChainID
		id, contents := test.key.ID(), (&registry.Registry{}).NewChange()
		contents.Keys[id], contents.Marks[id] = test.key, test.mark
		records := chainRecords{contents: contents, chainID: testChainID}
		records.statuses = map[protocol.KeyID][]*protocol.KeyStatus{id: test.statuses}
		require.ErrorContains(t, records.checkFirstPin(100), "above every mark", name)
		require.NoError(t, records.checkFirstPin(101), name)
	}
}

func TestFirstPinNeedsFinalMarks(t *testing.T) {
	for expectedError, isStock := range map[string]bool{"export it first": true, "only running replicas": false} {
		key, contents := registry.Key{ChainID: testChainID, Stock: isStock}, (&registry.Registry{}).NewChange()
		contents.Keys[key.ID()] = key
		require.ErrorContains(t, chainRecords{contents: contents, chainID: testChainID}.checkFirstPin(100), expectedError)
		require.NoError(t, chainRecords{contents: contents, chainID: "other-1"}.checkFirstPin(100))
	}
}

func TestKeyImportedAfterPinMustBeBelowInitialHeight(t *testing.T) {
	privateKey, err := keystore.NewPrivateKey(make([]byte, 32))
	require.NoError(t, err)
	imported := KeyImport{
		KeySpec: KeySpec{Name: "key", ChainID: testChainID}, PrivateKey: privateKey,
		Record: &interchange.Record{ProtectionState: markAtHeight100},
	}
	planWithRoot := func(height int64) error {
		contents := (&registry.Registry{}).NewChange()
		contents.TrustRoots[testChainID] = registry.TrustRoot{
			TrustRoot: proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: height},
		}
		_, _, err := planImport(contents, []KeyImport{imported})
		return err
	}
	require.ErrorContains(t, planWithRoot(100), "above every mark")
	require.NoError(t, planWithRoot(101))
}

func TestKeyWithMarkAtInitialHeightJoinsFromLaterHeader(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	privateKey, err := keystore.NewPrivateKey(make([]byte, 32))
	require.NoError(t, err)
	_, err = cluster.admin.ImportKeys(t.Context(), []KeyImport{{
		KeySpec: KeySpec{Name: "late", ChainID: "former-1"}, PrivateKey: privateKey,
		Record: &interchange.Record{ProtectionState: markAtHeight100},
	}})
	require.NoError(t, err)
	pinAtHeight := func(height int64) error {
		root := proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: height, Hash: chain.Hash{2}}
		return cluster.admin.PinTrustRoot(t.Context(), "former-1", root, PinOptions{InitialHeight: 100})
	}
	require.ErrorContains(t, pinAtHeight(100), "above every mark")
	require.NoError(t, pinAtHeight(101))
}

func TestUsedStockKeyIsNotImportedAsNativeKey(t *testing.T) {
	privateKey, err := keystore.NewPrivateKey(make([]byte, 32))
	require.NoError(t, err)
	imported := KeyImport{KeySpec: KeySpec{Name: "key", ChainID: testChainID}, PrivateKey: privateKey}
	for _, use := range []string{"none", "export", "attachment"} {
		key, contents := imported.newKey(privateKey.GetPublicKey()), (&registry.Registry{}).NewChange()
		key.Stock, key.Removed = true, true
		switch use {
		case "export":
			key.Export = &registry.Export{}
		case "attachment":
			contents.Attachments["a"] = registry.Attachment{Key: key.ID(), Removed: true}
		}
		contents.Keys[key.ID()] = key
		if _, _, err := planImport(contents, []KeyImport{imported}); use == "none" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "into another cluster", use)
		}
	}
}
