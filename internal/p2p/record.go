package p2p

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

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
	verified, err := verifyRecords(chainID, []*p2ppb.AddressRecord{record})
	if err != nil {
		return nil, err
	}
	return verified[0], nil
}

// verifyRecords checks the signatures of all records in one batch.
func verifyRecords(chainID string, records []*p2ppb.AddressRecord) ([]*verifiedRecord, error) {
	verified := make([]*verifiedRecord, len(records))
	var checks []chain.SignatureCheck
	for index, record := range records {
		var key chain.PublicKey
		var signature chain.Signature
		if err := errors.Join(chain.CopyExact("node ID", key[:], record.Id), chain.CopyExact("signature", signature[:], record.Signature), validateHostPort(record.Address)); err != nil {
			return nil, fmt.Errorf("address record of node %.32x: %w", record.Id, err)
		}
		verified[index] = &verifiedRecord{record, Candidate{ID: ID(key)}}
		checks = append(checks, chain.SignatureCheck{Key: key, SignBytes: getRecordSignBytes(chainID, record), Signature: signature})
		if len(record.Endorsement) > 0 {
			endorsement, err := chain.DecodeEndorsement(record.Endorsement)
			if err != nil {
				return nil, err
			}
			verified[index].Endorser, checks = endorsement.Validator.Address(), append(checks, endorsement.ListChecks(chainID, key)...)
		}
	}
	if areAllValid, verdicts := chain.VerifyBatch(checks); !areAllValid {
		return nil, fmt.Errorf("address record or endorsement has an invalid signature of key %x", checks[slices.Index(verdicts, false)].Key[:])
	}
	return verified, nil
}
