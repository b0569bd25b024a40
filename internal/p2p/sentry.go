package p2p

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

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
	return h.verifyEndorsement(ID(node), appointment.Endorsement)
}
