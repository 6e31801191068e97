# A stalled boot publishes code from thin profiles

**Found by** a model that timed five seeders of payments, each on one core.

**Showed as.** Two of them published about 110 entries in their second second, and only then began to profile. Instances install such code first, and keep it.

**Cause.** The opening ended once the service's profiles had hardly grown for 400 ms. Beside C1, C2 and the reader, the main thread had a quarter of that time, and spent it in the JDK.

**Fix.** That still holds for a process that is all but idle. A busy one must use 1.5 s of processor time without growing.

**Cost.** A small, busy program publishes its first entries up to a second later.

**Test.** `SettlingTest.next_bootThatSharesItsCoreAndStallsForASecond_staysInTheOpening`.
