# Proviso shows a private path (open)

**Found by** a model.

**Shows as.** A seeder publishes the path of an undeclared plugin, so a reader sees the private setting from which the service made that path.

**Test.** `faults/secrets/proviso-shows-a-private-path`, an expected failure.
