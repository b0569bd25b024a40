//go:build integration

package promises_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// requireChecksCanFail plants one violation at a time in a copy of a real record that has none.
func requireChecksCanFail(t *testing.T, original *record) {
	for expected, plant := range map[string]func(*record){
		"double signature": func(record *record) {
			key := ed25519.GenPrivKey()
			for seconds := range int64(2) {
				signBytes := cmttypes.VoteSignBytes(record.chainID, &cmtproto.Vote{
					Type: cmtproto.PrevoteType, Height: 1, Timestamp: time.Unix(seconds, 0),
				})
				signature, err := key.Sign(signBytes)
				require.NoError(t, err)
				record.signatures = append(record.signatures, signatureAnswer{
					"planted", key.PubKey().Bytes(), signBytes, signature,
				})
			}
		},
		"invalid signature": func(record *record) { record.signatures[0].Signature = make([]byte, ed25519.SignatureSize) },
		"fork at height":    func(record *record) { record.commits[0].BlockHash = "00" },
		"invalid commit": func(record *record) {
			commit := record.blocks[0].commit.Clone()
			commit.Signatures = slices.Clone(commit.Signatures)
			commit.Signatures[0], commit.Signatures[1] = cmttypes.NewCommitSigAbsent(), cmttypes.NewCommitSigAbsent()
			record.blocks[0].commit = commit
		},
		"result codes": func(record *record) {
			record.blocks[0].codes = append(slices.Clone(record.blocks[0].codes), 1)
		},
		"proposed during halt": func(record *record) { record.halts = append(record.halts, record.liveWindows[1]) },
		"as late as": func(record *record) {
			end := record.halts[0].end
			record.statuses = append(record.statuses, statusAnswer{interval: interval{end, end}, height: 1000})
		},
		"does not report halt": func(record *record) {
			for index := range record.statuses {
				record.statuses[index].isHalted = false
			}
		},
		"no commit for": func(record *record) {
			record.liveWindows[0].start = record.liveWindows[0].start.Add(-2 * maxCommitGap)
		},
		"reported the failure": func(record *record) { record.rejections = record.receipts[:1] },
		"accepted a transfer":  func(record *record) { record.acceptances = []receiptAnswer{{node: "planted"}} },
		"lost transfer":        func(record *record) { record.receipts[0].height++ },
		"succeeded at height": func(record *record) {
			record.transfers[record.receipts[0].transaction] = transfer{isInvalid: true}
		},
		"applied twice": func(record *record) {
			replay := cmttypes.MakeBlock(1, []cmttypes.Tx{cmttypes.Tx(record.receipts[0].transaction)}, nil, nil)
			first := record.blocks[0]
			record.blocks = append(record.blocks, blockAnswer{"planted", replay, first.commit, []uint32{0}, first.validators})
		},
		"wrong balance": func(record *record) { record.balances[0].account.Balance++ },
		"stale answer":  func(record *record) { record.balances = append(record.balances, record.balances[0]) },
	} {
		mutant := &record{
			chainID: original.chainID, transfers: maps.Clone(original.transfers),
			signatures: slices.Clone(original.signatures), commits: slices.Clone(original.commits),
			blocks: slices.Clone(original.blocks), statuses: slices.Clone(original.statuses),
			balances: slices.Clone(original.balances), receipts: slices.Clone(original.receipts),
			halts: slices.Clone(original.halts), liveWindows: slices.Clone(original.liveWindows),
		}
		plant(mutant)
		require.Contains(t, strings.Join(checkPromises(mutant), "\n"), expected)
	}
}

// requireHistoryChecksCanFail plants violations in a copy of a real history, at the height of its first commit.
func requireHistoryChecksCanFail(t *testing.T, original scenarioHistory) {
	commit, key := original["commit"][0], ed25519.GenPrivKey()
	commit.Round += 1000
	mutant := scenarioHistory{"validators": original["validators"], "commit": {commit}}
	for round, step := range []cmtproto.SignedMsgType{cmtproto.PrecommitType, cmtproto.PrevoteType} {
		hash := slices.Repeat([]byte{byte(round)}, 32)
		signBytes := cmttypes.VoteSignBytes("planted", &cmtproto.Vote{
			Type: step, Height: commit.Height, Round: int32(round), BlockID: cmtproto.BlockID{
				Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash},
			},
		})
		signature, err := key.Sign(signBytes)
		require.NoError(t, err)
		mutant["signature"] = append(mutant["signature"], historyLine{
			signatureAnswer: signatureAnswer{"planted", key.PubKey().Bytes(), signBytes, signature},
		})
	}
	found := strings.Join(checkHistory(mutant, nil), "\n")
	for _, expected := range []string{"without a quorum of recorded precommits", "without a polka", "against its lock"} {
		require.Contains(t, found, expected)
	}
}
