package blockfetch

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

const delay = time.Second

var content = bytes.Repeat([]byte("content"), 90_000)

func isProposed(chain.BlockID) bool { return true }

func TestRequestOnlyAfterChunksStopArriving(t *testing.T) {
	var fetcher Fetcher
	header, chunks := Encode(content)
	block, now := fetcher.TrackBlock(chaintest.NewBlockID("block")), delay
	assembly := block.AddSignedHeader(header, chain.SignedMessage{}, []byte("origin"))
	for _, chunk := range chunks[:10] {
		require.False(t, block.AddChunk(assembly, chunk, now, delay))
		now += delay / 2
		require.Empty(t, fetcher.TakeDueRequests(now, delay, isProposed))
	}
	requests := fetcher.TakeDueRequests(now+delay, delay, isProposed)
	require.Len(t, requests, 1)
	require.Equal(t, header.CountDataChunks()-10, requests[0].MissingCount)
	require.Greater(t, fetcher.GetNextRequestTime(), now+2*delay)
}

func TestRestoreBlockBesideFalseCoding(t *testing.T) {
	var fetcher Fetcher
	header, chunks := Encode(content)
	falseHeader, falseChunks := Encode(content[1:])
	block, liar, honest := fetcher.TrackBlock(chaintest.NewBlockID("block")), Peer{1}, Peer{2}
	require.Nil(t, block.AddUnsignedHeader(falseHeader, liar), "the liar was not asked")
	block.AddAskedPeer(liar)
	block.AddAskedPeer(honest)
	block.AddChunk(block.AddUnsignedHeader(falseHeader, liar), falseChunks[0], delay, delay)
	require.Nil(t, block.AddUnsignedHeader(Header{BlockBytes: 1}, liar), "one request admits one header")
	require.Nil(t, block.GetServableAssembly())

	assembly, isDecodable := block.AddUnsignedHeader(header, honest), false
	for _, chunk := range chunks[len(chunks)-header.CountDataChunks():] {
		require.NoError(t, header.VerifyChunk(chunk))
		isDecodable = block.AddChunk(assembly, chunk, delay, delay)
	}
	require.True(t, isDecodable)
	decoded := assembly.Decode()
	require.True(t, bytes.Equal(content, decoded))
}

func BenchmarkCoding(b *testing.B) {
	header, chunks := Encode(content)
	b.Run("Encode", func(b *testing.B) {
		for b.Loop() {
			Encode(content)
		}
	})
	b.Run("DecodeFromHalfParity", func(b *testing.B) {
		for b.Loop() {
			assembly := &Assembly{Header: header}
			for _, chunk := range chunks[header.CountDataChunks()/2:][:header.CountDataChunks()] {
				assembly.addChunk(chunk)
			}
			require.Len(b, assembly.Decode(), len(content))
		}
	})
}
