package protocol

import "github.com/haltsafe/haltsafe/internal/chain"

// StockJoin is the part of a Join that only a stock key has.
type StockJoin struct {
	Nonce uint64 `json:"nonce,omitempty"`
	// Last is the vote that the sender has accepted at its mark.
	Last *Vote `json:"last,omitempty"`
}

// StockPeerControl is the part of a PeerControl that only stock keys have.
type StockPeerControl struct {
	StockProofs []KeyStockProof `json:"stock_proofs,omitempty"`
}

// StockStatus is the part of a KeyStatus that only a stock key has.
type StockStatus struct {
	// PeerNonces are the nonces of the fenced peers.
	PeerNonces []uint64 `json:"peer_nonces,omitempty"`
}

// StockCommand is the part of a Command that only a stock key has.
type StockCommand struct{}

// KeyStockProof is a stock proof with its key.
type KeyStockProof struct {
	Key KeyID `json:"key"`
	StockProof
}

// StockProof unfences a stock key after a cold start. It rests on what the key's node shows over RPC.
type StockProof struct {
	// Nonces are KeyStatus.Nonce and PeerNonces, read before the observation began.
	Nonces []uint64 `json:"nonces"`
	// CommitHeight is the height of a verified commit that was formed after Nonces were read. It is
	// zero if the chain is halted.
	CommitHeight int64 `json:"commit_height,omitempty"`
	// Observed is, on a halted chain, the highest position at which the node shows the key's signature.
	Observed chain.Position `json:"observed,omitzero"`
}
