# nginx lost the heartbeats

**Found by** a model reviewer, at cd585b2e.

**Showed as.** Behind nginx 1.22, an idle instance gave up a poll every second.

**Cause.** Heartbeats were `102` answers. They went to callers of HTTP/1.0 too, which RFC 9110 forbids, and nginx takes one for the final answer under either version.

**Fix.** A client asks for `application/http`, and gets the same bytes as the body of a streamed `200`. So only the framing is new, and the answer inside keeps its status and length. Any other caller of HTTP/1.0 gets no heartbeat and a short poll. A relay sends such a caller none either.

**Cost.** The client reads chunks. Clients of cd585b2e still get `102` over HTTP/1.1, and poll once a second behind an nginx that is set to that version.

**Test.** `faults/client/nginx-loses-heartbeats`, which fails on cd585b2e, `ChunkedInputTest` and `HeartbeatTest`.
