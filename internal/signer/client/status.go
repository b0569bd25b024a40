package client

import (
	"errors"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Status is the node's view of the signers of one key.
type Status struct {
	// Ready means that a majority of one cluster can sign at the node's height.
	Ready    bool
	Replicas []ReplicaStatus
}

const stateRevoked = "refused, since its certificate is revoked: restore a backup from after the rotation, or run " +
	"`haltsafe signer replace`"

// ReplicaStatus is the node's view of one replica.
type ReplicaStatus struct {
	Cluster, Name, Address string
	Connected              bool
	RoundTrip              time.Duration
	// State is "ready", "unreachable", stateRevoked, "connecting" or "fenced: " and the missing proof.
	State string
	// Error says why the last connection failed. It may contain addresses.
	Error string
}

// GetStatus returns the state of every link of key.
func (m *Multiplexer) GetStatus(key chain.PublicKey) Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	signer := m.getKeySigner(key)
	sessionStatus := signer.session.GetStatus()
	status := Status{Ready: sessionStatus.Ready}
	for _, link := range signer.links {
		replica := ReplicaStatus{
			Cluster: link.current.credential.Cluster, Name: link.name, Address: link.current.replica.Address,
			State: "unreachable",
		}
		if link.lastError != nil {
			replica.Error = link.lastError.Error()
		}
		if _, isRevoked := errors.AsType[revokedReplicaError](link.lastError); isRevoked {
			replica.State = stateRevoked
		}
		if link.connection != nil {
			replica.Connected = true
			replica.RoundTrip = link.connection.RoundTrip()
			switch key := sessionStatus.Endpoints[link.endpoint]; {
			case key == nil:
				replica.State = "connecting"
			case key.Fence != nil:
				replica.State = "fenced: " + key.Fence.Missing
			default:
				replica.State = "ready"
			}
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}
