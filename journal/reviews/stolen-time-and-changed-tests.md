# Stolen time, and four changed tests

A model that had not written them read these changes.

## Tests: all as strict as before

- `starter-of-a-batch-job-passes-await` is stricter: `await` must fail for the right reason, also under `timeout`. Its longer limit judges no promise. It passes now and fails on 5a990681. No control has short `java` tools. A job whose tools together use more time than it does now fails `await`.
- `helm-wait-passes-with-no-node` only gains a step. It passes now and fails with bd6ffca1's chart. Its control now times out because of the new pod too, so it shows little.
- `helm-chart-rolls-out` and `ExpiryTest` only gain assertions.

## "Start fewer checks while the machine has no idle cores": sound

It changes no verdict. It does nothing under `JOBS`. If the machine stays busy, the measured jobs' CPU time alone takes 50 minutes on 32 cores in place of 25, and CI allows 90.

## "Only report a deadline that is missed while the host takes the cores away": less strict

As first written, it excused every failure above 5% of stolen time, even a hang, and printed no log. `record-misses-the-deadlines` also judges lost entries, wrong outputs and crashes, so those would have passed. On the reader's machine, 15% of all time since the boot was stolen.

"Excuse only lateness when the host takes the cores away" mended that. What is left:

- It still loosens three fault tests. On such a host, a passing run says nothing about the 2 s. It does not ask whether the theft fell near the late answer, as the checker's own slow control does.
- Status 2 is excused too, and then no record may have been judged at all.
- `B8 a start within 200 ms` is lateness, but still fails, against what docs/testing.md says.
