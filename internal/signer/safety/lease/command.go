package lease

import "fmt"

// FormatResumeCommand returns the arguments of the haltsafe command that states a halt at the view's height.
func (v View) FormatResumeCommand(chainID string) string {
	return fmt.Sprintf("signer resume --chain-id %s --height %d", chainID, v.GetStatedHeight())
}
