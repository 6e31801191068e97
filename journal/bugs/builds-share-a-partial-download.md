# Two builds shared one partial download

**Found by** a full run on an empty local repository.

**Showed as.** `integration` failed within a minute, as a `.pom.part` file was gone.

**Cause.** The checks run several Maven builds at once, each on several threads. Maven 3.8 gives a download that it may resume a fixed name, and whoever finishes first moves it away.

**Fix.** `.mvn/maven.config` switches resuming off, so each download has a file of its own.

**Cost.** A build's broken download starts over.

**Test.** None in the checks, as it takes an empty repository and a network.
