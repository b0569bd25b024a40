// Package control is the interactive side of a localnet: its foreground loop, one RPC
// address for all of its nodes, and the Unix socket behind `localnet status` and `localnet fault`.
package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const maxRequestBytes = 1 << 20

// Status describes a running localnet.
type Status struct {
	ChainID       string `json:"chain_id"`
	Directory     string `json:"directory"`
	RPCURL        string `json:"rpc_url"`
	FaucetKeyFile string `json:"faucet_key_file"`
	// PassphraseFile unlocks the signers' keys. Commands read it from HALTSAFE_PASSPHRASE_FILE.
	PassphraseFile string `json:"passphrase_file"`
	Height         int64  `json:"height"`
	// Faults describes the events in force.
	Faults    []string        `json:"faults"`
	Processes []ProcessStatus `json:"processes"`
}

// ProcessStatus describes one process. Height is zero for a signer.
type ProcessStatus struct {
	*layout.Process
	State  supervisor.State `json:"state"`
	PID    int              `json:"pid,omitempty"`
	Height int64            `json:"height,omitempty"`
	Home   string           `json:"home"`
}

// fault is an event in force.
type fault struct {
	description string
	end         func() error
}

// server answers on the control socket. Every successful request returns the Status after it.
type server struct {
	// lifetime bounds the events that outlive their request.
	lifetime context.Context
	network  *localnet.Network
	rpcURL   string

	mutex  sync.Mutex
	faults []*fault
}

func (s *server) newHandler() http.Handler {
	router := http.NewServeMux()
	for pattern, apply := range map[string]func(body []byte) error{
		"GET /v1/status":    func([]byte) error { return nil },
		"POST /v1/faults":   s.startFault,
		"DELETE /v1/faults": func([]byte) error { return s.endFaults(func(*fault) bool { return true }) },
	} {
		router.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxRequestBytes))
			if err == nil {
				err = apply(body)
			}
			if err != nil {
				http.Error(response, err.Error(), http.StatusBadRequest)
				return
			}
			_ = json.NewEncoder(response).Encode(s.getStatus()) // Fails only if the client has left.
		})
	}
	return router
}

func (s *server) getStatus() Status {
	network := s.network
	status := Status{
		ChainID: network.Manifest.ChainID, Directory: string(network.Directory), RPCURL: s.rpcURL,
		Height:        network.GetHeight(),
		FaucetKeyFile: network.Directory.GetFaucetKeyPath(), PassphraseFile: network.Directory.GetPassphrasePath(),
		Faults: []string{},
	}
	for _, member := range network.ListMembers() {
		process := member.Supervised.GetStatus()
		status.Processes = append(status.Processes, ProcessStatus{
			Process: member.Process, State: process.State, PID: process.PID, Height: member.Conditions.Height.Load(),
			Home: member.Home,
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, fault := range s.faults {
		status.Faults = append(status.Faults, fault.description)
	}
	return status
}

func (s *server) startFault(body []byte) error {
	var event scenario.Event
	if err := configfile.DecodeJSON(body, &event); err != nil {
		return err
	}
	if members, err := s.network.SelectMembers(event.Who); err == nil && len(event.Who) > 0 && len(members) == 0 {
		return fmt.Errorf("%v selects no process; the operator's validators are selected by primary, standby and signer",
			event.Who)
	}
	end, err := s.network.ApplyEvent(s.lifetime, event)
	if err != nil {
		if end != nil {
			err = errors.Join(err, end())
		}
		return err
	}
	s.network.RecordEvent(history.Event{Description: event.String()})
	if end == nil {
		return nil
	}
	started := &fault{description: event.String(), end: end}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = append(s.faults, started)
	if event.For != nil {
		time.AfterFunc(event.For.Duration(), func() {
			_ = s.endFaults(func(other *fault) bool { return other == started }) // endFaults records its errors.
		})
	}
	return nil
}

func (s *server) endFaults(isSelected func(*fault) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = slices.DeleteFunc(s.faults, func(fault *fault) bool {
		if !isSelected(fault) || s.lifetime.Err() != nil {
			return false
		}
		record := history.Event{Description: "end of " + fault.description}
		if endErr := fault.end(); endErr != nil {
			record.Error, err = endErr.Error(), errors.Join(err, endErr)
		}
		s.network.RecordEvent(record)
		return true
	})
	return err
}
