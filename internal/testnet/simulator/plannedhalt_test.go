package simulator

import (
	"fmt"
	"testing"
)

// Without announcements, stored vetoes and logged registrations, each of these seeds leaves a key with two signers.
func TestPlannedHaltLeavesOneSigner(t *testing.T) {
	for familyIndex, seed := range []uint64{3, 13, 1, 3, 3, 0, 9, 0, 3, 3} {
		t.Run(fmt.Sprint("family=", familyIndex), func(t *testing.T) {
			t.Parallel()
			result := runWorld(seed, Options{}, func(world *world) {
				world.sharesNodes = seed%2 == 1
				world.runPlannedHaltWith(familyIndex)
			})
			if result.Failure != nil {
				t.Fatal(result.Failure)
			}
		})
	}
}

func TestCloneThatHearsNoVetoNeverSignsTwice(t *testing.T) {
	runScript(t, (*world).runUnheardClone)
}
