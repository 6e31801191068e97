package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import java.io.IOException;

/** A service on one of the two runtimes, and the ways to start it. */
interface Subject {
  Instance cacheFree(Cores cores) throws IOException;

  Instance warm(Cores cores, Cache cache) throws IOException;

  /** Fills a cache from other requests than the timed ones. */
  Outcome seed(Cores cores, Cache cache, Patience patience)
      throws IOException, InterruptedException;

  /** Of an instance that rests. NaN if the runtime cannot tell. */
  double liveHeapMb(Instance instance) throws IOException, InterruptedException;
}
