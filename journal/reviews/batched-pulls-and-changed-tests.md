# Batched pulls, plain starts, and the tests that changed after bb0f111d

By a model that wrote none of these changes. It found no lost data and no wrong answer.

## Nodes and clients

| Change | What was looked for | How |
| --- | --- | --- |
| Many builds in one batch | That an earlier release gets a `Several`, which it cannot read. No release ever sent `Nothing` as a request, and a puller asks again in each run of its peer. | Read, and [run](record-of-0cb3b017.md#earlier-releases) with 16 busy builds in a mixed cluster |
| Pullers skip what another is copying | That a cursor passes an entry that nobody copied. A skipped entry stays in its page until the store has it. | Read, and the record |
| A wiped founder takes a shorter list | That it then counts with an empty disk. Only its list changes, and it must still be confirmed. | Read, and the record |
| `Shelf.listed` | That it misses a note, or loops. Routines are stored with their length, so none is a prefix of another. | Read |
| Detours past a relay | That a segment goes unchecked. Both ways open it with the same nonce and seal. | Read |
| Slower polls | They add 400 ms at most to a feed, and to a revocation. | The record |

## `POST /plain-starts`

A real node got 33 odd requests: bad escapes, bad UTF-8, quotes and line ends in labels, long names, a line of 5 KB, and bodies that were missing, short, chunked or of 15 and 17 MB.
Each was counted under a safe label or refused in words, but for the short body, whose connection was closed after 3 s. None left a line in the log.
After 700 services with all causes, `/metrics` had 8,970 such series in 1.3 MB, and took 0.14 s. The node stayed ready, at 215 MB.
So a stranger can cost Prometheus that many series for each node, and have later services counted as `other` until the node restarts.

## Other code, only read

`InliningBans` keeps ids and not methods, skips those of unloaded classes, and clears only flags that it had set, atomically. A seeder sets the same flag to keep code private, but only after the bans are lifted and forgotten.
a356c69e gives a cause only at an instruction's first failure, which its case compares with `java`.

## Tests

| Change | Verdict |
| --- | --- |
| `InheritanceIT`, 4e3e1f2b and c3ba307e | Stricter. It waits for code that only an inherited profile gives, and still compares `Till.total`. The dropped option is now the default. |
| `stale-reference-fails-late`, a356c69e | Stricter: three more shapes, and every cause. Each shape now runs 55 times in place of 66. |
| `plain-starts-go-uncounted`, `dashboard-shows-a-real-fleet`, the record's wiped founder | Stricter. They only gain checks, or get back a harder step. |
| Shenandoah for ZGC, 82f629fa | As strict. Both cases need only a seeder that cannot seed. |
| The option for `Unsafe` as a property, a string's offset, `end` for `close`, Tomcat's shared setup | The same steps on JDK 25 with compressed references. |
| `agent-brings-jdk-classes-and-names`, 270403be | It also allows what plain `java` loads, which is no class of the agent's. |
| The same, b25af5ce | As strict on JDK 25. On JDK 21, where it had not run, it allows a further list. That line came in a commit named "Format one file". |
| `relay-serves-a-pack-once`, 794750f3 | As strict. It compares the same exact counts, on a pack that reports can no longer change. |
| `plain-starts-go-uncounted`, 0b10620c | **One check fewer,** dropped with the unreleased behaviour, as the manual says. No case now counts the cause `fleetwarm-options`, or shows that the agent's count starts no child. |
| `near.py`, ee1df2c7 | A measurement, with no verdict. Its counts cannot be compared with earlier ones. |

## The rewritten promises

No promise of `docs/guarantees.md` was lost or became weaker. "A client" leaves a slow node where only fetches and followers had, and two sentences had lost a condition. The author was told.
