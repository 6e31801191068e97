# A review of what a name covers

By a model that wrote none of [the change](../bugs/a-name-stood-for-unknown-code.md), at 39ae2ad8.

## Found and fixed

- **`revoke v42` exited with 0 beside an instance of a retired build.** A seeder had given that build its name again and saved no code. So it was kept as perhaps another service's, and the check for retired builds looked only at those with no name. It takes the fleet key, and a retired build whose code the nodes do not know or that had other code. Now the command fails and names the build. This was shown with real nodes and the Java client, not with an agent.
- **`status` no longer said why an instance was cold,** if its name was as long as an image's. The new `named` part pushed the differing traits out of the state's 120 characters. They now come before the other build's name.
- **One rule had lost its only test.** `never-misses-names-with-a-build-number` now passes by the new form of a version, and no longer shows that a line for `ledger` spares `ledger-api-7`. `ExpiryTest` does.

## Held, with real nodes and JVMs

- A frozen instance of a retired twin dropped its code, with one node of 0.6 and one replaced disk. That release's `status` and node read the new marks.
- `await --auto-seed` fails and names the build beside an unseeded heap size, and passes as soon as that instance is killed.
- `expire` joins `shop-1.4.0-42` and `shop-1.5.0-43`, and spares the one in use and `mart-1.4.0-42`. A line for the old stem makes it fail and drop nothing by `*`.

The two deleted tests asserted the stand-in for a name alone, which was the bug. The test that took their place asserts the opposite.

## Left

- A JVM that has the release's name and never gets code keeps `await --auto-seed` waiting until its timeout.
- With the fleet key, builds of 0.6 and 0.7 count as two codes even with one jar. So `revoke v42` revokes neither, fails, and lists both fingerprints.
- With the fleet key, `revoke main` still takes every build of that name that has code and the same main class, whatever its service.
