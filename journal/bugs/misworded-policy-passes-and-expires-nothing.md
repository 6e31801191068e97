# Misworded policy passes and expires nothing

**Found by** a model tester.

**Showed as.** `* keep-last 1 unused-for 1s` dropped nothing and exited with 0.

**Cause.** Misplaced words became part of a service's name.

**Fix.** A name may hold no `*` and no keyword. An empty policy is an error. So is a line that should expire builds of a service that has none.

**Cost.** A policy that lists a service before its first build now exits with 1.

**Test.** `faults/cluster/misworded-policy-passes-and-expires-nothing`
