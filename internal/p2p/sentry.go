package p2p

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

// maxAppointments bounds the validators that one sentry announces.
const maxAppointments = 256

// IsGuarded reports whether this node is in sentry mode. Its sentries are then its only peers, and its relays.
func (h *Host) IsGuarded() bool { return h.isGuarded }

func (h *Host) getAppointmentSignBytes(sentry ID) []byte {
	return append(chain.NewSigningDomain("sentry/1", h.hello.ChainId), sentry[:]...)
}

// appointSentry returns nil unless this node is in sentry mode.
func (h *Host) appointSentry(sentry ID) *p2ppb.Appointment {
	if !h.isGuarded {
		return nil
	}
	signature := h.Sign(h.getAppointmentSignBytes(sentry))
	return &p2ppb.Appointment{Node: h.id[:], Endorsement: h.endorsement, Signature: signature[:]}
}

// verifyAppointment returns the validator whose node has appointed sentry, or zero for a node without one.
func (h *Host) verifyAppointment(appointment *p2ppb.Appointment, sentry ID) (chain.Address, error) {
	var node chain.PublicKey
	var signature chain.Signature
	err := errors.Join(chain.CopyExact("node ID", node[:], appointment.Node),
		chain.CopyExact("signature", signature[:], appointment.Signature))
	if err != nil || !node.Verify(h.getAppointmentSignBytes(sentry), signature) {
		return chain.Address{}, fmt.Errorf("appointment of sentry %v by node %.32x is invalid", sentry, appointment.Node)
	}
	return h.VerifyEndorsement(ID(node), appointment.Endorsement)
}

// announceAppointments tells all peers when the validators behind this sentry have changed.
func (h *Host) announceAppointments() {
	h.admissionMutex.Lock()
	defer h.admissionMutex.Unlock()
	list := &p2ppb.Appointments{}
	isListed := map[chain.Address]bool{}
	for _, conn := range h.listConnections() {
		if conn.IsGuarded && h.isValidatorNode(conn) && !isListed[conn.Validator] && len(isListed) < maxAppointments {
			isListed[conn.Validator] = true
			list.Appointments = append(list.Appointments, conn.appointment)
		}
	}
	previous, announcement := h.announcement.Load(), chain.MustMarshal(&p2ppb.Control{Appointments: list})
	if previous == nil && len(isListed) == 0 || previous != nil && bytes.Equal(*previous, announcement) {
		return
	}
	h.announcement.Store(&announcement)
	for _, conn := range h.listConnections() {
		conn.send(h.channels[controlChannel], announcement)
	}
}

func (h *Host) acceptAppointments(sentry *connection, appointments []*p2ppb.Appointment) error {
	if len(appointments) > maxAppointments {
		return fmt.Errorf("sentry lists %d appointments, limit is %d", len(appointments), maxAppointments)
	}
	var validators []chain.Address
	for _, appointment := range appointments {
		validator, err := h.verifyAppointment(appointment, sentry.ID)
		if err != nil {
			return err
		}
		if !slices.Contains(validators, validator) {
			validators = append(validators, validator)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.connections[sentry.ID] == sentry {
		h.setGuardedValidators(sentry, validators)
	}
	return nil
}
