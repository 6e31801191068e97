# Without a writable `/dev/null`, an AOT cache was used unchecked

**Found by** a model, on a machine where only root could write to it.

**Showed as.** With `--aot`, the old classes of a replaced jar ran. A variable with a dot never reached the service.

**Cause.** The functions that check the cache and read the environment send their errors there, and so did not run. dash then left the launcher's plan half way, with the status 0.

**Fix.** Both close the stream instead. A plan counts only if it has its last line.

**Cost.** None.

**Test.** `faults/aot/aot-is-unchecked-without-dev-null`.
