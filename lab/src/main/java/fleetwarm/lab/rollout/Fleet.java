package fleetwarm.lab.rollout;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.report.Results;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Starts the members of a plan, on one of the two runtimes. */
interface Fleet {
  Instance cached(Member member, Cores core, Cache cache) throws IOException;

  Instance cacheFree(Member member, Cores core) throws IOException;

  /** Starts a canary for each member, hands it to the watcher, and returns once all have ended. */
  List<Outcome> seed(
      List<Member> members,
      List<Cores> cores,
      Cache cache,
      Patience patience,
      Consumer<Instance> watcher)
      throws IOException, InterruptedException;

  /** Asks the cache for each publish that this fleet's instances were told is saved. */
  Results.Audit audit(Cache cache, List<Run> runs, Clock clock)
      throws IOException, InterruptedException;
}
