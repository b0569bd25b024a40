package replay

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/pool/poolpb"
)

const (
	// MaxMessageBytes bounds a message, of which the records take maxReplyBytes.
	MaxMessageBytes     = maxReplyBytes + 4<<10
	maxReplyBytes       = 1 << 20
	maxReplyRecords     = maxReplyBytes / 32
	recordOverheadBytes = 4

	gapCheckInterval = 250 * time.Millisecond
	// hashReplyTimeout allows for the queue of the channel, and a full message at 10 Mbit/s.
	hashReplyTimeout = 5 * time.Second
	// hashRetryDelay follows each peer that supplies nothing.
	hashRetryDelay        = 100 * time.Millisecond
	maxQueuedHashRequests = 16
	maxRecordBytes        = chain.MaxBlockBytesLimit / 2 * prunedHashSize
)

// hashTransfer copies the records of the blocks that this node has never had, or has lost, from its peers.
type hashTransfer struct {
	hashRequests chan hashRequest
	// sentHashRequest is the only request that awaits a reply.
	sentHashRequest atomic.Pointer[hashRequest]
	validators      atomic.Pointer[chain.ValidatorSet]
	// isCopyingHashes is set from a peer's first record until an attempt at every gap obtains none.
	isCopyingHashes atomic.Bool
	// unobtainableHeight is the last block of the latest gap if every peer has answered that it lacks it, or else zero.
	unobtainableHeight atomic.Int64
}

type hashRequest struct {
	peer    p2p.ID
	id      uint64
	heights heightRange
	offset  uint32
	replies chan *poolpb.HashReply
}

// HandleMessage takes what a peer has passed to Options.Send.
func (h *History) HandleMessage(from p2p.ID, payload []byte) error {
	var message poolpb.HashMessage
	counts, err := protolimit.CountElements(&message, payload)
	if err != nil {
		return err
	}
	if counts.Strings > maxReplyRecords {
		return fmt.Errorf("hash reply has %d records, limit is %d", counts.Strings, maxReplyRecords)
	}
	if err := message.UnmarshalVT(payload); err != nil {
		return err
	}
	if wire := message.HashRequest; wire != nil {
		heights := heightRange{wire.FirstHeight, wire.EndHeight}
		select {
		case h.hashRequests <- hashRequest{peer: from, id: wire.Id, heights: heights, offset: wire.Offset}:
		default:
			h.sendHashReply(from, &poolpb.HashReply{Id: wire.Id, IsPartial: true})
		}
	} else if sent := h.sentHashRequest.Load(); sent != nil && sent.peer == from && sent.id == message.HashReply.GetId() {
		select {
		case sent.replies <- message.HashReply:
		default:
		}
	}
	return nil
}

func (h *History) sendHashReply(peer p2p.ID, reply *poolpb.HashReply) {
	h.options.Send(peer, chain.MustMarshal(&poolpb.HashMessage{HashReply: reply}))
}

// serveHashRequests reads for at most half of the time.
func (h *History) serveHashRequests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-h.hashRequests:
			startTime, reply := time.Now(), &poolpb.HashReply{Id: request.id}
			request.heights.end = min(request.heights.end, h.height.Load()+1)
			database := h.database.Load()
			reply.IsPartial = database == nil || h.isCopyingHashes.Load()
			// The peer asks another node for what this one cannot read.
			reply.Records, _ = h.readRecords(database, request.heights)
			if len(reply.Records) > 0 {
				remainder := reply.Records[0][min(int(request.offset), len(reply.Records[0])):]
				reply.Records[0], reply.IsPartial = remainder[:min(len(remainder), maxReplyBytes)], len(remainder) > maxReplyBytes
			}
			h.sendHashReply(request.peer, reply)
			platform.Sleep(ctx, time.Since(startTime))
		}
	}
}

func (h *History) fetchMissingHashes(ctx context.Context) {
	for platform.Sleep(ctx, gapCheckInterval) {
		database := h.database.Load()
		searchedHeight, err := h.searchRetainedBlocks(chain.Hash{})
		if database == nil || err != nil {
			continue
		}
		required := heightRange{h.options.GetFirstRequiredHeight(), searchedHeight}
		gaps := database.listGaps(required)
		// Pending transactions need only the latest gap.
		for index, gap := range slices.Backward(gaps) {
			unobtainableHeight, err := h.fillGap(ctx, database, gap)
			if index == len(gaps)-1 {
				h.unobtainableHeight.Store(unobtainableHeight)
			}
			if err != nil && ctx.Err() == nil {
				h.detectDamage(err)
				h.reportRecordFailure(ctx, err)
			}
		}
		if slices.Equal(gaps, database.listGaps(required)) {
			h.isCopyingHashes.Store(false)
		}
	}
}

// listHashSources returns this node, and then its peers by descending voting power. No header proves a record, so it
// comes from a validator if possible, which could as well repeat a transaction in its own block.
func (h *History) listHashSources() []p2p.ID {
	peers, sources := slices.Clone(h.options.Host.Peers()), []p2p.ID{h.options.Host.ID()}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if validators := h.validators.Load(); validators != nil {
		slices.SortStableFunc(peers, func(a, b p2p.Peer) int {
			return cmp.Compare(validators.GetPower(b.Validator), validators.GetPower(a.Validator))
		})
	}
	for _, peer := range peers {
		sources = append(sources, peer.ID)
	}
	return sources
}

// fillGap takes from each source in turn what it has of the rest of gap. It has the results of splitGap.
func (h *History) fillGap(ctx context.Context, database *hashDatabase, gap heightRange) (int64, error) {
	for sources := h.listHashSources(); len(sources) > 0 && len(database.listGaps(gap)) > 0 && ctx.Err() == nil; {
		var records [][]byte
		if sources[0] == h.options.Host.ID() {
			records, _ = h.readRecords(database, gap)
		} else if records, _ = h.fetchRecords(ctx, sources[0], gap); len(records) == 0 {
			platform.Sleep(ctx, hashRetryDelay)
		} else {
			records, sources = h.correctRecords(ctx, sources, gap.first, records)
		}
		if len(records) == 0 {
			sources = sources[1:]
		}
		startTime := time.Now()
		if err := database.writeRecords(gap.first, records); err != nil {
			return 0, err
		}
		gap.first += int64(len(records))
		platform.Sleep(ctx, time.Since(startTime))
	}
	if len(database.listGaps(gap)) == 0 {
		return 0, nil
	}
	return h.splitGap(ctx, database, gap)
}

// splitGap handles a gap whose first block no source has. If a peer has the last one, it bisects for the start of that
// peer's records and copies the first, after which the next fillGap continues. It returns the height of the last block
// if there are peers and all answer that they lack it, or else zero.
func (h *History) splitGap(ctx context.Context, database *hashDatabase, gap heightRange) (int64, error) {
	peers, lackingCount := h.listHashSources()[1:], 0
	for _, peer := range peers {
		missingHeight, availableHeight := gap.first, gap.end-1
		firstRecords, isLacking := h.fetchRecords(ctx, peer, heightRange{availableHeight, gap.end})
		if isLacking {
			lackingCount++
		}
		if len(firstRecords) == 0 {
			continue
		}
		for availableHeight-missingHeight > 1 && ctx.Err() == nil {
			height := missingHeight + (availableHeight-missingHeight)/2
			if records, _ := h.fetchRecords(ctx, peer, heightRange{height, height + 1}); len(records) > 0 {
				availableHeight, firstRecords = height, records
			} else {
				missingHeight = height
			}
		}
		return 0, database.writeRecords(availableHeight, firstRecords)
	}
	if lackingCount < max(1, len(peers)) {
		return 0, nil
	}
	return gap.end - 1, nil
}

// fetchRecords returns the whole records of the first blocks of heights, or else whether peer has answered that it
// lacks the first.
func (h *History) fetchRecords(ctx context.Context, peer p2p.ID, heights heightRange) (_ [][]byte, isLacking bool) {
	isMalformed := func(record []byte) bool { return len(record)%prunedHashSize != 0 }
	for firstRecord := []byte(nil); len(firstRecord) < maxRecordBytes; {
		reply := h.requestHashes(ctx, peer, heights, len(firstRecord))
		records := reply.GetRecords()
		if len(records) == 0 {
			return nil, reply != nil && !reply.IsPartial
		}
		if int64(len(records)) > heights.end-heights.first ||
			slices.ContainsFunc(records, isMalformed) || reply.IsPartial && len(records[0]) != maxReplyBytes {
			break
		}
		if firstRecord = append(firstRecord, records[0]...); !reply.IsPartial {
			records[0] = firstRecord
			h.isCopyingHashes.Store(true)
			return records, false
		}
	}
	return nil, false
}

// requestHashes returns nil if peer does not reply.
func (h *History) requestHashes(
	ctx context.Context, peer p2p.ID, heights heightRange, offset int,
) *poolpb.HashReply {
	request := &hashRequest{peer: peer, id: rand.Uint64(), replies: make(chan *poolpb.HashReply, 1)}
	h.sentHashRequest.Store(request)
	defer h.sentHashRequest.Store(nil)
	if h.options.Send(peer, chain.MustMarshal(&poolpb.HashMessage{HashRequest: &poolpb.HashRequest{
		Id: request.id, FirstHeight: heights.first, EndHeight: heights.end, Offset: uint32(offset),
	}})) {
		select {
		case reply := <-request.replies:
			return reply
		case <-time.After(hashReplyTimeout):
		case <-ctx.Done():
		}
	}
	return nil
}
