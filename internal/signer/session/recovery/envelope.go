package recovery

import (
	"bytes"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

// A node with several keys sends their messages for one validator as the parts of one payload.

// maxEnvelopeBytes ends a payload with parts, unless its first part is larger.
const maxEnvelopeBytes = MaxPayloadBytes / 2

// Message is a payload without parts, with the validator whose node has sent it.
type Message struct {
	Author chain.Address
	*recoverypb.Payload
	// IsForAuthor marks a veto, or a request that only a clone must see, among the parts of a payload.
	IsForAuthor bool
	// encoded identifies a challenge or a bundle.
	encoded []byte
}

// NewMessage decodes what a coordinator of author has queued.
func NewMessage(author chain.Address, queued base.Recovery) Message {
	payload := &recoverypb.Payload{}
	if err := payload.UnmarshalVT(queued.Payload); err != nil {
		panic(err)
	}
	isForAuthor := queued.To == author && payload.GetAnswer() == nil && !queued.IsDirected
	return Message{author, payload, isForAuthor, queued.Payload}
}

// ConcernsOnlyAuthor reports whether only the other nodes of the message's author have a use for it.
func (m Message) ConcernsOnlyAuthor() bool {
	return m.GetVeto() != nil || m.GetAnnouncements() != nil || m.GetMemberVeto() != nil
}

// IsBroadcast reports whether the message is a challenge or a bundle.
func (m Message) IsBroadcast() bool { return m.GetChallenge() != nil || m.GetBundle() != nil }

// EncodeEnvelopes returns payloads with messages, none of which is a broadcast, as their parts.
func EncodeEnvelopes(messages []Message) (payloads [][]byte) {
	envelope, size := &recoverypb.Payload{Version: payloadVersion}, 0
	var lastChainData []byte
	// The keys of one cluster mostly have the same announcements. Their addresses fit beside maxEnvelopeBytes.
	announcing := map[string]*recoverypb.Part{}
	for _, message := range messages {
		if first := announcing[string(message.encoded)]; first != nil {
			first.OtherAuthors = append(first.OtherAuthors, message.Author[:])
			continue
		}
		part := &recoverypb.Part{Author: message.Author[:], Payload: message.encoded, IsForAuthor: message.IsForAuthor}
		shortened, chainData := part, lastChainData
		if answer := message.GetAnswer(); answer != nil {
			chainData = chain.MustMarshal(&recoverypb.Answer{Pending: answer.Pending, Polka: answer.Polka})
			if lastChainData != nil && bytes.Equal(chainData, lastChainData) {
				bare := &recoverypb.Answer{ChallengeDigest: answer.ChallengeDigest, Attestation: answer.Attestation}
				shortened = &recoverypb.Part{
					Author: part.Author, Payload: chain.MustMarshal(NewPayload(message.Height, bare)), RepeatsChainData: true,
				}
			}
		}
		if size > 0 && size+shortened.SizeVT()+framingBytes > maxEnvelopeBytes {
			payloads = append(payloads, chain.MustMarshal(envelope))
			envelope.Parts, size, shortened = nil, 0, part
			clear(announcing)
			if message.GetAnswer() == nil {
				chainData = nil
			}
		}
		if message.GetAnnouncements() != nil {
			announcing[string(message.encoded)] = part
		}
		envelope.Parts = append(envelope.Parts, shortened)
		size, lastChainData = size+shortened.SizeVT()+framingBytes, chainData
	}
	return append(payloads, chain.MustMarshal(envelope))
}

// minSharedPayloadBytes separates the challenges and bundles of a large network from what only one node receives.
const minSharedPayloadBytes = 16 << 10

var payloadCache virtual.Cache[*recoverypb.Payload]

func decodeReadOnlyPayload(encoded []byte) (*recoverypb.Payload, error) {
	virtual.Charge(virtual.TableLookup, len(encoded)/8)
	if len(encoded) < minSharedPayloadBytes {
		return DecodePayload(encoded)
	}
	return payloadCache.Get(func() (*recoverypb.Payload, error) { return DecodePayload(encoded) }, encoded)
}

// DecodeMessages returns the well-formed messages in a payload from a node of the validators origins. It leaves out a
// part by any other author. A payload without parts is by the collector that it names, or else by the first origin.
func DecodeMessages(origins []chain.Address, encoded []byte) (messages []Message) {
	payload, err := decodeReadOnlyPayload(encoded)
	if err != nil || len(origins) == 0 {
		return nil
	}
	if len(payload.Parts) == 0 {
		challenge := payload.GetChallenge()
		if challenge == nil {
			challenge = payload.GetBundle().GetChallenge()
		}
		isCollector := func(origin chain.Address) bool { return bytes.Equal(origin[:], challenge.GetCollector()) }
		return []Message{{origins[max(slices.IndexFunc(origins, isCollector), 0)], payload, false, encoded}}
	}
	originIndexes := make(map[string]int, len(origins))
	for index, origin := range slices.Backward(origins) {
		originIndexes[string(origin[:])] = index
	}
	var last *recoverypb.Answer
	// A repetition costs its sender nothing, and the collector as much as the original.
	repeatCounts := make([]int, len(origins))
	for _, part := range payload.Parts {
		content, err := DecodePayload(part.Payload)
		answer := content.GetAnswer()
		index, isOrigin := originIndexes[string(part.Author)]
		if answer != nil && !part.RepeatsChainData {
			last = answer
		}
		for _, author := range part.OtherAuthors {
			if otherIndex, found := originIndexes[string(author)]; found && content.GetAnnouncements() != nil {
				messages = append(messages, Message{origins[otherIndex], content, part.IsForAuthor, part.Payload})
			}
		}
		if err != nil || !isOrigin || len(content.Parts) > 0 {
			continue
		}
		if answer != nil && part.RepeatsChainData {
			if repeatCounts[index]++; repeatCounts[index] > maxAnswersPerAttester {
				continue
			}
			answer.Pending, answer.Polka = last.GetPending(), last.GetPolka()
		}
		messages = append(messages, Message{origins[index], content, part.IsForAuthor, part.Payload})
	}
	return messages
}
