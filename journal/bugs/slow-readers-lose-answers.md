# `serve` cut off answers once 32 MiB were unsent

**Found by** a model reviewer.

**Showed as.** Forty clients asked for 12 MB each, and read a moment later. Some got a 200 and part of its body, though the guest had done their requests.

**Cause.** Past its limit the server freed memory by closing connections, those with an answer under way too.

**Fix.** It drops no answer for its size. While the unsent ones, without the largest, pass 32 MiB, requests for the guest wait, with no deadline. Probes and metrics are answered.

**Cost.** Clients that do not read can hold up the guest's other requests, for the 10 s that an answer may take.

**Test.** `faults/slow-readers-lose-answers`.
