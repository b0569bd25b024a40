# A crash leaves a named gap in the audit record (K36)

**Problem.** A crash loses up to 5 s of released signatures, and nothing chains the lines of an export.

| Option | Verdict |
|---|---|
| Flush the audit record before each release | Not built. Signing would wait for a second file, and a full audit disk would stop it. No signing decision may wait for the record |
| Rebuild the lost entries from the protection log | Not built. The log holds accepted votes, also those that were never released, names no node, and is compacted |
| Chain the lines by hash | Not built. The replica that writes the chain can rewrite it, and the chain's commits already show an omitted precommit |
| Write each signature to a file or a shared mapping before its release | Not built. It would close the crash of a process, but a write or a page fault waits for a stalled file system |
| Flush more often | Not built. Each batch repeats its keys, which shortens the retention, and each sync competes with the protection log's |
| **Append to an unsynced file 10 ms later, from the goroutine that flushes** | Chosen. The next start moves that file into its first batch |
| **Keep the gap, and make sure that every loss has one** | Chosen. It still begins at the last flush, since nothing proves that the file is complete |

One replica was killed eight times in each of three runs. Before that file, the export lacked 78, 78 and 87 of about 110 signatures; with it, none.
The signing path gains one append to a list. A write of 60 signatures takes 0.11 ms (`BenchmarkWriteTail`), and `TestRecoverUnflushedSignaturesAfterCrash` covers a torn one.

**What remains:** A crash within 10 ms of a release or during a flush, and a power loss. Closing the last needs a sync before each release.

Four losses had no gap, or a wrong one, and are fixed: [a restored copy](../bugs/restored-home-leaves-no-audit-gap.md), [a deferred command](../bugs/audit-lacks-deferred-command.md),
and [damage and a gap behind the cursor](../bugs/audit-export-omits-entries.md).
