package replication

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// logState is what a snapshot holds.
type logState struct {
	owner *safety.Process
	// records has every key that the log knows.
	records map[protocol.KeyID]*keyState
	chains  map[string]*chainState
}

func newLogState(owner *safety.Process) logState {
	return logState{owner: owner, records: map[protocol.KeyID]*keyState{}, chains: map[string]*chainState{}}
}

// EncodeNewKeys returns the log record that marks keys as intact. It is only for keys that have just
// been generated, while no replica runs.
func EncodeNewKeys(keys []protocol.Key) []byte {
	wire := &signerpb.LogBatch{Version: protocol.LogVersion}
	for _, key := range keys {
		wire.Keys = append(wire.Keys, &signerpb.LogKey{Key: uint64(key.ID()), Initialized: true})
	}
	return chain.MustMarshal(wire)
}

func sortKeys[Key cmp.Ordered, Value any](values map[Key]Value) []Key {
	return slices.Sorted(maps.Keys(values))
}

// marshalBatch completes the record of the write in flight.
func (r *Replica) marshalBatch(wire *signerpb.LogBatch) []byte {
	wire.Version, wire.StartCount = protocol.LogVersion, r.process.Member.Incarnation.Counter
	return chain.MustMarshal(wire)
}

func encodeBatch(batch *batch) *signerpb.LogBatch {
	wire := &signerpb.LogBatch{}
	// The keys of a burst vote alike, so neighbors share one wire message.
	votes, issued := make([]signerpb.LogVote, len(batch.votes)), make([]signerpb.LogIssued, len(batch.issued))
	wire.Votes, wire.Issued = make([]*signerpb.LogVote, len(votes)), make([]*signerpb.LogIssued, len(issued))
	for index, vote := range batch.votes {
		if index > 0 && vote.entry.SignPayload == batch.votes[index-1].entry.SignPayload {
			votes[index].Message = votes[index-1].Message
		} else {
			votes[index].Message = vote.entry.ToProto()
		}
		votes[index].Ballot = uint64(vote.entry.GetBallot())
		votes[index].Key, wire.Votes[index] = uint64(vote.key.id), &votes[index]
	}
	for index, vote := range batch.issued {
		issued[index].Key, issued[index].Position = uint64(vote.key.id), vote.entry.Position.ToProto()
		wire.Issued[index] = &issued[index]
	}
	var chainData protocol.ChainDataTable
	for _, key := range batch.keys {
		wire.Keys = append(wire.Keys, encodeKey(key, &chainData))
	}
	wire.Shared = chainData.Values
	for _, certificate := range batch.certificates {
		wire.Certificates = append(wire.Certificates, certificate.ToProto())
	}
	for _, state := range batch.trustRoots {
		wire.TrustRoots = append(
			wire.TrustRoots,
			&signerpb.LogTrustRoot{ChainId: state.id, Root: protocol.EncodeJSON(state.root)},
		)
	}
	for _, update := range batch.attesterUpdates {
		wire.Memories = append(
			wire.Memories,
			&signerpb.LogMemory{ChainId: update.chainID, Memory: protocol.EncodeJSON(update.record)},
		)
	}
	return wire
}

func encodeKey(key *keyState, chainData *protocol.ChainDataTable) *signerpb.LogKey {
	wire := key.ToProto()
	wire.ChainData = chainData.AddChainData(key.GetMigration())
	wire.StopHeight = key.leaseStop.Height
	wire.StopClearedHeight = key.leaseStop.ClearedHeight
	wire.RecoveryHeight = key.recoveryHeight
	return wire
}

func (r *Replica) replayLog(records [][]byte) error {
	for index, record := range records {
		wire, err := protocol.DecodeLogBatch(record)
		if err == nil {
			err = errors.Join(r.replayKeys(wire), r.replayChains(wire))
		}
		if err != nil {
			return fmt.Errorf("log record %d: %w", index, err)
		}
		incarnation := &r.process.Member.Incarnation
		incarnation.Counter = max(incarnation.Counter, wire.StartCount)
	}
	return nil
}

func (s *logState) replayKeys(wire *signerpb.LogBatch) error {
	for _, vote := range wire.GetVotes() {
		if err := s.getRecord(protocol.KeyID(vote.GetKey())).ReplayVote(vote); err != nil {
			return err
		}
	}
	for _, issued := range wire.GetIssued() {
		position, err := chain.PositionFromProto(issued.GetPosition())
		if err != nil {
			return err
		}
		s.getRecord(protocol.KeyID(issued.GetKey())).ReplayIssued(position)
	}
	chainData := &protocol.ChainDataTable{Values: wire.GetShared()}
	for _, state := range wire.GetKeys() {
		key := s.getRecord(protocol.KeyID(state.GetKey()))
		if err := errors.Join(key.ReplayState(state), key.ReplayChainData(chainData, state.ChainData)); err != nil {
			return err
		}
		key.leaseStop = lease.Stop{Height: state.GetStopHeight(), ClearedHeight: state.GetStopClearedHeight()}
		key.recoveryHeight = state.GetRecoveryHeight()
		key.durableRetirement = key.GetMigration().Retirement
	}
	return nil
}

func (s *logState) replayChains(wire *signerpb.LogBatch) error {
	for _, entry := range wire.GetCertificates() {
		certificate, err := protocol.CertificateFromProto(entry)
		if err != nil {
			return err
		}
		s.getChain(certificate.ChainID).certificates[certificate.Kind] = certificate.Certificate
	}
	for _, entry := range wire.GetMemories() {
		var change protocol.AttesterRecord
		if err := json.Unmarshal(entry.GetMemory(), &change); err != nil {
			return err
		}
		state := s.getChain(entry.GetChainId())
		state.StoreChallenge(change)
		state.TakeUnsaved()
	}
	for _, entry := range wire.GetTrustRoots() {
		var root proof.TrustRoot
		if err := json.Unmarshal(entry.GetRoot(), &root); err != nil {
			return err
		}
		s.getChain(entry.GetChainId()).root = root
	}
	return nil
}
