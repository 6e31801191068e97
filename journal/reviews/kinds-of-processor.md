# Review of kinds of processor

This review of [a build for each kind](../kinds-of-processor.md) is by a model that wrote none of it. All runs were on one busy Emerald Rapids VM. Other processors were imitated with `faults/lib/othercpu.c`.

## Found

- Shared code [read an array after a later store](../bugs/array-is-read-after-a-later-store.md). The author had seen that in `Arrays.hashCode`, and it also took `Arrays.equals` and `getChars`. The reviewer fixed it, and nobody else has read that fix.
- [A later kind escapes `revoke`](../bugs/later-kind-of-processor-escapes-revoke.md). It was fixed later.
- `seeder-changes-vector-results` could not run without AVX-512, and so would have failed the checks there. It now compares on any host.

## Checked, with no other fault

| What | How |
| --- | --- |
| Code for AVX-512 | The author's 20 loops on four virtual threads, with collections and faults in a loop over vectors, against the interpreter. G1 and ZGC on JDK 25, and G1 on JDK 21. |
| NaNs and modes | 15 more methods on floats, seeded without NaNs and run with them. The seeder rounded upwards and flushed to zero. Those with arithmetic in a loop were not shared. |
| The fix | 30 programs of `lab fuzz --java` under G1 and ZGC. Payments had 6,696 entries, and all answers were right. |
| A mixed fleet | Four releases on two to four kinds, with `await`, `vouch`, `pin`, `revoke`, `retire` and `expire`. The kinds of a release took one place of `--keep-last`. An old release on a new kind did not displace the newest. Profiles passed between kinds. |
| Like hosts | One core, four cores, `-XX:ActiveProcessorCount=64` and `-XX:UseAVX=3` gave one fingerprint. |
| The new cases, and the changed ones on processors | They exit with 0 as Zen 3, and most were also run as Zen 4 and Cascade Lake. The case of the sort ran on this host, with only its part under qemu. |

The changed cases are as strict as their ways of use allow. Two that judged speeds now test the decision behind the speed, so no test times those stubs.

## Not checked

No real AMD host, hybrid processor, other microcode or APX has run. A hypervisor that hides a feature outside the 14 that the kind ignores makes another build. We did not run the changed integration tests, or `pin` with a later kind.
