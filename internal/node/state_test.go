package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	abciserver "github.com/cometbft/cometbft/abci/server"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/platform"
)

// newStoppedNode returns a node whose home has blockCount blocks in one segment, or no data at all.
func newStoppedNode(t *testing.T, blockCount int) (*node, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	n := &node{home: t.TempDir(), config: DefaultConfig(), env: platform.NewProduction()}
	n.env.Logger = slog.New(slog.DiscardHandler)
	n.tasks, n.ctx = errgroup.WithContext(ctx)
	network := executiontest.NewNetwork(t, 0, 10)
	require.NoError(t, errors.Join(WriteGenesis(GenesisPath(n.home), network.Genesis), SaveConfig(n.home, n.config)))
	if blockCount > 0 {
		source := network.StartNode(t, executiontest.Options{FS: n.env.FS, Directory: n.home})
		source.CommitTransferBlocks(t, blockCount, 1)
		require.NoError(t, source.Close())
	}
	return n, cancel
}

func listSegments(t *testing.T, home string) []string {
	paths, err := filepath.Glob(filepath.Join(home, "data", "blocks", "*.log"))
	require.NoError(t, err)
	return paths
}

func editFile(t *testing.T, path string, edit func(content []byte)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestRefuseEveryExportOfTruncatedStore(t *testing.T) {
	n, _ := newStoppedNode(t, 9)
	flipBit := func(content []byte) { content[len(content)/2] ^= 1 }
	editFile(t, listSegments(t, n.home)[0], flipBit)
	for range 2 {
		_, _, err := ExportGenesis(t.Context(), n.home, n.env, "next", 0, app.ExportOptions{})
		require.ErrorContains(t, err, "may be lost")
	}
	editFile(t, listSegments(t, n.home)[0], flipBit)
	_, height, err := ExportGenesis(t.Context(), n.home, n.env, "next", 0, app.ExportOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 9, height)
}

func TestExportSealedTruncationOnlyAtStatedHeight(t *testing.T) {
	n, _ := newStoppedNode(t, 9)
	editFile(t, listSegments(t, n.home)[0], func(content []byte) { content[len(content)-1] ^= 1 })
	require.NoError(t, errors.Join(n.openState(execution.Config{}), n.closeState()))
	for expectedHeight, expectedError := range map[int64]string{0: "may be lost", 9: "node is at height 8"} {
		_, _, err := ExportGenesis(t.Context(), n.home, n.env, "next", expectedHeight, app.ExportOptions{})
		require.ErrorContains(t, err, expectedError)
	}
	_, _, err := ExportGenesis(t.Context(), n.home, n.env, "next", 8, app.ExportOptions{})
	require.NoError(t, err)
}

func TestExportByRootKeepsTheOwnerOfData(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create files for another user")
	}
	const serviceUserID = 65534
	n, _ := newStoppedNode(t, 3)
	require.NoError(t, os.RemoveAll(filepath.Join(n.home, "data", "app")))
	visitData := func(visit func(path string, info fs.FileInfo) error) {
		require.NoError(t, filepath.Walk(filepath.Join(n.home, "data"),
			func(path string, info fs.FileInfo, err error) error { return cmp.Or(err, visit(path, info)) }))
	}
	visitData(func(path string, _ fs.FileInfo) error { return os.Chown(path, serviceUserID, serviceUserID) })
	_, _, err := ExportGenesis(t.Context(), n.home, n.env, "next", 0, app.ExportOptions{})
	require.NoError(t, err)
	visitData(func(path string, info fs.FileInfo) error {
		require.EqualValues(t, serviceUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	})
}

func TestRefusedAndIdleStartsAddNoSegment(t *testing.T) {
	n, _ := newStoppedNode(t, 3)
	path := filepath.Join(n.home, "data", "app", "checkpoint-0")
	editFile(t, path, func(content []byte) { copy(content[32:], "\xff\xf6\x00\x09") })
	require.ErrorContains(t, errors.Join(n.openState(execution.Config{}), n.closeState()), "format version is")
	require.Len(t, listSegments(t, n.home), 1)

	require.NoError(t, os.Remove(path))
	for range 3 {
		require.NoError(t, errors.Join(n.openState(execution.Config{}), n.closeState()))
		require.Len(t, listSegments(t, n.home), 2)
	}
}

// failingApplication counts checks, and ends its query connection at the first query.
type failingApplication struct {
	abci.BaseApplication
	checkCount atomic.Int64
}

func (a *failingApplication) CheckTx(context.Context, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	a.checkCount.Add(1)
	return &abci.ResponseCheckTx{}, nil
}

func (a *failingApplication) Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return nil, errors.New("query failed")
}

func openFailingApplication(t *testing.T, n *node) *failingApplication {
	application := &failingApplication{}
	openExternalApplication(t, n, application)
	return application
}

func openExternalApplication(t *testing.T, n *node, application abci.Application) {
	t.Chdir(n.home) // A socket's path has at most 107 bytes.
	n.config.ProxyApp = "unix://socket"
	server := abciserver.NewSocketServer(n.config.ProxyApp, application)
	require.NoError(t, server.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(n.closeState(), server.Stop())) })
	require.NoError(t, n.openState(execution.Config{}))
}

func TestStopWhenQueryConnectionEnds(t *testing.T) {
	n, _ := newStoppedNode(t, 0)
	openFailingApplication(t, n)
	_, err := n.application.Query(t.Context(), &abci.RequestQuery{})
	require.Error(t, err)
	require.ErrorContains(t, n.tasks.Wait(), "has ended")
}

func TestCallCheckTxOnlyAfterInitChain(t *testing.T) {
	for _, expectedCount := range []int64{0, 1} {
		n, stop := newStoppedNode(t, 0)
		application, result := openFailingApplication(t, n), make(chan error)
		go func() {
			_, err := n.application.CheckTx(t.Context(), &abci.RequestCheckTx{})
			result <- err
		}()
		if expectedCount == 0 {
			stop()
			require.ErrorIs(t, <-result, context.Canceled)
		} else {
			require.NoError(t, n.executor.RepeatHandshake(t.Context()))
			require.NoError(t, <-result)
		}
		require.Equal(t, expectedCount, application.checkCount.Load())
	}
}
