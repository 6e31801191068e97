# Claiming only the classes that C2 has trusted

**Problem.** Entries that wait for a class were [the largest cause of slow code](why-code-runs-without-its-entry.md) in shop's start, and we had put that down to receivers that the code tests for.

All figures are CPU time in ms on one core of a busy AMD virtual machine, with Temurin 25 and the serial collector. Each version had one seeder. A *pair* is [two starts at once on one core](a-cheap-agent.md), with the brake's 150 ms doubled to match. All versions gave the same answers, and those of plain `java` where we compared them.
The lab did not time lost capacity or steady speed for this change.

## What the entries waited for

Every 3 s a temporary log checked all claims of each waiting entry, and noted whether the missing class stood in its code. For half of them none did. Each column is one start, and the second met a faster machine.

| Shop's entries that wait only for classes that their code lacks | At 196bc641 | Now |
| --- | --- | --- |
| After 3 and 6 s, in the boot | 220, 178 | 4, 20 |
| In the last log, under traffic | 92 | 32 |
| All that wait after 3 s | 470 | 234 |

C2 looks at each receiver in each profile that it opens, and [every class that it had looked at](bugs/handle-result-class-has-no-claim.md) was claimed. So Spring's `AnnotationTypeMappings.get` waited for a subclass of `ArrayList` of Hibernate's, which it never tested for.

## The rule

C2 can take a value to be of a class only through one of its own types. To make one, it asks its view of the class for the interfaces, and the view keeps that list. So the record already tells which classes C2 has *trusted*. A class is now claimed if:

- C2 made a type of it, or of a subtype. C2 puts an abstract class's only concrete subclass in its place, and then makes no type of the class itself.
- A parsed instruction or a handler names it, or the code holds it, bets on it or folds one of its objects. Two loaders must still agree on a descriptor's classes.

That leaves out receivers that stand only in a profile, and interfaces in descriptors, which C2 takes for `Object`. `faults/claims/untrusted-class-keeps-code-waiting` has both. An entry is refused if its receiver's class does not count as trusted, since the record would then be misread.

## Other classes in descriptors

C2 does trust those, though nothing may ever load them but a request to C2. In payments, 36 hot methods waited for such classes as Jackson's `DupDetector`. Plain `java` loads it after about 6,000 calls of a method that names it, but a [stopgap](boot-variants.md) put that request off until 3 s after the start.
Now the service's thread loads a stopgap's classes at that same call. The entries that waited so after 9 s of a pair fell from 53 to 5.

| Not built | Why |
| --- | --- |
| A claim that the class is absent, with a hook that discards the code when it comes | It must hear each definition, each loader that is given the class, and each new constraint, with no gap between the check and the install. Verification loads many such classes in mid-boot, and each discard drops all verdicts. |
| A seeder that does not load them | C2 then [takes a parameter to be null](bugs/late-parameter-class-crashes.md), and does not inline the method. |

So an entry still waits while no method with that descriptor is hot. If its own method gets hot first, the local C2 compiles that.

## Gains

| Pairs | Before | After |
| --- | --- | --- |
| Shop to its 6,000th answer, both changes | 17,480; 18,740; 20,260 | 16,980; 18,230; 19,280 |
| Of that, to the first answer | 11,260; 11,710; 12,360 | 10,700; 10,600; 11,200 |
| Shop to its 24,000th | 34,070 | 32,990 |
| Shop, the descriptors' classes alone | 17,100 | 16,940 |
| Payments to its 20,000th, both changes | 5,790; 7,480; 6,050 | 5,630; 7,440; 5,850 |
| Payments to its 15,000th, the rule alone, with the log | 5,990 | 5,860 |

We estimate that at 4 to 5% of what either start loses. **The agent's own time did not change.**

## What failed

| Tried in pairs | Result |
| --- | --- |
| Huge pages for the metaspace; for `malloc` | Shop's own threads took 0.6% less; 1.7% more |
| `MetaspaceSize=256m` | Shop took 1.6% less and payments 1.7%. It puts off unloading, and plain `java` would gain too. |
| The brake on C2 from the agent's start, and for 2 s after the pack's last progress | Shop's C2 took 570 less, and its own threads 350 more. After the rule, a hold of 0.75 s gained 310 in one pair. It holds the compilers for longer than the 200 ms that we promise. |
| Trivial methods wait for 2,000 calls while the brake is on | C1 took 85 less, and the start no less |

**Wrong guesses.** We took polling for a large part of the agent's time. In shop's 2,060 it is 110, beside 525 for first checks, 440 for installs, 130 for finding methods, and about 600 on the client's thread, of which half is inflating. And our first test of the record stopped two seeders: it knew neither of the subclass in a class's place, nor, as it seems, of code for a loop, which has no receiver.

**What is left** of the waits are real tests in the code, as of `HashMap.putVal` for Hibernate's keys. Only [boot variants](boot-variants.md) reach those.
