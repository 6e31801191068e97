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

  /**
   * Code falls out of use as C2 inlines it in its callers, so a map is of the latest samples. After
   * so many, all earlier ones count half, and there is a new map.
   */
  private static final int EPOCH_SAMPLES = 8000;

  /** Code that has not been seen for so many is cold. So many without new code end the survey. */
  private static final int RECENT_SAMPLES = 3 * EPOCH_SAMPLES;

  /** Only redeploys give a method so many compiles on average, and their old code is gone. */
  private static final int MOST_COMPILES = 8;

  private static final class Method {
    final long name;
    long seenAt = -RECENT_SAMPLES;

    /** Of the samples since it has had code: those before this epoch, and the first in this one. */
    int earlierSamples;

    long firstSample;
    int charges;
    int lastCompileId;

    Method(long name, long firstSample) {
      this.name = name;
      this.firstSample = firstSample;
    }

    int samplesUpTo(long sample) {
      return earlierSamples + (int) (sample - firstSample);
    }
  }

  private final List<Method> methods = new ArrayList<>();
  private final LongMap<Method> byName = new LongMap<>();
  private LongMap<Method> byCompileId = new LongMap<>();
  private @Nullable Sampler sampler;
  private long tickNs = TICK_NS;
  private long nextTickNs = System.nanoTime();
  private long samples;
  private long samplesAtMap;
  private long samplesAtNewMethod;

  /** Hears of published code. The method goes by its name, as in a {@link HeatMap}. */
  public void add(int compileId, long name) {
    Method method = byName.get(name);
    if (method == null) {
      method = new Method(name, samples);
      byName.put(name, method);
      methods.add(method);
      samplesAtNewMethod = samples;
    }
    method.lastCompileId = compileId;
    byCompileId.put(compileId, method);
    if (byCompileId.size() > MOST_COMPILES * methods.size()) {
      byCompileId = new LongMap<>();
      for (Method each : methods) {
        byCompileId.put(each.lastCompileId, each);
      }
    }
  }

  /**
   * Returns how long it can wait for the next call.
   *
   * @param activity hears of the samples too, unless it is null
   */
  public long work(@Nullable Activity activity, long nowNs) {
    boolean maps = methods.size() >= LEAST_METHODS && samples - samplesAtNewMethod < RECENT_SAMPLES;
    if (!maps && activity == null) {
      return Long.MAX_VALUE;
    }
    if (nowNs - nextTickNs >= 0) {
      sampler = sampler != null ? sampler : new Sampler();
      tickNs = Math.min(tickNs * 5 / 4, LONGEST_TICK_NS);
      for (Sample sample : sampler.take()) {
        tickNs = sample.compileIds().length > 0 ? TICK_NS : tickNs;
        if (maps) {
          count(sample);
        }
        if (activity != null) {
          activity.count(sample);
        }
      }
      nextTickNs = nowNs + tickNs;
    }
    return nextTickNs - nowNs;
  }

  /**
   * Returns a map each time that the samples have doubled or an epoch has passed, or else null.
   *
   * @param isLast whether any new sample is enough
   */
  public @Nullable HeatMap draw(boolean isLast) {
    long due = samplesAtMap + (isLast ? 1 : Math.min(samplesAtMap, EPOCH_SAMPLES));
    if (samples < Math.max(LEAST_SAMPLES, due)) {
      return null;
    }
    samplesAtMap = samples;
    HeatMap map = new HeatMap();
    for (Method method : methods) {
      if (samples - method.seenAt < RECENT_SAMPLES) {
        int share = HeatMap.WHOLE * method.charges / Math.max(1, method.samplesUpTo(samples));
        map.add(method.name, Math.min(share, HeatMap.WHOLE));
      }
    }
    return map;
  }

  /** Has the map drawn again, for a cache that has lost it. */
  public void forgetMaps() {
    samplesAtMap = 0;
  }

  void count(Sample sample) {
    if (sample.compileIds().length == 0) {
      return;
    }
    samples++;
    for (int frame = 0; frame < sample.compileIds().length; frame++) {
      Method method = byCompileId.get(sample.compileIds()[frame]);
      if (method != null) {
        method.seenAt = samples;
        method.charges += sample.charges(frame) ? 1 : 0;
      }
    }
    for (int i = 0; samples % EPOCH_SAMPLES == 0 && i < methods.size(); i++) {
      Method method = methods.get(i);
      method.earlierSamples = method.samplesUpTo(samples) / 2;
      method.firstSample = samples;
      method.charges /= 2;
    }
  }
}
