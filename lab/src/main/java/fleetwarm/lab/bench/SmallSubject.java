package fleetwarm.lab.bench;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.function.Supplier;

/** A service on the small runtime, whose instances use the first of their cores. */
record SmallSubject(Scratch scratch, Workload training, Supplier<Workload> timed)
    implements Subject {
  @Override
  public Instance cacheFree(Cores cores) throws IOException {
    return new Launcher(scratch, cores).cacheFree(0, timed.get());
  }

  @Override
  public Instance warm(Cores cores, Cache cache) throws IOException {
    return new Launcher(scratch, cores).cached(0, timed.get(), cache);
  }

  Instance interpreting(Cores cores) throws IOException {
    return new Launcher(scratch, cores).interpreting(0, timed.get());
  }

  @Override
  public Outcome seed(Cores cores, Cache cache, Patience patience)
      throws IOException, InterruptedException {
    return new Launcher(scratch, cores).seed(cache, training, patience);
  }

  @Override
  public double liveHeapMb(Instance instance) {
    return Double.NaN;
  }
}
