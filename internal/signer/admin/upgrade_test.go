package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/control"
)

func TestVersion2ResponseGrantsNoLock(t *testing.T) {
	_, handleResponse := convertToVersion2(control.Request{Lock: true}, func(control.Response) error { return nil })
	require.ErrorContains(t, handleResponse(control.Response{}), "grants no lock")
}

func TestPeerThatVersion2ReplicaHearsMustHaveChange(t *testing.T) {
	all := replies{{status: &control.ReplicaStatus{}}, {err: errors.New("no route")}, {status: &control.ReplicaStatus{}}}
	all[witnessIndex].status.PeersAlive[1] = true
	_, handleResponse := convertToVersion2(control.Request{Status: true}, func(control.Response) error {
		return all.checkDelivery()
	})
	require.ErrorIs(t, handleResponse(control.Response{Status: all[witnessIndex].status}), errPartialDelivery)
}
