# A slow download started over for ever

**Found by** a model tester, at e0f0cbc.

**Showed as.** A pack that took over 60 s never arrived while the build kept changing.

**Cause.** Node and client each ended an answer after 60 s. By then the node had replaced that pack, so the next answer began a new one.

**Fix.** Both let an answer go on while it makes headway.

**Cost.** A slow follower keeps a replaced pack's file open for longer. A download that breaks for another reason may still start over.

**Test.** `faults/client/slow-download-starts-over-for-ever`.
