# A lingering socket cuts a seeder's exit short

**Found by** a model tester, at 085ba762.

**J18, J26. Late exit.** A seeder ends 10 s after SIGTERM, where 6 are promised, and writes no `--stats` file. By reading, it also loses whatever it has not saved 10 s into an exit of its own.

**Trigger.** The service has set `SO_LINGER` on a connection that it accepted, and the caller has not taken all of the answer when the service ends.

**Cause.** `Ports.silence` closes each such socket with `dup3`. That waits for the linger time, which the end of a process does not. It runs on the `ExitHook`'s thread, which therefore stops putting off the `ExitDeadline`, and that calls `_exit` after 10 s.

**Seen.** 10.2 s, against 0.6 without `SO_LINGER` and 0.3 for plain `java`. The release before is right here, with 0.5 s.

**Fix.** `Ports` turns a lingering time off before it closes the socket. A time of 0, which asks for a reset, stays.

**Test.** `faults/seeder/lingering-socket-cuts-a-seeders-exit`.

**Cost.** One more system call for each socket.
