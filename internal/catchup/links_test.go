package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/store"
)

func TestTrustOnlyAuthenticLinks(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	source := network.StartNode(t, pruningOptions)
	source.CommitBlock(t, network.NewValidatorCreation("majority", 1000))
	commitWithBareQuorum(t, source, 22)
	usurpers, err := chain.NewValidatorSet([]chain.Validator{source.State().Validators.At(0)})
	require.NoError(t, err)
	signLink := func(link *store.Link) {
		link.Commit.Block.Hash = chain.Hash(link.Header.Hash())
		link.Commit = network.SignGroup(link.Validators, link.Commit.Message)
	}
	for expectedError, test := range map[string]struct {
		namesNewerRules bool
		edit            func(*store.Link)
	}{
		"do not match its header": {false, func(link *store.Link) { link.NextValidators = usurpers }},
		"is invalid":              {false, func(link *store.Link) { link.Commit.Signatures[0][0] ^= 1 }},
		"changed too much": {false, func(link *store.Link) {
			link.Validators = usurpers
			link.Header.ValidatorsHash = new(usurpers.Hash())[:]
			signLink(link)
		}},
		"the peer's state names": {true, func(*store.Link) {}},
		"install a newer release": {true, func(link *store.Link) {
			link.Header.Version.App++
			signLink(link)
		}},
	} {
		t.Run(expectedError, func(t *testing.T) {
			hosts := p2ptest.NewHosts(t, 2)
			syncer := New(newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
			startEditingServer(t, hosts[1], source, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
				if link, err := store.DecodeLink(response.Link); err == nil {
					test.edit(link)
					response.Link, _ = link.Encode()
				}
				if response.State != nil && test.namesNewerRules {
					response.State.RulesVersion++
				}
				return true
			})
			p2ptest.Start(t, hosts...)
			_, err := syncer.fetchCheckpoint(t.Context(), hosts[1].ID(), 18)
			require.ErrorContains(t, err, expectedError)
			require.Equal(t, expectedError == "install a newer release", isFatal(err))
		})
	}
}

func FuzzDecodeLink(f *testing.F) {
	network, source := newSource(f, executiontest.Options{})
	genesis, authentic := network.StartNode(f, executiontest.Options{}).State(), source.Store.GetLastLink()
	encoded, err := authentic.Encode()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		link, err := decodeLink(encoded, genesis.ChainID)
		if err == nil && newTrustAnchor(genesis).checkTrust(link, time.Time{}) == nil {
			require.Equal(t, authentic.NextValidators.Hash(), link.NextValidators.Hash())
		}
	})
}
