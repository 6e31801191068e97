# Expiry took an AOT cache that an instance followed

**Found by** a model tester.

**Showed as.** With a policy of under an hour, `expire` dropped an AOT cache with its seeder's build, while an instance of another build ran from it.

**Cause.** Nobody asked whether an attachment was followed.

**Fix.** `expire` asks each node for the attachment's roll, and keeps it if one gives none, or lists an instance that is not gone. The census was tried first, and the case still failed.

**Cost.** An attachment that is spared stays until it has been unused for a day.

**Test.** `faults/aot/expiry-takes-a-followed-aot-cache`, which failed before the fix.
