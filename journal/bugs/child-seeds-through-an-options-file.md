# A child JVM took `--seed` for its own

**Found by** a model tester, at e0f0cbc.

**Showed as.** If the options stood in an `@` file, or the child had detached itself (K42), it seeded under the service's name and wrote its `--stats`.

**Cause.** `Ancestry` looked for the options' text in its ancestors' environments and command lines.

**Fix.** Before `main`, the agent writes a hash of its options and its process id into its soft limit on file locks. Linux ignores that limit, and every
descendant inherits it.

**Cost.** `ulimit -x` shows a huge number in place of `unlimited`, below a JVM that has `--seed`, `--name`, `--stats` or `--metrics`. Under a finite hard limit
only the old search works.

**Test.** `faults/launcher/child-seeds-through-an-options-file`, `faults/launcher/detached-child-seeds`.
