package lease

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoElectionEndsWithinIncumbency(t *testing.T) {
	for taggedHeight := range int64(4000) {
		// One vote may follow the claim, before its commit shows.
		pairs, height := map[int64]bool{-1: true}, taggedHeight+Length+1
		for len(pairs) < electionVoteCount {
			if height++; !isClaimHeight(height) {
				index, _ := getPair(height)
				pairs[index] = true
			}
		}
		require.Greater(t, height+2, taggedHeight+incumbencyLength)
	}
}
