package replay

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/pool/poolpb"
)

const testChannel p2p.Channel = 9

var testLimits = p2p.Limits{Name: "hashes", MaxMessageBytes: MaxMessageBytes, MaxQueueBytes: 8 << 20}

func newHistory(t *testing.T, host *p2p.Host, blocks Blocks) *History {
	history := New(Options{
		Blocks: blocks, Path: t.TempDir(), Host: host, Logger: slog.New(slog.DiscardHandler),
		Send:                   func(peer p2p.ID, payload []byte) bool { return host.Send(peer, testChannel, payload) },
		GetFirstRequiredHeight: func() int64 { return 0 },
	})
	host.Register(testChannel, testLimits, history.HandleMessage)
	return history
}

func startHistories(t *testing.T, stores ...*testBlocks) (histories []*History) {
	hosts := p2ptest.NewHosts(t, len(stores))
	for index, host := range hosts {
		history := newHistory(t, host, stores[index])
		history.SetState(&chain.State{Height: stores[index].GetHeight()})
		p2ptest.RunInBackground(t, func(ctx context.Context) error {
			history.Run(ctx)
			return nil
		})
		histories = append(histories, history)
	}
	p2ptest.Start(t, hosts...)
	return histories
}

func TestNodesCopyTheHashesOfMissingBlocks(t *testing.T) {
	// The record of this block needs two messages.
	texts := make([]string, maxReplyBytes/prunedHashSize+1)
	for index := range texts {
		texts[index] = fmt.Sprint(index)
	}
	stores := []*testBlocks{{}, {}, {}}
	stores[0].AddBlock(1, "first")
	stores[0].AddBlock(2, texts...)
	stores[1].AddBlock(3)
	stores[1].AddBlock(4, "last")
	for _, blocks := range stores {
		blocks.AddBlock(5)
	}
	for _, history := range startHistories(t, stores...) {
		require.Zero(t, countKnownCommits(t, history, "new"))
		require.Equal(t, 4, countKnownCommits(t, history, "first", texts[0], texts[len(texts)-1], "last"))
	}
}

func TestUnobtainableBlocksRefuseSubmissionsUntilExcluded(t *testing.T) {
	blocks := &testBlocks{}
	blocks.AddBlock(2, "retained")
	history := startHistories(t, blocks)[0]
	history.SetState(&chain.State{Height: 10_000})
	require.Eventually(t, func() bool { return history.database.Load() != nil }, time.Minute, time.Millisecond)
	err := history.SearchBlocks(hashText("new"), 0)
	require.ErrorIs(t, err, ErrMissingBlocks)
	require.ErrorContains(t, err, "No peer is connected")
	require.NotContains(t, err.Error(), "replay_check_height =")
	require.Eventually(t, func() bool { return history.ReleaseBlocks(3) == 3 }, time.Minute, time.Millisecond)

	require.NoError(t, history.SearchBlocks(hashText("new"), 2))
	require.ErrorIs(t, history.SearchBlocks(hashText("retained"), 2), ErrCommitted)
}

func TestDatabaseClaimsNoLostRecords(t *testing.T) {
	path, backupPath := t.TempDir(), t.TempDir()
	// recordBlock returns the gaps below height.
	recordBlock := func(height int64) []heightRange {
		database, err := openHashDatabase(path, false, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, database.writeRecords(height, [][]byte{make([]byte, prunedHashSize)}))
		require.NoError(t, database.Close())
		return database.listGaps(heightRange{1, height})
	}
	removeFile := func(pattern string) {
		paths, err := filepath.Glob(filepath.Join(path, pattern))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
	}
	recordBlock(1)
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(path)))
	require.Empty(t, recordBlock(2))
	removeFile("*.log")
	require.Equal(t, []heightRange{{2, 3}}, recordBlock(3))
	removeFile("*.ldb")
	require.Equal(t, []heightRange{{1, 4}}, recordBlock(4))
	require.Equal(t, []heightRange{{1, 4}}, recordBlock(5))
	path = backupPath
	require.Equal(t, []heightRange{{2, 6}}, recordBlock(6))
}

func TestMalformedHashRepliesAreIgnored(t *testing.T) {
	hosts := p2ptest.NewHosts(t, 2)
	history, replies := newHistory(t, hosts[0], &testBlocks{}), make(chan *poolpb.HashReply, 1)
	hosts[1].Register(testChannel, testLimits, func(from p2p.ID, payload []byte) error {
		var request poolpb.HashMessage
		err, reply := request.UnmarshalVT(payload), <-replies
		reply.Id = request.GetHashRequest().GetId()
		hosts[1].Send(from, testChannel, chain.MustMarshal(&poolpb.HashMessage{HashReply: reply}))
		return err
	})
	p2ptest.Start(t, hosts...)
	fetchRecords := func(isPartial bool, records ...[]byte) [][]byte {
		replies <- &poolpb.HashReply{Records: records, IsPartial: isPartial}
		fetched, isLacking := history.fetchRecords(t.Context(), hosts[1].ID(), heightRange{1, 3})
		require.Equal(t, len(records) == 0 && !isPartial, isLacking)
		return fetched
	}
	record := make([]byte, prunedHashSize)
	require.Len(t, fetchRecords(false, nil, record), 2)
	require.Empty(t, fetchRecords(false, record, record, record))
	require.Empty(t, fetchRecords(false, record, record[1:]))
	require.Empty(t, fetchRecords(true, nil))
	require.Empty(t, fetchRecords(true))
	require.Empty(t, fetchRecords(false))
}

func TestRecordBelowFirstHeightIsRefusedWithoutDatabase(t *testing.T) {
	history := startHistories(t, &testBlocks{})[0]
	for _, height := range []int64{0, -1} {
		records, err := history.readRecords(nil, heightRange{height, 1})
		require.ErrorContains(t, err, "expected at least 1")
		require.Empty(t, records)
	}
}
