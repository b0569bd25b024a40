package p2p

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// signEndorsedRecord applies edit to the endorsement before the node signs the record.
func signEndorsedRecord(validatorName string, edit func(*chain.Endorsement)) *p2ppb.AddressRecord {
	key, credential := GenerateKey(), GenerateKey()
	validator, validatorKey := chaintest.NewKey(validatorName)
	endorsement := &chain.Endorsement{Validator: validator, Credential: chain.PublicKey(credential.ID())}
	endorsement.CredentialSignature = chain.Signature(ed25519.Sign([]byte(validatorKey),
		chain.GetCredentialSignBytes(chaintest.ChainID, endorsement.Credential)))
	endorsement.NodeSignature = chain.Signature(ed25519.Sign(credential.private,
		chain.GetNodeSignBytes(chaintest.ChainID, chain.PublicKey(key.ID()))))
	edit(endorsement)
	return signRecord(chaintest.ChainID, key, "127.0.0.1:1", 1, endorsement)
}

func TestRefuseRecordsWithOneForgedSignature(t *testing.T) {
	keepEndorsement := func(*chain.Endorsement) {}
	var records []*p2ppb.AddressRecord
	for index := range 5 {
		records = append(records, signEndorsedRecord(fmt.Sprint(index), keepEndorsement))
	}
	host := newTestHost(t)
	verified, err := host.verifyRecords(records)
	require.NoError(t, err)
	for index, record := range records {
		validator, _ := chaintest.NewKey(fmt.Sprint(index))
		require.Equal(t, ID(record.Id), verified[index].ID)
		require.Equal(t, validator.Address(), verified[index].Endorser)
	}
	otherEndorsement, err := chain.DecodeEndorsement(records[0].Endorsement)
	require.NoError(t, err)
	altered := signEndorsedRecord("altered", keepEndorsement)
	altered.Sequence++
	for name, forged := range map[string]*p2ppb.AddressRecord{
		"altered record":          altered,
		"record of another chain": signRecord("other-chain", GenerateKey(), "127.0.0.1:1", 1, nil),
		"endorses another node": signEndorsedRecord("0", func(endorsement *chain.Endorsement) {
			*endorsement = *otherEndorsement
		}),
		"names another validator": signEndorsedRecord("1", func(endorsement *chain.Endorsement) {
			endorsement.Validator = otherEndorsement.Validator
		}),
	} {
		_, err := host.verifyRecords(slices.Insert(slices.Clone(records), 2, forged))
		require.ErrorContains(t, err, "invalid signature", name)
		_, err = host.verifyRecord(forged)
		require.ErrorContains(t, err, "invalid signature", name)
	}
}
