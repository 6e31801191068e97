# `close` on an interrupted thread saved nothing

**Found by** a model reviewer.

**Showed as.** A thread with its interrupt set closed a client, and 1,000 waiting publishes were abandoned beside a sound cache.

**Cause.** The first wait of the flush threw at once.

**Fix.** `close` clears the interrupt, and sets it again at its end. One that comes meanwhile still ends the wait.

**Cost.** Such a thread waits as any other does.

**Test.** `PublishTest`.
