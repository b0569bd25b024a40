package p2p

import (
	"crypto/ed25519"
	"encoding/binary"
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
)

func getRecordSignBytes(chainID string, record *p2ppb.AddressRecord) []byte {
	signBytes := binary.BigEndian.AppendUint64(chain.NewSigningDomain("address/1", chainID), uint64(record.Sequence))
	return append(signBytes, record.Address...)
}

func signRecord(chainID string, key Key, address string, sequence int64) *p2ppb.AddressRecord {
	id := key.ID()
	record := &p2ppb.AddressRecord{Id: id[:], Address: address, Sequence: sequence}
	record.Signature = ed25519.Sign(key.private, getRecordSignBytes(chainID, record))
	return record
}

func verifyRecord(chainID string, record *p2ppb.AddressRecord) error {
	if len(record.Id) != len(ID{}) || !ed25519.Verify(record.Id, getRecordSignBytes(chainID, record), record.Signature) {
		return fmt.Errorf("address record of node %.32x has an invalid signature", record.Id)
	}
	return validateHostPort(record.Address)
}

// requestExchange asks one random peer for addresses.
func (host *Host) requestExchange(connections []*connection) {
	if len(connections) > 0 {
		conn := connections[rand.IntN(len(connections))]
		conn.exchangeRequested.Store(true)
		conn.sendControl(&p2ppb.Control{ExchangeRequest: &p2ppb.ExchangeRequest{KnownDigest: host.exchangeDigest.Load()}})
	}
}

// answerExchange lists the lowest IDs among this node and its peers. Only connected nodes are
// listed, so the address of a dead node stops spreading at once.
func (host *Host) answerExchange(conn *connection, request *p2ppb.ExchangeRequest) {
	var records []*p2ppb.AddressRecord
	for _, peer := range host.listConnections() {
		if peer.record != nil && len(records) < maxExchangeRecords {
			records = append(records, peer.record)
		}
	}
	if own := host.hello.Record; own != nil {
		index, _ := slices.BinarySearchFunc(records, host.id, func(record *p2ppb.AddressRecord, id ID) int { return ID(record.Id).Compare(id) })
		records = slices.Insert(records, index, own)
	}
	records = records[:min(len(records), maxExchangeRecords)]
	digest := fnv.New64a()
	for _, record := range records {
		_, _ = digest.Write(record.Signature) // A hash does not fail.
	}
	if digest.Sum64() != request.KnownDigest {
		conn.sendControl(&p2ppb.Control{ExchangeResponse: &p2ppb.ExchangeResponse{Digest: digest.Sum64(), Records: records}})
	}
}

func (host *Host) acceptExchange(conn *connection, response *p2ppb.ExchangeResponse) error {
	if len(response.Records) > maxExchangeRecords {
		return fmt.Errorf("peer exchange has %d records, limit is %d", len(response.Records), maxExchangeRecords)
	}
	if !conn.exchangeRequested.Swap(false) {
		return nil
	}
	for _, record := range response.Records {
		if len(record.Id) == len(ID{}) && !host.book.isNews(record) {
			continue
		}
		if err := verifyRecord(host.hello.ChainId, record); err != nil {
			return err
		}
		host.book.addRecord(record)
		host.hasExchangeNews.Store(true)
	}
	host.exchangeDigest.Store(response.Digest)
	host.wakeMaintenance()
	return nil
}
