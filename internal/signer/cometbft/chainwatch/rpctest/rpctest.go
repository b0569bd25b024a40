// Package rpctest serves a chain of properly signed blocks as a CometBFT node's RPC does, for tests.
package rpctest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// proposeStep is the number of that step in CometBFT.
const proposeStep = 3

// Validator is a member of the chain's set.
type Validator struct {
	PublicKey crypto.PubKey
	// PrivateKey, if set, signs every block.
	PrivateKey crypto.PrivKey
	Power      int64
	// HasUnknownType presents the key as one of a type that CometBFT v0.38 lacks.
	HasUnknownType bool
}

// NewSigner returns a validator that signs every block.
func NewSigner(power int64) Validator {
	key := ed25519.GenPrivKey()
	return Validator{PublicKey: key.PubKey(), PrivateKey: key, Power: power}
}

// NewValidator returns a validator that is absent from a commit unless AddBlock gets its timestamp.
func NewValidator(key chain.PublicKey, power int64) Validator {
	return Validator{PublicKey: ed25519.PubKey(key[:]), Power: power}
}

type block struct {
	cmttypes.SignedHeader
	validators []Validator
}

// Chain is safe for concurrent use.
type Chain struct {
	t             testing.TB
	id            string
	initialHeight int64

	mutex sync.Mutex
	// validators are those of the next block, and laterValidators those of the block after it.
	validators, laterValidators []Validator
	blocks                      []block
	retainHeight                int64
	step                        int
	prevotes, precommits        []string
}

// NewChain returns a chain without blocks.
func NewChain(t testing.TB, id string, initialHeight int64, validators ...Validator) *Chain {
	return &Chain{t: t, id: id, initialHeight: initialHeight, validators: validators, laterValidators: validators}
}

// SetValidators takes effect after the next block.
func (c *Chain) SetValidators(validators ...Validator) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.laterValidators = validators
}

// SetPrevotes puts round 0 of the next height into its prevote step, with the prevotes of keys.
func (c *Chain) SetPrevotes(keys ...chain.PublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.step = proposeStep + 1
	c.prevotes = []string{"nil-Vote"}
	for _, key := range keys {
		address := key.Address()
		vote := cmttypes.Vote{Type: 1, Height: c.getNextHeight(), ValidatorAddress: address[:]}
		c.prevotes = append(c.prevotes, vote.String())
	}
}

// AddPrecommit adds one of key to the votes of the next height.
func (c *Chain) AddPrecommit(key chain.PublicKey, round int32, block chain.BlockID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address := key.Address()
	vote := cmttypes.Vote{
		Type: 2, Height: c.getNextHeight(), Round: round, BlockID: block.ToComet(), ValidatorAddress: address[:],
	}
	c.precommits = append(c.precommits, vote.String())
}

// SetPolka replaces the prevotes of the next height with one for block by each validator that signs every block.
func (c *Chain) SetPolka(round int32, block chain.BlockID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.prevotes = nil
	for _, member := range c.validators {
		vote := cmttypes.Vote{
			Type: 1, Height: c.getNextHeight(), Round: round, BlockID: block.ToComet(),
			ValidatorAddress: member.PublicKey.Address(),
		}
		if member.PrivateKey != nil {
			c.prevotes = append(c.prevotes, vote.String())
		}
	}
}

// PruneBelow deletes the blocks below height, as soon as the chain has reached it.
func (c *Chain) PruneBelow(height int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retainHeight = height
}

func (c *Chain) getNextHeight() int64 { return c.initialHeight + int64(len(c.blocks)) }

func hashValidators(validators []Validator) []byte {
	const unknownFieldTag = 6<<3 | 2
	leaves := make([][]byte, len(validators))
	for index, member := range validators {
		leaves[index] = cmttypes.NewValidator(member.PublicKey, member.Power).Bytes()
		if member.HasUnknownType {
			leaves[index][2] = unknownFieldTag
		}
	}
	return merkle.HashFromByteSlices(leaves)
}

// AddBlocks commits count blocks, which a client sees all at once.
func (c *Chain) AddBlocks(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range count {
		c.addBlock(time.Time{}, nil)
	}
}

// AddBlock commits a block. Unless timestamp is zero, the validators without a private key have a nil precommit with
// it.
func (c *Chain) AddBlock(timestamp time.Time) { c.AddSignedBlock(timestamp, nil) }

// AddSignedBlock is AddBlock with the signature of that precommit.
func (c *Chain) AddSignedBlock(timestamp time.Time, precommitSignature []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBlock(timestamp, precommitSignature)
}

func (c *Chain) addBlock(timestamp time.Time, precommitSignature []byte) {
	header := &cmttypes.Header{
		ChainID: c.id, Height: c.getNextHeight(), Time: time.Now().UTC(),
		ValidatorsHash: hashValidators(c.validators), NextValidatorsHash: hashValidators(c.laterValidators),
	}
	if len(c.blocks) > 0 {
		last := c.blocks[len(c.blocks)-1].Commit
		header.LastBlockID, header.LastCommitHash = last.BlockID, last.Hash()
	}
	blockID := cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: header.Hash()}}
	commit := &cmttypes.Commit{Height: header.Height, BlockID: blockID}
	for index, member := range c.validators {
		commit.Signatures = append(commit.Signatures, cmttypes.NewCommitSigAbsent())
		entry, address := &commit.Signatures[index], member.PublicKey.Address()
		if member.PrivateKey != nil {
			*entry = cmttypes.CommitSig{
				BlockIDFlag:      cmttypes.BlockIDFlagCommit,
				ValidatorAddress: address,
				Timestamp:        header.Time,
			}
			signature, err := member.PrivateKey.Sign(commit.VoteSignBytes(c.id, int32(index)))
			require.NoError(c.t, err)
			entry.Signature = signature
		} else if !timestamp.IsZero() {
			*entry = cmttypes.CommitSig{
				BlockIDFlag: cmttypes.BlockIDFlagNil, ValidatorAddress: address, Timestamp: timestamp,
				Signature: precommitSignature,
			}
		}
	}
	c.blocks = append(c.blocks, block{cmttypes.SignedHeader{Header: header, Commit: commit}, c.validators})
	c.validators = c.laterValidators
	c.step = 0
	c.prevotes = nil
}

// StartServer returns the URL of a new server on the loopback interface. edit, if not nil, changes each JSON result.
func (c *Chain) StartServer(edit func(result string) string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request struct {
			ID     int
			Method string
			Params struct {
				Height int64 `json:",string"`
				Page   int   `json:",string"`
			}
		}
		decodeErr := json.NewDecoder(httpRequest.Body).Decode(&request)
		result, err := c.encodeResult(request.Method, request.Params.Height, request.Params.Page)
		if err := cmp.Or(decodeErr, err); err != nil {
			fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,"error":{"code":-32603,"message":%q}}`, request.ID, err)
			return
		}
		if edit != nil {
			result = []byte(edit(string(result)))
		}
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%d,"result":%s}`, request.ID, result)
	}))
	c.t.Cleanup(server.Close)
	return server.URL
}

type object = map[string]any

func (c *Chain) encodeResult(method string, height int64, page int) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var earliest, latest int64
	if len(c.blocks) > 0 {
		earliest, latest = c.initialHeight, c.getNextHeight()-1
	}
	if c.retainHeight <= latest {
		earliest = max(earliest, c.retainHeight)
	}
	requested := block{validators: c.validators}
	if height >= max(earliest, c.initialHeight) && height <= latest {
		requested = c.blocks[height-c.initialHeight]
	}
	switch {
	case method == "status":
		heights := object{"latest_block_height": fmt.Sprint(latest), "earliest_block_height": fmt.Sprint(earliest)}
		return json.Marshal(object{"node_info": object{"network": c.id}, "sync_info": heights})
	case method == "commit" && requested.Header != nil:
		signed, err := cmtjson.Marshal(requested.SignedHeader)
		return fmt.Appendf(nil, `{"signed_header":%s}`, signed), err
	case method == "validators" && height <= latest+1:
		pages := slices.Collect(slices.Chunk(describeValidators(requested.validators, "voting_power"), 100))
		return json.Marshal(object{"validators": pages[page-1], "total": fmt.Sprint(len(requested.validators))})
	case method == "genesis_chunked":
		validators, err := json.Marshal(describeValidators(c.validators, "power"))
		chunk := fmt.Appendf(nil, `{"initial_height":"%d","validators":%s,"app_state":{"cut`, c.initialHeight, validators)
		result, chunkErr := json.Marshal(object{"data": chunk})
		return result, errors.Join(err, chunkErr)
	case method == "consensus_state":
		return json.Marshal(object{"round_state": object{
			"height/round/step": fmt.Sprintf("%d/0/%d", c.getNextHeight(), max(c.step, proposeStep)),
			"height_vote_set":   []object{{"prevotes": c.prevotes, "precommits": c.precommits}},
		}})
	}
	return nil, fmt.Errorf("%s has no result for height %d", method, height)
}

func describeValidators(validators []Validator, powerField string) (described []object) {
	names := map[string]string{"ed25519": ed25519.PubKeyName, "secp256k1": "tendermint/PubKeySecp256k1"}
	for _, member := range validators {
		key := object{"type": names[member.PublicKey.Type()], "value": member.PublicKey.Bytes()}
		if member.HasUnknownType {
			key["type"] = "example/PubKeyUnknown"
		}
		described = append(described, object{"pub_key": key, powerField: fmt.Sprint(member.Power)})
	}
	return described
}
