package privval

import (
	"encoding/hex"
	"fmt"
	"net"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	p2pproto "github.com/cometbft/cometbft/proto/tendermint/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// Constants of CometBFT's peer protocol.
const (
	voteChannel = 0x22
	// packetPayloadSize is the default of max_packet_msg_payload_size.
	packetPayloadSize = 1024
)

// gossipVotes joins a node as a peer with only the vote channel, and returns once the node has read votes.
func gossipVotes(socket net.Conn, votes []cmtproto.Vote) error {
	identity := ed25519.GenPrivKey()
	connection, err := conn.MakeSecretConnection(socket, identity)
	if err != nil {
		return fmt.Errorf("secret connection handshake: %w", err)
	}
	reader, writer := protoio.NewDelimitedReader(connection, maxRequestSize), protoio.NewDelimitedWriter(connection)
	// The node's own description has a chain ID and protocol versions that it accepts.
	var info p2pproto.DefaultNodeInfo
	if _, err := reader.ReadMsg(&info); err != nil {
		return fmt.Errorf("read node info: %w", err)
	}
	info.DefaultNodeID = hex.EncodeToString(identity.PubKey().Address())
	info.ListenAddr = "0.0.0.0:0"
	info.Moniker = "haltsafe-signer"
	info.Channels = []byte{voteChannel}
	if _, err := writer.WriteMsg(&info); err != nil {
		return fmt.Errorf("write node info: %w", err)
	}
	for _, vote := range votes {
		if err := writeVote(writer, &vote); err != nil {
			return fmt.Errorf("write vote: %w", err)
		}
	}
	// A node handles packets in order, so its pong acknowledges the votes.
	packet := p2pproto.Packet{Sum: &p2pproto.Packet_PacketPing{PacketPing: &p2pproto.PacketPing{}}}
	_, err = writer.WriteMsg(&packet)
	for err == nil && packet.GetPacketPong() == nil {
		_, err = reader.ReadMsg(&packet)
	}
	return err
}

func writeVote(writer protoio.Writer, vote *cmtproto.Vote) error {
	message := consensusproto.Message{Sum: &consensusproto.Message_Vote{Vote: &consensusproto.Vote{Vote: vote}}}
	encoded, err := message.Marshal()
	if err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(encoded, packetPayloadSize))
	for index, chunk := range chunks {
		packet := &p2pproto.PacketMsg{ChannelID: voteChannel, Data: chunk, EOF: index == len(chunks)-1}
		if _, err := writer.WriteMsg(&p2pproto.Packet{Sum: &p2pproto.Packet_PacketMsg{PacketMsg: packet}}); err != nil {
			return err
		}
	}
	return nil
}
