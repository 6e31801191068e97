# Proviso shows a private path

**Found by** a model.

**Shows as.** A seeder publishes the path of an undeclared plugin, so a reader sees the private setting from which the service made that path.

**Cause.** A proviso held the path, and so did a named seeder's note for `await`.

**Fix.** [Provisos are gone](../names.md). A seeder that gives up at a file publishes the cause alone.

**Cost.** `await` no longer names the file. The seeder's standard error does.

**Test.** `faults/secrets/proviso-shows-a-private-path`.
