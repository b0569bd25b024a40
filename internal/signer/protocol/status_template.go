package protocol

import (
	"encoding/json"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// The statuses of a cluster's keys are mostly equal, and their JSON is most of what a node or an administrator decodes.
// So a message with many statuses holds each template once: a status without the fields of StatusPart.

// StatusPart has what distinguishes the status of one key from its template.
type StatusPart struct {
	// Template is an index in the message's list.
	Template   int             `json:"template"`
	PublicKey  chain.PublicKey `json:"key"`
	Nonce      uint64          `json:"nonce,string"`
	Power      int64           `json:"power,omitempty,string"`
	FirstClaim *FirstClaim     `json:"first_claim,omitempty"`
	Nodes      []NodeProgress  `json:"nodes,omitempty"`
	// Fence may name the key.
	Fence *Fence `json:"fence,omitempty"`
	// ChainData is the result of ChainDataTable.AddChainData. The template has none.
	ChainData []uint32 `json:"attachments,omitempty"`
	// PendingIndex names KeyStatus.PendingClaims in the chain data.
	PendingIndex *uint32 `json:"pending_index,omitempty"`
	// Signatures are those of the claims of listClaims.
	Signatures [3][]chain.ClaimSignature `json:"signatures,omitzero"`
}

func (s *KeyStatus) listClaims() [3]**chain.Claim {
	return [3]**chain.Claim{&s.Claims.Latest, &s.Claims.Previous, &s.Migration.Claim}
}

// splitStatus returns the encoded template of status, and its part without an index.
func splitStatus(status *KeyStatus, chainData *ChainDataTable) ([]byte, StatusPart) {
	template := *status
	part := StatusPart{
		PublicKey: status.Key.PublicKey, Nonce: status.Nonce, Power: status.Power, FirstClaim: status.FirstClaim,
		Nodes: status.Nodes, Fence: status.Fence,
	}
	template.Key.PublicKey, template.Nonce, template.Power = chain.PublicKey{}, 0, 0
	template.FirstClaim, template.Nodes, template.Fence = nil, nil, nil
	part.ChainData = chainData.AddChainData(status.Migration)
	template.Migration = status.Migration.WithoutChainData()
	if len(status.PendingClaims) > 0 {
		part.PendingIndex, template.PendingClaims = new(chainData.addPending(status.PendingClaims)), nil
	}
	for index, field := range template.listClaims() {
		if *field != nil && (*field).Validator == part.PublicKey {
			claim := **field
			part.Signatures[index], claim.Signatures, claim.Validator = claim.Signatures, nil, chain.PublicKey{}
			*field = &claim
		}
	}
	return EncodeJSON(&template), part
}

// statusJoiner decodes each template and chain data value of one message once.
type statusJoiner struct {
	decoded   map[int]*KeyStatus
	chainData ChainDataTable
}

// joinStatus reverses splitStatus. Statuses with one template share its slices and pointers, so none may be changed.
func (j *statusJoiner) joinStatus(templates [][]byte, part StatusPart) (*KeyStatus, error) {
	if part.Template < 0 || part.Template >= len(templates) {
		return nil, fmt.Errorf("status has template %d, expected an index below %d", part.Template, len(templates))
	}
	if j.decoded == nil {
		j.decoded = map[int]*KeyStatus{}
	}
	if j.decoded[part.Template] == nil {
		template := &KeyStatus{}
		if err := json.Unmarshal(templates[part.Template], template); err != nil {
			return nil, fmt.Errorf("decode status template: %w", err)
		}
		j.decoded[part.Template] = template
	}
	status := *j.decoded[part.Template]
	status.Key.PublicKey, status.Nonce, status.Power = part.PublicKey, part.Nonce, part.Power
	status.FirstClaim, status.Nodes, status.Fence = part.FirstClaim, part.Nodes, part.Fence
	for index, field := range status.listClaims() {
		if *field != nil && (*field).Validator == (chain.PublicKey{}) {
			claim := **field
			claim.Validator, claim.Signatures = part.PublicKey, part.Signatures[index]
			*field = &claim
		}
	}
	if part.PendingIndex != nil {
		var err error
		if status.PendingClaims, err = j.chainData.getPending(*part.PendingIndex); err != nil {
			return nil, err
		}
	}
	status.Migration = status.Migration.WithoutChainData() // It copies the retirements.
	return &status, j.chainData.RestoreChainData(status.Migration, part.ChainData)
}

// StatusList is a list of statuses that holds each template once.
type StatusList struct {
	Templates [][]byte     `json:"templates"`
	Parts     []StatusPart `json:"parts"`
	// ChainData holds the values of a ChainDataTable.
	ChainData [][]byte `json:"attachments,omitempty"`
}

// NewStatusList splits statuses.
func NewStatusList(statuses []*KeyStatus) *StatusList {
	list, indexes := &StatusList{}, map[string]int{}
	var chainData ChainDataTable
	for _, status := range statuses {
		template, part := splitStatus(status, &chainData)
		var isListed bool
		if part.Template, isListed = indexes[string(template)]; !isListed {
			part.Template = len(list.Templates)
			list.Templates, indexes[string(template)] = append(list.Templates, template), part.Template
		}
		list.Parts = append(list.Parts, part)
	}
	list.ChainData = chainData.Values
	return list
}

// ListStatuses reverses NewStatusList. The caller must change none of their slices and pointers, which they share.
func (l *StatusList) ListStatuses() (statuses []*KeyStatus, err error) {
	joiner := statusJoiner{chainData: ChainDataTable{Values: l.ChainData}}
	statuses = make([]*KeyStatus, len(l.Parts))
	for index, part := range l.Parts {
		if statuses[index], err = joiner.joinStatus(l.Templates, part); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}
