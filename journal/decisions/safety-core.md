# One safety package, and a test for every condition

## Problem

"Never sign twice" was spread over nine packages. Four flags described a log's past and were assigned in nine files. Eleven of twenty guards that a
model's review disabled were missed by every test.

## Shape

| Option | Verdict |
|---|---|
| Exported fields and a convention | What there was |
| Every input an event through `Apply` | An interface value and an effects struct for each acknowledgement, of which a vote has four |
| **Events for custody, plain methods for votes** | Chosen. Fields are private, so the compiler enforces the single writer |

`Apply` asserts that the mark, the lock, the fenced rounds and the claim sequence never fall. The vote methods assert their own precondition, so a
caller that skips a check panics. A check returns a `Decision`, whose zero value allows nothing; the old zero `Outcome` meant "sign".
`Provenance`, `Membership`, `Predecessor` and `HandoverPhase` replace the flags.

The goal was 2,500 lines for `safety` and `proof` together. They have about 4,000 with comments. Migration during a halt, with the attester state that
only it and first claims need, is the largest part that could go, and it is a promised feature.

## Mutation

Rebuilding for each of 1,200 mutants would take over an hour of CPU time. The tool wraps every condition in a function that an environment variable
overrides, and builds once. A first pass records which test sees which condition with which value. Each mutant then runs only those tests, the
fastest first.

| Tests | Survivors in `safety` | In `proof` | CPU time |
|---|---|---|---|
| Whole clusters in memory, and the first tests of `proof` | about 200 | 61 | 24 min |
| With tests of one `KeyState`, and of malformed proofs | 0 | 10 | 8 min |

I had expected the cluster tests to leave a few dozen. They miss guards that back each other up: with either of two incarnation checks gone, the other
still stops the schedule. They also missed real ones, such as counting a trusted validator that had not signed the commit, and re-entering a group
that the process had left. Three conditions were redundant and are gone. The ten survivors change only time or memory, and
`test/mutation/testdata/survivors.txt` lists them.

The tool does not delete statements. Those mutants, such as a missing renewal of the nonce, are written out in `mutants_test.go`.

## A second attempt at the size

| Step | Lines |
|---|---|
| Start | 4,276 |
| With ballots for stock votes, and the fixes for claims and handovers | 4,465 |
| Two policies for native and stock keys; one header check for links and heights; one list of an attester's exceptions; no accessor that only tests read; the encoders (about 155 lines) moved to `proofenc` | 4,254 |

The policies made it longer, not shorter: an interface and its empty methods outweigh the conditions that they replace. They stay because they list in
one file how the two kinds of key differ. Conditions did fall, from 656 to 613.

So 2,500 is out of reach without dropping a promise. Migration during a halt with its attester state takes about 850 lines, the light client 520,
stock keys 250, and first claims and vetoes about 250. One candidate was the handover's fast path, about 150 lines. Without it the source must outlive the halt,
which the scenarios with a lost source forbid.
