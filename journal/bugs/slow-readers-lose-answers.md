# `serve` cuts off answers once 32 MiB are unsent

**Found by** a model reviewer.

**Shows as.** Forty clients ask for 12 MB each, and read a moment later. Some get a 200 and part of its body, though the guest has done their requests. `Content-Length` shows the loss.

**Cause.** Past its limit the server frees memory by closing connections, those with an answer under way too.

**What failed.** Holding back the guest's requests while too much is unsent. The case then passed, but a model tester found three new bugs, and it was taken out.
Waiting requests had no bound and ended `serve` (`faults/small/waiting-requests-end-serve`), some never had their turn (`faults/small/waiting-request-starves`), and larger ones got 503 (`faults/small/paused-serve-refuses-requests`).

**Fix.** Requests and answers have separate limits, and an answer gets its room before its first byte is sent: past 32 MiB, in pages of one temporary file. So no request waits, and no descriptor is taken for each client.
The 10 s now count from a client's last progress. `transferTo` was not used, as the socket would go on reading a page that another answer may have taken.

**Test.** `faults/small/slow-readers-lose-answers`, and `ServerTest`.
