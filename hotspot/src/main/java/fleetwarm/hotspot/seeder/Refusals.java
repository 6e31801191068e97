package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Refusal;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The compiles that gave no entry, for statistics and explanations. Any thread may call it. */
final class Refusals {
  private static final int MAX_REMEMBERED = 2000;
  private static final int MAX_LISTED = 40;

  private final long[] counts = new long[Refusal.Reason.values().length];
  private final Map<String, String> byMethod = new LinkedHashMap<>();
  private long recompiles;

  /** The compile is tried again if {@code again}. */
  synchronized void add(String method, Refusal refusal, boolean again) {
    recompiles += again ? 1 : 0;
    counts[refusal.reason.ordinal()] += again ? 0 : 1;
    if (byMethod.size() < MAX_REMEMBERED && refusal.reason != Refusal.Reason.LOOP) {
      byMethod.put(method, refusal.getMessage() + (again ? "; it is compiled again" : ""));
    }
  }

  synchronized void shared(String method) {
    byMethod.remove(method);
  }

  synchronized String explain(String filter) {
    StringBuilder text = new StringBuilder();
    int listed = 0;
    for (Map.Entry<String, String> refusal : byMethod.entrySet()) {
      if (refusal.getKey().contains(filter) && listed++ < MAX_LISTED) {
        text.append(refusal.getKey())
            .append("\n  is not shared: ")
            .append(refusal.getValue())
            .append('\n');
      }
    }
    return listed == 0
        ? "It has refused no method"
            + (filter.isEmpty() ? "" : " whose name contains \"" + filter + "\"")
            + ".\n"
        : text + (listed > MAX_LISTED ? "... and " + (listed - MAX_LISTED) + " more.\n" : "");
  }

  synchronized void addTo(Map<String, Number> statistics) {
    statistics.put("recompiled", recompiles);
    for (Refusal.Reason reason : Refusal.Reason.values()) {
      if (counts[reason.ordinal()] > 0) {
        statistics.put(
            "not_shared_" + reason.name().toLowerCase(Locale.ROOT), counts[reason.ordinal()]);
      }
    }
  }
}
