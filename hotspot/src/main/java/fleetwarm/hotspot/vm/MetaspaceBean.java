package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/** The metaspace's memory pool, which keeps the limit that the user gave when we raise the flag. */
public final class MetaspaceBean {
  private MetaspaceBean() {}

  /** Has it report no amount above that limit, which {@code MemoryUsage} would refuse. */
  public static void keepWithinItsLimit() {
    Procedure p = new Procedure();
    Word usage = p.call(Unexported.METASPACE_POOL_USAGE, p.argument(0), p.argument(1));
    Word limit = p.load(usage, Unpublished.USAGE_LIMIT);
    for (int amount : new int[] {Unpublished.USAGE_USED, Unpublished.USAGE_COMMITTED}) {
      p.store(usage, amount, p.lesser(p.load(usage, amount), limit));
    }
    p.give(usage);
    Detours.override(Unexported.METASPACE_POOL_VTABLE, Unexported.METASPACE_POOL_USAGE, p.finish());
  }
}
