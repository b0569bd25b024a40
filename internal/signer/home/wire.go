package home

import (
	"encoding/json"
	"fmt"
)

// OmitSignedRegistry returns the update as it is sent: without Registry, if Signed has the same entries.
func (u Update) OmitSignedRegistry() Update {
	if u.Signed == nil || u.IsDelta() {
		return u
	}
	signed, err := decodeRegistry(u.Signed.Content)
	if err == nil && (signed == u.Registry || signed.Contains(u.Registry) && u.Registry.Contains(signed)) {
		u.Registry = nil
	}
	return u
}

// UnmarshalJSON reverses OmitSignedRegistry. The result is as untrusted as its sender.
func (u *Update) UnmarshalJSON(text []byte) error {
	type plainUpdate Update
	err := json.Unmarshal(text, (*plainUpdate)(u))
	if err != nil || u.Registry != nil || u.Signed == nil {
		return err
	}
	if u.Registry, err = decodeRegistry(u.Signed.Content); err != nil {
		return fmt.Errorf("signed registry: %w", err)
	}
	return nil
}
