package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// The chain data of a Retirement is its AttesterState and its Certificates. These belong to the chain, so all keys of
// a migration repeat them, and each key adds a pending claim to them.

// WithoutChainData returns a copy whose retirements have none. Their signatures are then invalid.
func (m Migration) WithoutChainData() Migration {
	if m.Retirement != nil {
		m.Retirement = new(*m.Retirement)
	}
	if m.Handover != nil {
		m.Handover = new(*m.Handover)
		m.Handover.Retirements = slices.Clone(m.Handover.Retirements)
		if m.Handover.Supplement != nil {
			m.Handover.Supplement = new(*m.Handover.Supplement)
		}
	}
	for _, retirement := range m.listRetirements() {
		retirement.AttesterState, retirement.Certificates = AttesterRecord{}, nil
	}
	return m
}

func (m Migration) listRetirements() []*Retirement {
	retirements := []*Retirement{m.Retirement}
	if m.Handover != nil {
		retirements = append(retirements, m.Handover.Supplement)
		for index := range m.Handover.Retirements {
			retirements = append(retirements, &m.Handover.Retirements[index])
		}
	}
	return slices.DeleteFunc(retirements, func(retirement *Retirement) bool { return retirement == nil })
}

// chainDataIndexes has the index in ChainDataTable.Values of each element of one retirement's chain data.
type chainDataIndexes struct {
	Asked        []uint32 `json:"asked,omitempty"`
	Pending      []uint32 `json:"pending,omitempty"`
	Certificates []uint32 `json:"certificates,omitempty"`
}

// ChainDataTable holds each element of the chain data in one log record once. The zero value is empty.
type ChainDataTable struct {
	// Values are JSON.
	Values  [][]byte
	indexes map[any]uint32
	decoded map[uint32]any
	// lastPending is the last argument of addPending, and lastPendingIndex its result.
	lastPending      []PendingClaim
	lastPendingIndex uint32
}

// AddChainData returns an index for each retirement of migration.
func (t *ChainDataTable) AddChainData(migration Migration) (indexes []uint32) {
	for _, retirement := range migration.listRetirements() {
		var elements chainDataIndexes
		for _, asked := range retirement.AttesterState.Asked {
			elements.Asked = append(elements.Asked, t.addValue([2]any{asked.Height, string(asked.Validators)}, asked))
		}
		for _, claim := range retirement.AttesterState.Pending {
			elements.Pending = append(elements.Pending, t.addValue(claim, claim))
		}
		for _, certificate := range retirement.Certificates {
			key := [3]any{certificate.Kind, certificate.Rank, string(certificate.Encoded)}
			elements.Certificates = append(elements.Certificates, t.addValue(key, certificate))
		}
		indexes = append(indexes, t.addValue(string(EncodeJSON(elements)), elements))
	}
	return indexes
}

// addPending returns the index of a list that is not empty. The keys that answer one challenge mostly have the same.
func (t *ChainDataTable) addPending(claims []PendingClaim) uint32 {
	if !slices.Equal(claims, t.lastPending) {
		t.lastPending, t.lastPendingIndex = claims, t.addValue(string(EncodeJSON(claims)), claims)
	}
	return t.lastPendingIndex
}

// getPending reverses addPending. The caller must not change the result.
func (t *ChainDataTable) getPending(index uint32) ([]PendingClaim, error) {
	lists, err := decodeValues[[]PendingClaim](t, []uint32{index})
	if err != nil {
		return nil, err
	}
	return lists[0], nil
}

// addValue returns the index of value, which the comparable key identifies.
func (t *ChainDataTable) addValue(key, value any) uint32 {
	if t.indexes == nil {
		t.indexes = map[any]uint32{}
	}
	if _, found := t.indexes[key]; !found {
		t.indexes[key] = uint32(len(t.Values))
		t.Values = append(t.Values, EncodeJSON(value))
	}
	return t.indexes[key]
}

// RestoreChainData gives the retirements of migration, in place, those for which AddChainData returned indexes.
// Before log version 3 there are no indexes, and migration is complete.
func (t *ChainDataTable) RestoreChainData(migration Migration, indexes []uint32) error {
	retirements := migration.listRetirements()
	if len(indexes) > len(retirements) {
		return fmt.Errorf("migration has %d retirements and %d chain data indexes", len(retirements), len(indexes))
	}
	chainData, err := decodeValues[chainDataIndexes](t, indexes)
	for index, elements := range chainData {
		asked, askedErr := decodeValues[Asked](t, elements.Asked)
		pending, pendingErr := decodeValues[PendingClaim](t, elements.Pending)
		certificates, certificatesErr := decodeValues[Certificate](t, elements.Certificates)
		retirements[index].AttesterState = AttesterRecord{Asked: asked, Pending: pending}
		retirements[index].Certificates = certificates
		err = errors.Join(err, askedErr, pendingErr, certificatesErr)
	}
	return err
}

func decodeValues[Value any](table *ChainDataTable, indexes []uint32) (values []Value, err error) {
	if table.decoded == nil {
		table.decoded = map[uint32]any{}
	}
	values = slices.Grow(values, len(indexes))
	for _, index := range indexes {
		if int(index) >= len(table.Values) {
			return nil, fmt.Errorf("chain data value has index %d, expected one below %d", index, len(table.Values))
		}
		value, isDecoded := table.decoded[index].(Value)
		if !isDecoded {
			if err := json.Unmarshal(table.Values[index], &value); err != nil {
				return nil, fmt.Errorf("decode chain data value %d: %w", index, err)
			}
			table.decoded[index] = value
		}
		values = append(values, value)
	}
	return values, nil
}
