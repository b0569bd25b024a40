package node

import (
	"encoding/json"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
)

// genesisSummary is all that a restart needs of the genesis file, whose app_state can take many
// megabytes. It is a cache, valid while the file keeps its size and modification time.
type genesisSummary struct {
	FileSize         int64      `json:"file_size"`
	ModificationTime int64      `json:"modification_time_ns"`
	Hash             chain.Hash `json:"hash"`
	// Genesis has no AppState.
	Genesis  chain.Genesis `json:"genesis"`
	Checksum uint32        `json:"checksum"`
}

func (s genesisSummary) computeChecksum() uint32 {
	s.Checksum = 0
	encoded, _ := json.Marshal(&s) // Only a damaged value fails, and then has another checksum.
	return crc32.ChecksumIEEE(encoded)
}

// loadGenesisSummary returns the summary of home's genesis file, and a function that returns all of it.
// Together they parse the file at most once.
func loadGenesisSummary(home string) (*genesisSummary, func() (*chain.Genesis, error), error) {
	info, err := os.Stat(GenesisPath(home))
	if err != nil {
		return nil, nil, err
	}
	path, cached := filepath.Join(home, "data", "genesis-summary.json"), &genesisSummary{}
	if configfile.ReadJSON(path, cached) == nil && cached.FileSize == info.Size() &&
		cached.ModificationTime == info.ModTime().UnixNano() && cached.Checksum == cached.computeChecksum() {
		return cached, func() (*chain.Genesis, error) { return ReadGenesis(GenesisPath(home)) }, nil
	}
	genesis, err := ReadGenesis(GenesisPath(home))
	if err != nil {
		return nil, nil, err
	}
	state, err := genesis.NewState()
	if err != nil {
		return nil, nil, err
	}
	summary := &genesisSummary{
		FileSize:         info.Size(),
		ModificationTime: info.ModTime().UnixNano(),
		Hash:             state.GenesisHash,
		Genesis:          *genesis,
	}
	summary.Genesis.AppState = nil
	summary.Checksum = summary.computeChecksum()
	return summary, func() (*chain.Genesis, error) { return genesis, nil }, configfile.WriteJSON(path, summary, 0o644)
}
