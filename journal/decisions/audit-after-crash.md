# A crash leaves a named gap in the audit record (K36)

**Problem.** A crash loses up to 5 s of released signatures, and nothing chains the lines of an export.

| Option | Verdict |
|---|---|
| Flush the audit record before each release | Not built. Signing would wait for a second file, and a full audit disk would stop it. No signing decision may wait for the record |
| Rebuild the lost entries from the protection log | Not built. The log holds accepted votes, also those that were never released, names no node, and is compacted |
| Chain the lines by hash | Not built. The replica that writes the chain can rewrite it, and the chain's commits already show an omitted precommit |
| **Keep the gap, and make sure that every loss has one** | Chosen |

Four losses had no gap, or a wrong one, and are fixed: [a restored copy](../bugs/restored-home-leaves-no-audit-gap.md), [a deferred command](../bugs/audit-lacks-deferred-command.md),
and [damage and a gap behind the cursor](../bugs/audit-export-omits-entries.md).
