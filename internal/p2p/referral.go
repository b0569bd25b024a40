package p2p

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// A joining node asks for referrals once a tick.
	listRequestsPerSecond = 2
	listRequestBurst      = 16
)

// newAddress returns the address of a node that has proved the keys of proved. Its referral proves only the first, so
// that it stays small. The others count once the receiver has had a handshake with the node.
func newAddress(record *verifiedRecord, proved *credential) overlay.Address {
	referral, validators := &p2ppb.Referral{Record: record.AddressRecord}, proved.validators
	if len(validators) > 0 && validators[0] != record.Endorser {
		referral.Credential = buildCredential(proved.proofs[:1], nil).encoded
	} else if len(validators) == 0 && len(record.Endorsement) > 0 {
		validators = []chain.Address{record.Endorser}
	}
	return overlay.Address{
		ID: record.ID, HostPort: record.Address, Sequence: record.Sequence, Validators: validators,
		Record: chain.MustMarshal(referral),
	}
}

// addPeerAddress requires the mutex.
func (m *meshTopology) addPeerAddress(conn *connection) {
	if conn.record != nil && !m.host.isGuarded {
		m.hasUnsavedRecords = m.hasUnsavedRecords || m.selector.IsNews(conn.ID, conn.record.Sequence, false)
		m.selector.AddAddress(newAddress(conn.record, conn.credential))
	}
}

func (m *meshTopology) sampleReferrals() *p2ppb.Referrals {
	sample := &p2ppb.Referrals{}
	m.withSelector(func(now time.Duration) { sample.Referrals = m.selector.SampleRecords(now) })
	return sample
}

// verifyReferrals returns the addresses that are news.
func (m *meshTopology) verifyReferrals(encoded [][]byte) ([]overlay.Address, error) {
	referrals := make([]*p2ppb.Referral, len(encoded))
	for index := range encoded {
		referrals[index] = &p2ppb.Referral{}
		if err := referrals[index].UnmarshalVT(encoded[index]); err != nil {
			return nil, fmt.Errorf("decode referral: %w", err)
		}
		if err := chain.CopyExact("node ID of referral", new(ID)[:], referrals[index].Record.GetId()); err != nil {
			return nil, err
		}
	}
	m.withSelector(func(time.Duration) {
		referrals = slices.DeleteFunc(referrals, func(referral *p2ppb.Referral) bool {
			return !m.selector.IsNews(ID(referral.Record.Id), referral.Record.Sequence, len(referral.Credential) > 0)
		})
	})
	var records []*p2ppb.AddressRecord
	var credentials []*credential
	var checks []chain.SignatureCheck
	for _, referral := range referrals {
		decoded, ownChecks, err := m.host.decodeCredential(ID(referral.Record.Id), referral.Credential)
		if err != nil {
			return nil, err
		}
		records, credentials = append(records, referral.Record), append(credentials, decoded)
		checks = append(checks, ownChecks...)
	}
	if err := verifySignatures("referral", checks); err != nil || len(records) == 0 {
		return nil, err
	}
	verified, err := m.host.verifyRecords(records)
	addresses := make([]overlay.Address, len(verified))
	for index, record := range verified {
		addresses[index] = newAddress(record, credentials[index])
	}
	return addresses, err
}

func (m *meshTopology) acceptReferrals(encoded [][]byte) error {
	if len(encoded) > overlay.MaxSampleCount {
		return fmt.Errorf("peer exchange has %d referrals, limit is %d", len(encoded), overlay.MaxSampleCount)
	}
	if m.host.isGuarded {
		return nil
	}
	addresses, err := m.verifyReferrals(encoded)
	m.withSelector(func(time.Duration) {
		for _, address := range addresses {
			if m.selector.IsNews(address.ID, address.Sequence, len(address.Validators) > 0) {
				m.selector.AddAddress(address)
				m.hasUnsavedRecords = true
			}
		}
	})
	m.host.wakeMaintenance()
	return err
}

func (m *meshTopology) loadAddresses(stored *p2ppb.AddressBookFile) error {
	for _, record := range stored.Records {
		stored.Referrals = append(stored.Referrals, chain.MustMarshal(&p2ppb.Referral{Record: record}))
	}
	addresses, err := m.verifyReferrals(stored.Referrals)
	for _, address := range addresses {
		address.Sequence = 0 // It is a wall clock, so a wrong one must not outlast a restart.
		m.selector.AddAddress(address)
	}
	return err
}

// takeUnsavedAddresses returns nil if the stored addresses are recent enough.
func (m *meshTopology) takeUnsavedAddresses() (stored *p2ppb.AddressBookFile) {
	m.withSelector(func(time.Duration) {
		if m.hasUnsavedRecords {
			m.hasUnsavedRecords = false
			stored = &p2ppb.AddressBookFile{Referrals: m.selector.SampleStoredRecords(maxStoredAddresses)}
		}
	})
	return stored
}
