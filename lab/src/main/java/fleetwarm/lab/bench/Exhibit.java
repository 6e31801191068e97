package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import java.io.IOException;

/** A service that the demo can start, on one of the two runtimes. */
interface Exhibit {
  int leastSeconds();

  /** No cache-free run lasts longer. */
  int mostSeconds();

  Outcome seed(Cache cache) throws IOException, InterruptedException;

  Instance cacheFree() throws IOException;

  Instance warm(Cache cache) throws IOException;

  /** Where the code of this run came from, in a few words. */
  String describeCode(Outcome run);
}
