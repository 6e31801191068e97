# Review of deep threads, withdrawals and deleted files

A model wrote this review of ebf98e06, 484a7fd3, 2b20e73d, ee535498 and b45fd7a2. It wrote none of them. It compared b391eb88 with 5a990681 on a busy machine, so times are rough.

## Finds

Each repeated, and passes at 5a990681.

- `fingerprint/attached-tool-withdraws-a-seeded-build`
- `stack/deep-thread-stalls-for-each-method`
- `fingerprint/generated-class-passes-for-a-deleted-one`

## Older tests that changed

| Test | Verdict |
| --- | --- |
| `StraysTest` | Stricter. It only gained a test. |
| `race/Storm` | As strict. It only passes new arguments. |
| `stack/dropped-code-overflows-a-recursion` | As strict. Only the reference run has `-Xbatch`, and the instance must still have no overflow. It still fails at 5a990681, in its third try. |

The other older cases only lost or regained their `OPEN.md`. With it back, `fingerprint/entries-before-an-outside-class-stay` cannot fail a check.

## Tried once, with no find

- Six virtual and platform threads overflowed their stacks again and again, across collections and a revoke. Nothing crashed or hung.
- H2 gave the same sums on a deep thread as on a shallow one, before and after a revoke.
- `claims/known-receiver-without-the-interface-crashes-c2` passes. Beyond that, ee535498 was only read.

## Not tried

- The lasting speed of code that C2 compiles for a deep thread from a short profile, and the cost of 484a7fd3's more frequent reports.
- A deep thread with a full code cache, or during a redefinition.
- A withdrawal under `--auto-seed`, and copies of jars that are renamed and deleted.
