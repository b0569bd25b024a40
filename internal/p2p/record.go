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
	ID ID
	// Endorser is the validator that has endorsed the node, or zero.
	Endorser chain.Address
}

func getRecordSignBytes(chainID string, record *p2ppb.AddressRecord) []byte {
	signBytes := binary.BigEndian.AppendUint64(chain.NewSigningDomain("address/1", chainID), uint64(record.Sequence))
	signBytes = append(binary.AppendUvarint(signBytes, uint64(len(record.Endorsement))), record.Endorsement...)
	return append(signBytes, record.Address...)
}

func signRecord(
	chainID string, key Key, address string, sequence int64, endorsement *chain.Endorsement,
) *p2ppb.AddressRecord {
	id := key.ID()
	record := &p2ppb.AddressRecord{Id: id[:], Address: address, Sequence: sequence, Endorsement: endorsement.Encode()}
	record.Signature = ed25519.Sign(key.private, getRecordSignBytes(chainID, record))
	return record
}

// decodeRecord verifies nothing. The endorsement is nil if the record has none.
func decodeRecord(record *p2ppb.AddressRecord) (*verifiedRecord, *chain.Endorsement, error) {
	// The record is passed on, and unknown fields could push a list of records over the limit of a message.
	decoded := &verifiedRecord{AddressRecord: &p2ppb.AddressRecord{
		Id: record.Id, Address: record.Address, Sequence: record.Sequence, Signature: record.Signature,
		Endorsement: record.Endorsement,
	}}
	err := errors.Join(chain.CopyExact("node ID", decoded.ID[:], record.Id), validateHostPort(record.Address),
		chain.CopyExact("signature", new(chain.Signature)[:], record.Signature))
	if err != nil {
		return nil, nil, fmt.Errorf("address record of node %.32x: %w", record.Id, err)
	}
	if len(record.Endorsement) == 0 {
		return decoded, nil, nil
	}
	endorsement, err := chain.DecodeEndorsement(record.Endorsement)
	if err != nil {
		return nil, nil, err
	}
	decoded.Endorser = endorsement.Validator.Address()
	return decoded, endorsement, nil
}

func (h *Host) verifyRecord(record *p2ppb.AddressRecord) (*verifiedRecord, error) {
	verified, err := h.verifyRecords([]*p2ppb.AddressRecord{record})
	if err != nil {
		return nil, err
	}
	return verified[0], nil
}

// verifyRecords checks the signatures of all records in one batch, and each endorsement only once.
func (h *Host) verifyRecords(records []*p2ppb.AddressRecord) ([]*verifiedRecord, error) {
	verified, chainID := make([]*verifiedRecord, len(records)), h.hello.ChainId
	var checks []chain.SignatureCheck
	for index, record := range records {
		decoded, endorsement, err := decodeRecord(record)
		if err != nil {
			return nil, err
		}
		verified[index] = decoded
		key := chain.PublicKey(decoded.ID)
		checks = append(checks, chain.SignatureCheck{
			Key: key, SignBytes: getRecordSignBytes(chainID, record), Signature: chain.Signature(record.Signature),
		})
		if endorsement != nil && !h.verifiedEndorsements.Contains(formatEndorsementKey(decoded.ID, record.Endorsement)) {
			checks = append(checks, endorsement.ListChecks(chainID, key)...)
		}
	}
	if areAllValid, verdicts := chain.VerifyBatch(checks); !areAllValid {
		return nil, fmt.Errorf("address record or endorsement has an invalid signature of key %x",
			checks[slices.Index(verdicts, false)].Key[:])
	}
	for _, record := range verified {
		h.cacheEndorsement(record)
	}
	return verified, nil
}
