package admin

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ConfirmMoved states that the machines on which the running replicas ran before will never run them again.
func (a *Admin) ConfirmMoved(ctx context.Context) error {
	if err := a.waitForMajority(ctx); err != nil {
		return err
	}
	statement := &protocol.ConfirmMoved{Members: a.sendCommands(ctx, nil, noKeys).listMembers()}
	var commands []protocol.Command
	for _, key := range a.GetRegistry().ListKeys() {
		if !key.Stock {
			commands = append(commands, protocol.Command{Key: key.ID(), ConfirmMoved: statement})
		}
	}
	return a.sendCommands(ctx, commands, noKeys).checkMajority()
}
