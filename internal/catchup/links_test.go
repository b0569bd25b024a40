package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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
	genesis := network.StartNode(f, executiontest.Options{}).State()
	authentic, err := source.Store.LoadLinkThrough(source.State().Height)
	require.NoError(f, err)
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

// commitReplacements hands the chain to a new validator three times.
func commitReplacements(t *testing.T, network *executiontest.Network, source *executiontest.Node) {
	for index, power := range []uint64{1000, 100_000, 10_000_000} {
		source.CommitBlock(t, network.NewValidatorCreation(fmt.Sprint("majority", index), power))
		commitWithBareQuorum(t, source, 15)
	}
}

// waitForLinks waits until the links of node lead from genesis to its last commit.
func waitForLinks(t *testing.T, network *executiontest.Network, node *executiontest.Node) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		anchor := newTrustAnchor(network.State)
		for link, _ := node.Store.LoadLinkAfter(0); link != nil; link, _ = node.Store.LoadLinkAfter(anchor.height) {
			require.NoError(collect, anchor.checkQuorum(link))
			anchor = anchor.advanceTo(link)
		}
		require.Equal(collect, node.State().Validators.Hash(), anchor.sets[0].Hash())
		require.Empty(collect, node.Store.ListDamagedLinks())
	}, p2ptest.Timeout, 20*time.Millisecond)
}

func TestReportAndRepairDamagedLink(t *testing.T) {
	// The last link at or below each height is that of a replacement. The path needs no other.
	for _, height := range []int64{5, 20, 48} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			t.Parallel()
			network := executiontest.NewNetwork(t, 0, 10, 10, 10)
			c := &damagedCopy{t: t, options: executiontest.Options{FS: vfs.NewMem()}}
			node, source := network.StartNode(t, c.options), network.StartNode(t, executiontest.Options{})
			commitReplacements(t, network, node)
			copyBlocks(t, node, source)
			link, err := node.Store.LoadLinkThrough(height)
			require.NoError(t, err)
			c.corruptFile(fmt.Sprintf("data/blocks/%016d.link", link.Header.Height), 0.5)
			isolated := New(newConfig(p2ptest.NewHosts(t, 1)[0], node))
			isolated.config.GenesisState = network.State
			require.Error(t, isolated.repairLinks(t.Context()))
			require.Contains(t, isolated.GetProblem(), ".link is damaged")
			startFollower(t, node, func(config *Config) { config.GenesisState = network.State }, source)
			waitForLinks(t, network, node)
		})
	}
}

func TestFetchLinksBelowTrustedBlock(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	node, source := network.StartNode(t, pruningOptions), network.StartNode(t, pruningOptions)
	commitReplacements(t, network, source)
	syncer, peers := startFollower(t, node, func(config *Config) {
		config.GenesisState, config.Trusted = network.State, getLastBlock(source)
	}, source)
	waitForState(t, syncer, source, peers...)
	waitForLinks(t, network, node)
}

func TestSaveLinksBelowThatOfFailedRestore(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10, 10, 10)
	node, source := network.StartNode(t, pruningOptions), network.StartNode(t, executiontest.Options{})
	commitReplacements(t, network, source)
	link, err := source.Store.LoadLinkThrough(48)
	require.NoError(t, err)
	require.NoError(t, node.Store.SaveLink(link))
	copyBlocks(t, source, node)
	waitForLinks(t, network, node)
}
