package catchup

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/store"
)

// resultsEdit returns false to refuse the request.
type resultsEdit func(*abci.ResponseFinalizeBlock) bool

func keepEvents(*abci.ResponseFinalizeBlock) bool    { return true }
func refuseResults(*abci.ResponseFinalizeBlock) bool { return false }

func forgeEvents(results *abci.ResponseFinalizeBlock) bool {
	results.Events[0].Attributes[0].Value += "0"
	return true
}

func flipIndexFlag(results *abci.ResponseFinalizeBlock) bool {
	results.Events[0].Attributes[0].Index = true
	return true
}

func hideFastPaths(builtIn *app.Application) abci.Application {
	return struct{ abci.Application }{builtIn}
}

// connectEditingPeers returns a syncer that does not run, and prefers its persistent peers in the order of edits.
func connectEditingPeers(t *testing.T, node, source *executiontest.Node, edits ...resultsEdit) (*Syncer, []*p2p.Host) {
	return startEditingPeers(t, p2ptest.NewHosts(t, 1+len(edits), p2ptest.ConnectAll), node, source, edits)
}

// startEditingPeers gives the last of hosts to node.
func startEditingPeers(
	t *testing.T, hosts []*p2p.Host, node, source *executiontest.Node, edits []resultsEdit,
) (*Syncer, []*p2p.Host) {
	syncer, peers := New(newConfig(hosts[len(edits)], node)), hosts[:len(edits)]
	for index, edit := range edits {
		startResultsServer(t, peers[index], source, edit)
	}
	p2ptest.Start(t, hosts...)
	for index, host := range peers {
		syncer.SetPeerHeight(host.ID(), source.State().Height)
		for range 100 * index {
			syncer.client.recordTimeout(host.ID())
		}
	}
	return syncer, peers
}

func startResultsServer(t *testing.T, host *p2p.Host, source *executiontest.Node, edit resultsEdit) {
	startEditingServer(t, host, source, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
		var results abci.ResponseFinalizeBlock
		if len(response.Results) > 0 && results.Unmarshal(response.Results) == nil {
			if !edit(&results) {
				response.Refusal = "internal error"
			}
			response.Results, _ = results.Marshal()
		}
		return true
	})
}

func requireSameEvents(t *testing.T, source, node *executiontest.Node, height int64) {
	t.Helper()
	expected, err := source.Store.LoadResults(height)
	require.NoError(t, err)
	actual, err := node.Store.LoadResults(height)
	require.NoError(t, err)
	require.Equal(t, expected.Events[0].Attributes[0].Value, actual.Events[0].Attributes[0].Value)
}

func TestRepairOnlyWithConfirmedEvents(t *testing.T) {
	for name, test := range map[string]struct {
		isBuiltIn     bool
		edits         []resultsEdit
		expectedError string
	}{
		"only holder of hashed events forges": {true, []resultsEdit{forgeEvents}, "hash covers different events"},
		"second holder fails":                 {false, []resultsEdit{forgeEvents, refuseResults}, "a second peer fails"},
		"third holder decides":                {false, []resultsEdit{forgeEvents, keepEvents, keepEvents}, ""},
		"index flags differ":                  {false, []resultsEdit{flipIndexFlag, keepEvents}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDamagedCopy(t, 0)
			c.removePath(c.getSegmentPath(1))
			if !test.isBuiltIn {
				c.options.WrapApplication = hideFastPaths
			}
			node := c.network.StartNode(t, c.options)
			syncer, _ := connectEditingPeers(t, node, c.source, test.edits...)
			err := syncer.repairRange(t.Context(), node.Store.ListDamage()[0])
			if test.expectedError == "" {
				require.NoError(t, err)
				requireSameEvents(t, c.source, node, 20)
			} else {
				require.ErrorContains(t, err, test.expectedError)
				require.EqualValues(t, 20, node.Store.ListDamage()[0].LastHeight)
			}
		})
	}
}

func TestWeighHoldersOfEventsByStake(t *testing.T) {
	const unstaked = -1
	// The validators have the powers 40, 30, 20 and less. The node fetches the block from the first peer.
	for name, test := range map[string]struct {
		forgers, honestHolders, failingHolders []int
		isConfirmed                            bool
	}{
		"only peers without stake":         {forgers: []int{unstaked, unstaked}},
		"one validator and a witness":      {[]int{unstaked, unstaked}, []int{2, unstaked}, nil, true},
		"two small validators":             {[]int{3, 2}, []int{0, 1}, nil, true},
		"two nodes of the largest":         {[]int{0, 0}, []int{1, 2}, nil, true},
		"largest with an unstaked witness": {[]int{unstaked, 0}, []int{1, 2}, nil, true},
		"larger holders fail":              {[]int{2, 3}, nil, []int{0, 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, source := newSource(t, executiontest.Options{})
			indexes := slices.Concat(test.forgers, test.honestHolders, test.failingHolders, []int{unstaked})
			hosts := p2ptest.NewHosts(t, len(indexes), func(index int, options *p2p.Options) {
				if indexes[index] != unstaked {
					p2ptest.Endorse(options, network.Keys[network.State.Validators.At(indexes[index]).PublicKey])
				}
			})
			edits := slices.Concat(slices.Repeat([]resultsEdit{forgeEvents}, len(test.forgers)),
				slices.Repeat([]resultsEdit{keepEvents}, len(test.honestHolders)),
				slices.Repeat([]resultsEdit{refuseResults}, len(test.failingHolders)))
			node := network.StartNode(t, executiontest.Options{WrapApplication: hideFastPaths})
			syncer, peers := startEditingPeers(t, hosts, node, source, edits)
			block, _, err := source.Store.LoadBlock(20)
			require.NoError(t, err)
			report, err := syncer.fetchResults(t.Context(), isPeer(peers[0].ID()), block)
			require.NoError(t, err)
			status, err := syncer.resolveEvents(t.Context(), block, report)
			require.NoError(t, err)
			require.Equal(t, test.isConfirmed, !status.IsUnconfirmed)
			expected, err := source.Store.LoadResults(20)
			require.NoError(t, err)
			require.Equal(t, test.isConfirmed, expected.Events[0].String() == report.results.Events[0].String())
		})
	}
}

func TestRepairBlocksWhoseEventsDifferBetweenPeers(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	c.removePath(c.getSegmentPath(1))
	c.options.WrapApplication = hideFastPaths
	node := c.network.StartNode(t, c.options)
	syncer, _ := connectEditingPeers(t, node, c.source, forgeEvents, keepEvents)
	repairAllDamage(t, syncer)
	requireWithheldEvents(t, node)
}

func TestKeepOnlyTextsThatTwoPeersReport(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	c.removePath(c.getSegmentPath(1))
	c.options.WrapApplication = hideFastPaths
	node := c.network.StartNode(t, c.options)
	setTexts := func(log string) resultsEdit {
		return func(results *abci.ResponseFinalizeBlock) bool {
			results.TxResults[0].Log, results.TxResults[0].Codespace = log, "bank"
			return true
		}
	}
	syncer, _ := connectEditingPeers(t, node, c.source, setTexts("first"), setTexts("second"))
	repairAllDamage(t, syncer)
	results, err := node.Store.LoadResults(20)
	require.NoError(t, err)
	require.Equal(t, resultTexts{"", "", "bank"}, listResultTexts(results)[0])
}

func TestIgnoreIncompleteEventsOfFirstRelease(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	dropEvents := func(results *abci.ResponseFinalizeBlock) bool {
		results.Events = nil
		return true
	}
	syncer, peers := connectEditingPeers(t, network.StartNode(t, executiontest.Options{}), source, dropEvents, keepEvents)
	fetched, err := syncer.fetchBlock(t.Context(), isPeer(peers[0].ID()), 20)
	require.NoError(t, err)
	report, err := syncer.fetchResults(t.Context(), isPeer(peers[0].ID()), fetched.block)
	require.NoError(t, err)
	fetched.block.Header.Version.App = chain.RulesV1.Encode()
	status, err := syncer.confirmEvents(t.Context(), fetched.block, report)
	require.NoError(t, err)
	require.NotEmpty(t, report.results.Events)
	require.Equal(t, store.EventStatus{IsUnconfirmed: true, Source: new(peers[1].ID())[:]}, status)
}

func TestKeepOwnEventsWhenOnlyBlockIsDamaged(t *testing.T) {
	for segmentIndex, height := range map[int]int64{1: 15, -1: 33} {
		c := newDamagedCopy(t, 0)
		block, _, err := c.source.Store.LoadBlock(height)
		require.NoError(t, err)
		file, err := c.options.FS.Open(c.getSegmentPath(segmentIndex))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		c.corruptFile(c.getSegmentPath(segmentIndex),
			float64(bytes.Index(content, block.Transactions[1]))/float64(len(content)))
		c.options.WrapApplication = hideFastPaths
		node := c.network.StartNode(t, c.options)
		syncer, _ := connectEditingPeers(t, node, c.source, forgeEvents)
		require.NoError(t, syncer.resolveMismatch(t.Context()))
		_, err = node.Store.CheckHeight(height)
		require.ErrorIs(t, err, store.ErrDamaged)
		require.NoError(t, syncer.repairRange(t.Context(), node.Store.ListDamage()[0]))
		requireSameEvents(t, c.source, node, height)
	}
}

func TestRepairBlocksBelowHoleThatNoPeerHolds(t *testing.T) {
	for name, test := range map[string]struct {
		newPower     uint64
		age          time.Duration
		isRepairable bool
	}{
		"same validators":          {1, 1e6 * time.Hour, true},
		"punishable validators":    {1e6, 0, true},
		"validators without stake": {1e6, 1e6 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, other := newDamagedCopy(t, 0), newDamagedCopy(t, 0)
			c.removePath(c.getSegmentPath(1))
			c.removePath(c.getSegmentPath(1))
			other.removePath(other.getSegmentPath(2))
			node := c.network.StartNode(t, c.options)
			node.CommitBlock(t, c.network.NewValidatorCreation("last", test.newPower))
			node.CommitTransferBlocks(t, 3, 0)
			syncer, _ := connectEditingPeers(t, node, other.network.StartNode(t, other.options), keepEvents)
			syncer.config.Now = func() time.Time { return node.State().LastBlockID.Timestamp().Add(test.age) }
			require.Equal(t, test.isRepairable, syncer.repairRange(t.Context(), node.Store.ListDamage()[0]) == nil)
			_, _, err := node.Store.LoadBlock(19)
			require.Equal(t, test.isRepairable, err == nil)
		})
	}
}

// verboseApplication adds an event that exceeds any response.
type verboseApplication struct{ abci.Application }

func (a verboseApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	response, err := a.Application.FinalizeBlock(ctx, request)
	if err == nil {
		response.Events = []abci.Event{{Type: strings.Repeat("x", maxResponseBytes)}}
	}
	return response, err
}

func TestFetchResultsLargerThanOneResponse(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{
		WrapApplication: func(builtIn *app.Application) abci.Application { return verboseApplication{builtIn} },
	})
	block := source.CommitBlock(t).Block
	syncer, peers := startFollower(t, network.StartNode(t, executiontest.Options{}), nil, source)
	waitForState(t, syncer, source, peers...)
	report, err := syncer.fetchResults(t.Context(), isAnyPeer, block)
	require.NoError(t, err)
	require.Len(t, report.results.Events[0].Type, maxResponseBytes)
}

func TestRefuseResultsThatExpandInMemory(t *testing.T) {
	const emptyEvent = "\x0a\x00"
	_, err := decodeResults(bytes.Repeat([]byte(emptyEvent), 2<<20), 0)
	require.ErrorContains(t, err, "decode to more than")
}
