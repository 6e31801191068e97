# A review of the late changes, and of the record

By a model that wrote none of it, by reading 9cd25b2f. It ran one `jar` command, and nothing of the product. "Shown" means shown by the code.

## The record

**Shown.** The earlier rules, limits and faults are as strict as before. But the pass of `new_members` does not clear its two failures.

- The rig now always gives a founder the first list of peers. That drops a real case. The chart gives a pod that is made anew the new list as soon as the count is raised, before its Job has added anyone. The runbook gives it only after `members add`.
- Until the first member is added, a wiped founder with the new list cannot recover, since `Formation` hears only peers with its list. A cluster of three then survives no further failure. If the command gives up before that, it stays so.
- Such a founder cannot found a second cluster with the newcomers, as that needs all five. The other two founders and a newcomer are enough for the change. After it, `Self.adopt` gives the founder the members, whatever its list.
- No test of that case was found. The simulation keeps the founders' list too.
- The fault passed only on nine cores in place of four, and the journal names no fix for its lateness. That is a rerun under easier conditions, so the failure on four stands. The moment of the wipe is not seeded, so a rerun may also meet another stage of the change.
- `rotation` has been in no run that passed, and the run that found E1 was not repeated after the fix.
- The fetches and their share during faults include the audits. Those go around the proxies, and have no limit of 2 s.
- The proxies' new test for a peer is sound. A far client that calls a member by its name takes the near route, which is harmless while `new_members` comes last.

**Suspected.** The proxies' lag made `members add` give up. No deadlock was found, but that is no proof.

## The late changes

No wrong answer, crash or lost data was found.

**Shown.**

- 1156e12b: `Retransformers` misses two ways to give OpenTelemetry an extension, and then starts ahead, against docs/hotspot.md. An extension that weaves only at loading would miss the JDK's classes that we load. Both were read in a stored copy of that agent's source, of unknown version.
  - `-javaagent:otel.jar=otel.javaagent.extensions=x.jar`. That agent turns its arguments into properties, after we have looked.
  - `jar uf otel.jar extensions/x.jar` writes no entry `extensions/`, which is all that we look for. That agent takes any file with the prefix.
- 01b5d082: without `--inherit` no profile is fetched, grafted or left, and the heir's hooks are not installed. But `Testator.hear` still keeps a small record for each published method, which is never used or freed.
- 97cc5b07 and f818857f: the hook does not check that C2 has a queue, but a JVM without C2 is refused earlier. It goes on after the seeder has stopped, whenever 16 compiles wait.
- 2d703e7f: both checks for recursion, and the one for a deep stack, still come before each hand-over. The sums cannot overflow, and unloaded methods are read safely.

**Suspected.**

- Code with a small share has few samples. So the known issue of a recursion that no sample has shown is now more likely.
- The VM caps a counter when it hears a report. `FullProfiles` withholds reports, so a count can wrap after two billion calls. That could change when a wait ends, but no result.

## Afterwards

Both ways to an extension now make our start wait, and `known-agent-starts-without-code` tries them. The wiped founder and the late answers are known issues. The rest is unchanged.
