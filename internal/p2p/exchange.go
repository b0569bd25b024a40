package p2p

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// maxExchangeRecords covers the relays and their replacements. No node needs to know the rest.
	maxExchangeRecords = 128
	// exchangePeriodTicks spaces requests once the relay set is full and responses bring no news.
	exchangePeriodTicks = 10
	// maxExchangeWaitTicks bounds the wait for dials in progress.
	maxExchangeWaitTicks = 60
	// A joining node asks once a tick, and again after each answer with news.
	listRequestsPerSecond = 2
	listRequestBurst      = 16
)

// requestExchange asks one random peer for addresses.
func (h *Host) requestExchange(connections []*connection) {
	if len(connections) > 0 && !h.isGuarded {
		conn := connections[rand.IntN(len(connections))]
		conn.exchangeRequested.Store(true)
		conn.sendControl(&p2ppb.Control{ExchangeRequest: &p2ppb.ExchangeRequest{KnownDigest: h.exchangeDigest.Load()}})
	}
}

// answerExchange lists the best ranked among this node and its peers. Only connected nodes are
// listed, so the address of a dead node stops spreading at once.
func (h *Host) answerExchange(conn *connection, request *p2ppb.ExchangeRequest) {
	if h.isGuarded || !conn.listLimiter.Allow() {
		return
	}
	answer := h.exchangeAnswer.Load()
	// Every node asks a relay, which has too many peers to rank them for each.
	if answer == nil || len(h.listConnections()) <= MinRelayCount {
		answer = h.buildExchangeAnswer()
		h.exchangeAnswer.Store(answer)
	}
	if answer.digest != request.KnownDigest {
		conn.send(h.channels[controlChannel], answer.encoded)
	}
}

// exchangeAnswer is an encoded Control with an ExchangeResponse.
type exchangeAnswer struct {
	digest  uint64
	encoded []byte
}

func (h *Host) buildExchangeAnswer() *exchangeAnswer {
	var records []*p2ppb.AddressRecord
	digest := fnv.New64a()
	connected := h.listRecords(h.record, func(*connection) bool { return true })
	for _, record := range rankRecords(connected, h.validators.Load(), maxExchangeRecords) {
		records = append(records, record.AddressRecord)
		_, _ = digest.Write(record.Signature) // A hash does not fail.
	}
	response := &p2ppb.ExchangeResponse{Digest: digest.Sum64(), Records: records}
	return &exchangeAnswer{response.Digest, chain.MustMarshal(&p2ppb.Control{ExchangeResponse: response})}
}

func (h *Host) acceptExchange(conn *connection, response *p2ppb.ExchangeResponse) error {
	if len(response.Records) > maxExchangeRecords {
		return fmt.Errorf("peer exchange has %d records, limit is %d", len(response.Records), maxExchangeRecords)
	}
	if !conn.exchangeRequested.Swap(false) {
		return nil
	}
	verified, err := h.verifyRecords(slices.DeleteFunc(response.Records, func(record *p2ppb.AddressRecord) bool {
		return len(record.Id) == len(ID{}) && !h.book.isNews(record)
	}))
	if err != nil {
		return err
	}
	for _, record := range verified {
		h.book.addRecord(record)
		h.hasExchangeNews.Store(true)
	}
	h.exchangeDigest.Store(response.Digest)
	h.wakeMaintenance()
	return nil
}
