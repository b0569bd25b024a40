package p2p

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// maxExchangeRecords covers the relays and their replacements. No node needs to know the rest.
	maxExchangeRecords = 128
	// exchangePeriodTicks spaces requests once the relay set is full and responses bring no news.
	exchangePeriodTicks = 10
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
	if h.isGuarded {
		return
	}
	var records []*p2ppb.AddressRecord
	digest := fnv.New64a()
	for _, record := range h.rankRecords(maxExchangeRecords, h.record, func(*connection) bool { return true }) {
		records = append(records, record.AddressRecord)
		_, _ = digest.Write(record.Signature) // A hash does not fail.
	}
	if digest.Sum64() != request.KnownDigest {
		conn.sendControl(&p2ppb.Control{ExchangeResponse: &p2ppb.ExchangeResponse{Digest: digest.Sum64(), Records: records}})
	}
}

func (h *Host) acceptExchange(conn *connection, response *p2ppb.ExchangeResponse) error {
	if len(response.Records) > maxExchangeRecords {
		return fmt.Errorf("peer exchange has %d records, limit is %d", len(response.Records), maxExchangeRecords)
	}
	if !conn.exchangeRequested.Swap(false) {
		return nil
	}
	verified, err := verifyRecords(h.hello.ChainId, slices.DeleteFunc(response.Records, func(record *p2ppb.AddressRecord) bool {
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
