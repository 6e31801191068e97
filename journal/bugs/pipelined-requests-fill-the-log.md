# Pipelined requests filled the log

**Found by** a model that reviewed the code of e0f0cbc.

**Showed as.** A caller with no key sent over 128 requests at once, and the node logged an error with a stack trace.

**Cause.** The node ignored such requests, but Netty went on decoding them, and throws at that depth.

**Fix.** A connection that is going to close decodes no more.

**Cost.** None.

**Test.** `BadRequestTest.requests_hundredsPipelined_getOneAnswerAndLogNoError`.
