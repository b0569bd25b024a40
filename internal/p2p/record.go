package p2p

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// verifiedRecord is an address record with the identity that its signatures prove.
type verifiedRecord struct {
	*p2ppb.AddressRecord
	Candidate
}

func getRecordSignBytes(chainID string, record *p2ppb.AddressRecord) []byte {
	signBytes := binary.BigEndian.AppendUint64(chain.NewSigningDomain("address/1", chainID), uint64(record.Sequence))
	signBytes = append(binary.AppendUvarint(signBytes, uint64(len(record.Endorsement))), record.Endorsement...)
	return append(signBytes, record.Address...)
}

func signRecord(chainID string, key Key, address string, sequence int64, endorsement *chain.Endorsement) *p2ppb.AddressRecord {
	id := key.ID()
	record := &p2ppb.AddressRecord{Id: id[:], Address: address, Sequence: sequence, Endorsement: endorsement.Encode()}
	record.Signature = ed25519.Sign(key.private, getRecordSignBytes(chainID, record))
	return record
}

func verifyRecord(chainID string, record *p2ppb.AddressRecord) (*verifiedRecord, error) {
	if len(record.Id) != len(ID{}) || !ed25519.Verify(record.Id, getRecordSignBytes(chainID, record), record.Signature) {
		return nil, fmt.Errorf("address record of node %.32x has an invalid signature", record.Id)
	}
	verified := &verifiedRecord{record, Candidate{ID: ID(record.Id)}}
	if len(record.Endorsement) > 0 {
		endorsement, err := chain.DecodeEndorsement(record.Endorsement)
		if err == nil {
			err = endorsement.Verify(chainID, chain.PublicKey(record.Id))
		}
		if err != nil {
			return nil, err
		}
		verified.Endorser = endorsement.Validator.Address()
	}
	return verified, validateHostPort(record.Address)
}
