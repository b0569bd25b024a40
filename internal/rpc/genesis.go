package rpc

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const genesisChunkSize = 16 << 20

type chunkParams struct {
	Chunk jsonrpc.Integer `json:"chunk"`
}

// genesisDocuments encodes the genesis on first use: with a million accounts it has tens of megabytes.
type genesisDocuments struct {
	read func() (*chain.Genesis, error)

	mutex         sync.Mutex
	comet, native []byte
}

func (d *genesisDocuments) loadEncoding(
	cached *[]byte,
	encode func(*chain.Genesis) ([]byte, error),
) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if *cached == nil {
		genesis, err := d.read()
		if err == nil {
			*cached, err = encode(genesis)
		}
		if err != nil {
			return nil, fmt.Errorf("load genesis: %w", err)
		}
	}
	return *cached, nil
}

func encodeCometGenesis(genesis *chain.Genesis) ([]byte, error) {
	document := cmttypes.GenesisDoc{
		GenesisTime:     genesis.Time,
		ChainID:         genesis.ChainID,
		InitialHeight:   genesis.GetInitialHeight(),
		ConsensusParams: cmp.Or(genesis.ConsensusParams, genesis.Params.ToComet()),
		AppState:        genesis.AppState,
	}
	for _, validator := range genesis.Validators {
		key := cmted25519.PubKey(validator.PublicKey[:])
		document.Validators = append(
			document.Validators,
			cmttypes.GenesisValidator{
				Address: key.Address(),
				PubKey:  key,
				Power:   validator.Power,
				Name:    validator.Name,
			},
		)
	}
	hash, err := genesis.Hash()
	if err != nil {
		return nil, err
	}
	encoded, err := cmtjson.Marshal(document)
	if err != nil {
		return nil, err
	}
	// This format can omit fields, so cometgenesis.Decode compares the hash.
	return fmt.Appendf(encoded[:len(encoded)-1], `,"haltsafe_genesis_hash":"%v"}`, hash), nil
}

func (d *genesisDocuments) getDocument(*jsonrpc.Call, noParams) (json.RawMessage, error) {
	encoded, err := d.loadEncoding(&d.comet, encodeCometGenesis)
	if err != nil {
		return nil, err
	}
	if len(encoded) > genesisChunkSize {
		return nil, errors.New("genesis response is large, please use the genesis_chunked API instead")
	}
	return encodeObject(member{"genesis", json.RawMessage(encoded)})
}

func (d *genesisDocuments) getChunk(
	_ *jsonrpc.Call,
	params chunkParams,
) (*coretypes.ResultGenesisChunk, error) {
	encoded, err := d.loadEncoding(&d.comet, encodeCometGenesis)
	if err != nil {
		return nil, err
	}
	chunkCount := (len(encoded) + genesisChunkSize - 1) / genesisChunkSize
	if params.Chunk < 0 || params.Chunk >= jsonrpc.Integer(chunkCount) {
		return nil, fmt.Errorf("there are %d chunks, %d is invalid", chunkCount, params.Chunk)
	}
	start := int(params.Chunk) * genesisChunkSize
	data := base64.StdEncoding.EncodeToString(encoded[start:min(start+genesisChunkSize, len(encoded))])
	return &coretypes.ResultGenesisChunk{ChunkNumber: int(params.Chunk), TotalChunks: chunkCount, Data: data}, nil
}

// handleDownload serves the genesis in Haltsafe's own format, from which a new node starts.
func (d *genesisDocuments) handleDownload(writer http.ResponseWriter, request *http.Request) {
	defer connlimit.MarkBusy(request.Context())()
	encoded, err := d.loadEncoding(&d.native, func(genesis *chain.Genesis) ([]byte, error) {
		return json.Marshal(genesis)
	})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	jsonrpc.WriteJSON(writer, http.StatusOK, encoded)
}
