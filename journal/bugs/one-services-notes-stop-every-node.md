# One service's notes stopped every node

**Found by** a model tester.

**Showed as.** After a publish of 600 notes with a text of 2 MB, each `status` ended all three nodes, also after a restart.

**Cause.** Only clients bounded a note, and `NoteReader` held all texts at once.

**Fix.** `NoteCheck` refuses a note of the wrong size or form, and more than 128 in a publish. `NoteReader` skips stored ones that are too large, reads each text once, and keeps about 48 MiB. Each service has 2 MiB of a status, and the status says so if it leaves builds out. `Readings` turns a bug in a reading request into a refusal.

**Cost.** A service with thousands of builds sees only those that were used last, until it retires some.

**Not chosen.** A limit on the notes that a build has would one day refuse the runs of a long-lived build. Cutting a build's notes in a status would let an expiry judge it by a part of its names, whereas a build that is left out is not dropped.

**Test.** `faults/keys/one-services-notes-stop-every-node`, and `NotesTest` for notes that are stored already.
