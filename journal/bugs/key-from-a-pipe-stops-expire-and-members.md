# With a key from a pipe, "expire" and "members add" or "remove" read it twice: they hang on a named pipe, and call any other empty (open)

**Found by** a model tester, at 160ad050.

**Promise:** S12. Any command takes its key from a pipe, which is read once.

**Severity:** hang.

**Trigger:** `expire`, `members add` or `members remove` with `--key-file` naming a pipe. With a named pipe they never end, so a timer's expiry neither runs nor exits with 1. With `<(command)` or standard input they exit with 1, and say that the file holds no key.

**Cause:** `KeyOption.read` in `node/cli` keeps nothing. `CacheOptions.connect` reads the key, and then `ExpireCommand.call` and `MembersCommand.change` read it again. Only the instances' `CacheOptions.readKey` was mended.

**Seen:** all six forms in 3 of 3 runs. Controls, with a file and with `status`: 0 of 3.

**Test.** `faults/keys/key-from-a-pipe-stops-expire-and-members`, an expected failure.
