package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	maxQueuedRequests        = 4096
	maxQueuedRequestsPerPeer = maxPipelineDepth
	maxListedSnapshots       = 10
	// typicalChunkBytes sizes the send queue. A larger chunk is sent when the queue is empty.
	typicalChunkBytes = 10 << 20
)

// server answers requests in arrival order on one goroutine. That bounds what any number of
// lagging peers can take from consensus to one core, and the limit per peer shares it fairly.
type server struct {
	config Config
	queue  chan queuedRequest

	mutex        sync.Mutex
	queuedCounts map[p2p.ID]int
}

type queuedRequest struct {
	peer    p2p.ID
	request *catchuppb.Request
}

func newServer(config Config) *server {
	return &server{config: config, queue: make(chan queuedRequest, maxQueuedRequests), queuedCounts: map[p2p.ID]int{}}
}

func (server *server) handleRequest(from p2p.ID, payload []byte) error {
	request := &catchuppb.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode catch-up request: %w", err)
	}
	if request.Version != protocolVersion {
		return fmt.Errorf("catch-up request has version %d, expected %d", request.Version, protocolVersion)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.queuedCounts[from] == maxQueuedRequestsPerPeer || len(server.queue) == maxQueuedRequests {
		refusal := fmt.Sprintf("busy: limits are %d queued requests per peer and %d in all", maxQueuedRequestsPerPeer, maxQueuedRequests)
		server.sendResponse(from, request, &catchuppb.Response{Refusal: refusal})
		return nil
	}
	server.queuedCounts[from]++
	server.queue <- queuedRequest{from, request}
	return nil
}

func (server *server) serveRequests(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case queued := <-server.queue:
			server.mutex.Lock()
			if server.queuedCounts[queued.peer]--; server.queuedCounts[queued.peer] == 0 {
				delete(server.queuedCounts, queued.peer)
			}
			server.mutex.Unlock()
			server.sendResponse(queued.peer, queued.request, server.answerRequest(ctx, queued.request))
		}
	}
}

func (server *server) sendResponse(to p2p.ID, request *catchuppb.Request, response *catchuppb.Response) {
	response.Version, response.Id = protocolVersion, request.Id
	response.Base, response.Height = server.config.Store.Base(), server.config.Store.Height()
	server.config.Host.Send(to, responseChannel, chain.MustMarshal(response))
}

func (server *server) answerRequest(ctx context.Context, request *catchuppb.Request) *catchuppb.Response {
	var response *catchuppb.Response
	var err error
	switch request.Kind {
	case catchuppb.Request_BLOCK:
		response, err = server.loadBlock(request.Height)
	case catchuppb.Request_STATE_PROOF:
		response, err = server.loadStateProof(request.Height)
	case catchuppb.Request_SNAPSHOT_LIST:
		response, err = server.listSnapshots(ctx)
	case catchuppb.Request_SNAPSHOT_CHUNK:
		response, err = server.loadChunk(ctx, request)
	default:
		return &catchuppb.Response{Refusal: fmt.Sprintf("unknown request kind %d", request.Kind)}
	}
	switch {
	case err == nil:
		return response
	case errors.Is(err, store.ErrNotFound):
		return &catchuppb.Response{Refusal: fmt.Sprintf("no such data at height %d", request.Height)}
	default:
		server.config.Logger.Warn("cannot serve a catch-up request", "kind", request.Kind, "height", request.Height, "error", err)
		return &catchuppb.Response{Refusal: "internal error"}
	}
}

func (server *server) loadBlock(height int64) (*catchuppb.Response, error) {
	commit, err := server.config.Store.LoadCommit(height)
	if err != nil {
		return nil, err
	}
	results, err := server.config.Store.LoadResults(height)
	if err != nil {
		return nil, err
	}
	encoded, err := server.config.Store.LoadEncodedBlock(height, commit.Block)
	return &catchuppb.Response{Block: encoded, Commit: commit.ToProto(), ResultCodes: execution.GetResultCodes(results)}, err
}

func (server *server) loadStateProof(height int64) (*catchuppb.Response, error) {
	nextBlock, _, err := server.config.Store.LoadBlockSummary(height + 1)
	if err != nil {
		return nil, err
	}
	encoded, encodeErr := nextBlock.Encode()
	commit, commitErr := server.config.Store.LoadCommit(height + 1)
	state, stateErr := server.config.Store.LoadState(height)
	if err := errors.Join(encodeErr, commitErr, stateErr); err != nil {
		return nil, err
	}
	return &catchuppb.Response{State: state.ToProto(), Block: encoded, Commit: commit.ToProto()}, nil
}

// listSnapshots offers only the snapshots whose next block, which proves them, is in the store.
func (server *server) listSnapshots(ctx context.Context) (*catchuppb.Response, error) {
	list, err := server.config.Application.ListSnapshots(ctx, &abci.RequestListSnapshots{})
	if err != nil {
		return nil, err
	}
	response := &catchuppb.Response{}
	for _, snapshot := range slices.SortedFunc(slices.Values(list.Snapshots), func(a, b *abci.Snapshot) int { return cmp.Compare(b.Height, a.Height) }) {
		if next := int64(snapshot.Height) + 1; next < server.config.Store.Base() || next > server.config.Store.Height() || len(response.Snapshots) == maxListedSnapshots {
			continue
		}
		encoded, err := snapshot.Marshal()
		if err != nil {
			return nil, err
		}
		response.Snapshots = append(response.Snapshots, encoded)
	}
	return response, nil
}

func (server *server) loadChunk(ctx context.Context, request *catchuppb.Request) (*catchuppb.Response, error) {
	loaded, err := server.config.Application.LoadSnapshotChunk(ctx, &abci.RequestLoadSnapshotChunk{
		Height: uint64(request.Height), Format: request.SnapshotFormat, Chunk: request.ChunkIndex,
	})
	switch {
	case err != nil:
		return nil, err
	case len(loaded.Chunk) == 0:
		return nil, store.ErrNotFound
	case len(loaded.Chunk) > chain.MaxBlockBytesLimit:
		return nil, fmt.Errorf("snapshot chunk has %d bytes, limit is %d", len(loaded.Chunk), chain.MaxBlockBytesLimit)
	}
	return &catchuppb.Response{Chunk: loaded.Chunk}, nil
}
