package fleetwarm.hotspot.heat;

import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Samples a seeder while it serves on the code that it has published, and draws heat maps. */
public final class Survey {
  private static final long TICK_NS = 3_900_000;

  /** After a tick that found no thread in C2's code, the next comes later, up to this. */
  private static final long LONGEST_TICK_NS = 30_000_000;

  /** Fewer methods fit the processor's tables of pages wherever they lie. */
  private static final int LEAST_METHODS = 500;

  /** Fewer samples would leave much of the hot code for cold. */
  private static final int LEAST_SAMPLES = 2000;

  /** More would find nothing new, so the survey ends. */
  private static final int MOST_SAMPLES = 32_000;

  private static final class Method {
    final long name;

    /** Those that were taken before it had code do not count against it. */
    final int samplesBefore;

    boolean isSeen;
    int charges;

    Method(long name, int samplesBefore) {
      this.name = name;
      this.samplesBefore = samplesBefore;
    }
  }

  private final List<Method> methods = new ArrayList<>();
  private final LongMap<Method> byName = new LongMap<>();
  private final LongMap<Method> byCompileId = new LongMap<>();
  private @Nullable Sampler sampler;
  private long tickNs = TICK_NS;
  private long nextTickNs = System.nanoTime();
  private int samples;
  private int samplesAtMap;

  /** Hears of published code. The method goes by its name, as in a {@link HeatMap}. */
  public void add(int compileId, long name) {
    Method method = byName.get(name);
    if (method == null) {
      method = new Method(name, samples);
      byName.put(name, method);
      methods.add(method);
    }
    byCompileId.put(compileId, method);
  }

  /** Returns how long it can wait for the next call. */
  public long work(long nowNs) {
    if (methods.size() < LEAST_METHODS || samples >= MOST_SAMPLES) {
      return Long.MAX_VALUE;
    }
    if (nowNs - nextTickNs >= 0) {
      sampler = sampler != null ? sampler : new Sampler();
      int before = samples;
      for (Sample sample : sampler.take()) {
        count(sample);
      }
      tickNs = samples > before ? TICK_NS : Math.min(tickNs * 5 / 4, LONGEST_TICK_NS);
      nextTickNs = nowNs + tickNs;
    }
    return nextTickNs - nowNs;
  }

  /**
   * Returns a map each time that the samples have doubled, and otherwise null.
   *
   * @param isLast whether any new sample is enough
   */
  public @Nullable HeatMap draw(boolean isLast) {
    if (samples < Math.max(LEAST_SAMPLES, isLast ? samplesAtMap + 1 : 2 * samplesAtMap)) {
      return null;
    }
    samplesAtMap = samples;
    HeatMap map = new HeatMap();
    for (Method method : methods) {
      if (method.isSeen) {
        map.add(method.name, HeatMap.WHOLE * method.charges / (samples - method.samplesBefore));
      }
    }
    return map;
  }

  /** Has the map drawn again, for a cache that has lost it. */
  public void forgetMaps() {
    samplesAtMap = 0;
  }

  private void count(Sample sample) {
    samples += sample.compileIds().length > 0 ? 1 : 0;
    for (int frame = 0; frame < sample.compileIds().length; frame++) {
      Method method = byCompileId.get(sample.compileIds()[frame]);
      if (method != null) {
        method.isSeen = true;
        method.charges += sample.charges(frame) ? 1 : 0;
      }
    }
  }
}
