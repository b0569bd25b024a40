package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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
)

// server answers requests in arrival order on one goroutine. That bounds what any number of
// lagging peers can take from consensus to one core, and the limit per peer shares it fairly.
type server struct {
	config Config
	queue  chan queuedRequest
	// leases, budget and deferred belong to the serving goroutine.
	leases   leaseTable
	budget   budget
	deferred []queuedRequest

	mutex sync.Mutex
	// queuedCounts and totalCount include the deferred requests.
	queuedCounts map[p2p.ID]int
	totalCount   int
}

type queuedRequest struct {
	peer        p2p.ID
	request     *catchuppb.Request
	arrivalTime time.Time
}

func newServer(config Config) *server {
	return &server{
		config: config, queue: make(chan queuedRequest, maxQueuedRequests),
		leases: leaseTable{}, queuedCounts: map[p2p.ID]int{},
	}
}

func (s *server) handleRequest(from p2p.ID, payload []byte) error {
	request := &catchuppb.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode catch-up request: %w", err)
	}
	if request.Version != protocolVersion {
		return fmt.Errorf("catch-up request has version %d, expected %d", request.Version, protocolVersion)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedCounts[from] == maxQueuedRequestsPerPeer || s.totalCount == maxQueuedRequests {
		refusal := fmt.Sprintf("busy: limits are %d queued requests per peer and %d in all", maxQueuedRequestsPerPeer,
			maxQueuedRequests)
		s.sendResponse(from, request, &catchuppb.Response{Refusal: refusal})
		return nil
	}
	s.queuedCounts[from]++
	s.totalCount++
	s.queue <- queuedRequest{from, request, time.Now()}
	return nil
}

func (s *server) serveRequests(ctx context.Context) error {
	ticker := time.NewTicker(offerLeaseDuration)
	defer ticker.Stop()
	var deferralPoll <-chan time.Time
	for {
		s.applyLeases()
		if deferralPoll == nil && len(s.deferred) > 0 {
			deferralPoll = time.After(deferralPollInterval)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-deferralPoll:
			deferralPoll = nil
			for _, queued := range s.takeDueRequests() {
				s.serveRequest(ctx, queued)
			}
		case queued := <-s.queue:
			if s.isEarly(queued) {
				s.deferred = append(s.deferred, queued)
			} else {
				s.serveRequest(ctx, queued)
			}
		}
	}
}

func (s *server) serveRequest(ctx context.Context, queued queuedRequest) {
	s.mutex.Lock()
	s.totalCount--
	s.queuedCounts[queued.peer]--
	if s.queuedCounts[queued.peer] == 0 {
		delete(s.queuedCounts, queued.peer)
	}
	s.mutex.Unlock()
	response := s.answerWithinBudget(ctx, queued.request)
	s.leases.recordExchange(time.Now(), queued.peer, queued.request, response)
	s.sendResponse(queued.peer, queued.request, response)
}

func (s *server) sendResponse(to p2p.ID, request *catchuppb.Request, response *catchuppb.Response) {
	response.Version = protocolVersion
	response.Id = request.Id
	response.Base = s.config.Store.Base()
	response.Height = s.config.Store.Height()
	response.HeadTime = s.config.Executor.State().LastBlockID.Time
	response.LacksApplicationState = s.config.Executor.GetMismatch() != nil
	// For this peer, damaged blocks are as good as pruned.
	for _, damage := range s.config.Store.ListDamage() {
		if response.Refusal != "" && damage.FirstHeight <= request.Height && request.Height <= damage.LastHeight {
			response.Base = damage.LastHeight + 1
		}
	}
	// A full queue would otherwise cost the peer a timeout.
	if !s.config.Host.Send(to, responseChannel, chain.MustMarshal(response)) && response.Refusal == "" {
		s.sendResponse(to, request, &catchuppb.Response{Refusal: overBudgetRefusal})
	}
}

func (s *server) answerRequest(ctx context.Context, request *catchuppb.Request) *catchuppb.Response {
	var response *catchuppb.Response
	var err error
	switch request.Kind {
	case catchuppb.Request_BLOCK:
		response, err = s.loadBlock(request.Height, request.AcceptsHint)
	case catchuppb.Request_STATE_PROOF:
		response, err = s.loadStateProof(request.Height)
	case catchuppb.Request_SNAPSHOT_LIST:
		response, err = s.listSnapshots(ctx, request.Height, request.MaxHeight)
	case catchuppb.Request_STATUS:
		response = &catchuppb.Response{}
		response.IntactFirstHeight, response.IntactLastHeight = s.config.Store.FindIntactRange(request.Height)
	case catchuppb.Request_LINK:
		response, err = s.loadLink(request.Height, request.MaxHeight)
	case catchuppb.Request_RESULTS:
		response, err = s.loadResults(request.Height, int(request.ChunkIndex))
	case catchuppb.Request_SNAPSHOT_CHUNK:
		response, err = s.loadChunk(ctx, request)
	default:
		return &catchuppb.Response{Refusal: fmt.Sprintf("unknown request kind %d", request.Kind)}
	}
	switch {
	case err == nil && response.SizeVT() > maxResponseBytes-maxRequestBytes:
		return &catchuppb.Response{Refusal: fmt.Sprintf("response exceeds the limit of %d bytes", maxResponseBytes)}
	case err == nil:
		return response
	case errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged):
		return &catchuppb.Response{Refusal: fmt.Sprintf("no such data at height %d", request.Height)}
	default:
		s.config.Logger.Warn("cannot serve a catch-up request",
			"kind", request.Kind, "height", request.Height, "error", err)
		return &catchuppb.Response{Refusal: "internal error"}
	}
}

func (s *server) loadBlock(height int64, acceptsHint bool) (*catchuppb.Response, error) {
	commit, err := s.config.Store.LoadCommit(height)
	if err != nil {
		return nil, err
	}
	results, err := s.config.Store.LoadResults(height)
	if err != nil {
		return nil, err
	}
	response := &catchuppb.Response{Commit: commit.ToProto(), ResultCodes: execution.GetResultCodes(results)}
	if acceptsHint && s.config.Assembler != nil {
		response.Hint = s.config.Assembler.FindHint(height, commit.Block)
	}
	if response.Hint == nil {
		response.Block, err = s.config.Store.LoadEncodedBlock(height, commit.Block)
	}
	return response, err
}

func (s *server) loadStateProof(height int64) (*catchuppb.Response, error) {
	nextBlock, _, err := s.config.Store.LoadBlockSummary(height + 1)
	if err != nil {
		return nil, err
	}
	encoded, encodeErr := nextBlock.Encode()
	commit, commitErr := s.config.Store.LoadCommit(height + 1)
	state, stateErr := s.config.Store.LoadState(height)
	if err := errors.Join(encodeErr, commitErr, stateErr); err != nil {
		return nil, err
	}
	return &catchuppb.Response{State: state.ToProto(), Block: encoded, Commit: commit.ToProto()}, nil
}

func (s *server) loadResults(height int64, partNumber int) (*catchuppb.Response, error) {
	results, lacksEvents, err := s.config.Store.LoadConfirmedResults(height)
	if err != nil {
		return nil, err
	}
	encoded, err := results.Marshal()
	response := &catchuppb.Response{Results: encoded, LacksEvents: lacksEvents}
	if partNumber > 0 {
		start, end := min(len(encoded), (partNumber-1)*resultsPartBytes), min(len(encoded), partNumber*resultsPartBytes)
		response.Results, response.HasMoreResults = encoded[start:end], end < len(encoded)
	}
	return response, err
}

// loadLink follows the stored links, and ends with that of snapshotHeight, whose successors signed the state proof.
func (s *server) loadLink(trustedHeight, snapshotHeight int64) (*catchuppb.Response, error) {
	link, err := s.config.Store.LoadLinkAfter(trustedHeight)
	if errors.Is(err, store.ErrNotFound) || err == nil && link.Header.Height > snapshotHeight+1 {
		var next *chain.Block
		next, _, err = s.config.Store.LoadBlockSummary(snapshotHeight + 1)
		if err == nil {
			link, err = s.config.Store.BuildLink(next)
		}
	}
	if err != nil {
		return nil, err
	}
	encoded, err := link.Encode()
	return &catchuppb.Response{Link: encoded}, err
}

// listSnapshots offers only the snapshots whose next block, which proves them, is in the store.
func (s *server) listSnapshots(ctx context.Context, minHeight, maxHeight int64) (*catchuppb.Response, error) {
	list, err := s.config.Application.ListSnapshots(ctx, &abci.RequestListSnapshots{})
	if err != nil {
		return nil, err
	}
	response := &catchuppb.Response{}
	minHeight, maxHeight = max(minHeight, s.config.Store.Base()-1), min(maxHeight, s.config.Store.Height()-1)
	compareAge := func(a, b *abci.Snapshot) int { return cmp.Compare(b.Height, a.Height) }
	for _, snapshot := range slices.SortedFunc(slices.Values(list.Snapshots), compareAge) {
		height := int64(snapshot.Height)
		if height < minHeight || height > maxHeight || len(response.Snapshots) == maxListedSnapshots {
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

func (s *server) loadChunk(ctx context.Context, request *catchuppb.Request) (*catchuppb.Response, error) {
	loaded, err := s.config.Application.LoadSnapshotChunk(ctx, &abci.RequestLoadSnapshotChunk{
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
