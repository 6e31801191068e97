# A large hosts file filled the heap

**Found by** a model tester, at e0f0cbc.

**Showed as.** With 150,000 lines in `/etc/hosts`, a service under `-Xmx64m` died.

**Cause.** Each lookup turned the whole file into lists of words.

**Fix.** It reads line by line, and keeps those that name the host.

**Cost.** None.

**Test.** `faults/client/large-hosts-file-fills-service-heap`.
