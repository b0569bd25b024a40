package lane

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/haltsafe/haltsafe/internal/chain/wire"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// maxBackupRecordCount bounds the records of a message.
const maxBackupRecordCount = 1024

// backupKind is the type of a message on mesh.ProtocolPool.
type backupKind byte

const (
	// kindStore asks the receiver to write the records, and kindRelay to send them on to another site as kindStore.
	kindStore backupKind = iota
	kindRelay
	// kindReply answers kindStore. A relay passes it on as kindRelayedReply.
	kindReply
	kindRelayedReply
)

// backupHeader starts each message, in big-endian order. In a request, records follow: a key, a height and a length as
// uvarints, and the transaction. A reply repeats the header of its request, except for Kind, LastKey and IsRefused.
type backupHeader struct {
	Kind   backupKind
	Origin mesh.NodeID
	// Stripe is below maxStripeCount. The remaining fields apply to its records.
	Stripe byte
	// Incarnation is random for each start of the origin. Attempt counts its selections of a holder.
	Incarnation, Attempt uint64
	// No record below FirstKey is pending.
	FirstKey stream.Key
	// LastKey is, in a request, the last record of earlier requests, or zero if none of them is pending. In a reply, the
	// holder's disk has every pending record up to it.
	LastKey   stream.Key
	IsRefused bool
	// IsUnstaked is set by a relay for an origin without power.
	IsUnstaked bool
}

func appendBackupRecord(encoded []byte, record stream.Record) []byte {
	for _, number := range [...]uint64{uint64(record.Key), uint64(record.Height), uint64(len(record.Transaction))} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return append(encoded, record.Transaction...)
}

// decodeBackupRecords returns transactions that share the memory of encoded.
func decodeBackupRecords(encoded []byte) (records []stream.Record, err error) {
	input := wire.NewReader(encoded)
	for input.HasRemainder() {
		if len(records) == maxBackupRecordCount {
			return nil, fmt.Errorf("backup has over %d records", maxBackupRecordCount)
		}
		key, height := input.ReadUvarint("key", math.MaxInt64), input.ReadUvarint("height", math.MaxInt64-1)
		transaction := input.ReadBytes("transaction", input.ReadInt("length", stream.MaxTransactionBytes))
		records = append(records, stream.Record{Key: stream.Key(key), Height: int64(height), Transaction: transaction})
	}
	return records, input.GetError()
}
