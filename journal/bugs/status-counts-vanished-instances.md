# `status` counted an instance for two minutes after it fell silent

**Found by** a model tester, at e054201.

**Showed as.** A frozen instance was still counted as warm after 118 s.

**Cause.** A follower counted for as long as its connection was open, and an idle one is closed after 120 s.

**Fix.** It counts until its last request is a second older than the longest wait of 20 s.

**Cost.** An instance is not counted while it takes longer than that to read one answer.

**Test.** `faults/cluster/status-counts-vanished-instances`.
