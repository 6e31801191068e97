package fleetwarm.node.http;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.Phrase;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Counts the starts that ran as plain java, as their launchers tell of them. That takes no key, so
 * it stores nothing, and a stranger can add only so many series. Any thread may call it.
 */
final class PlainStarts {
  static final String PATH = "/plain-starts";
  static final int MOST_SERVICES = 500;

  private static final Pattern SERVICE = Pattern.compile("\\p{Alnum}[\\w.-]{0,62}");

  /** docs/monitoring.md explains them. */
  private static final Set<String> CAUSES =
      Set.of(
          "jdk",
          "machine",
          "collector",
          "debugger",
          "jvm-options",
          "fleetwarm-options",
          "key",
          "installation");

  private final Counter starts;
  private final Gauge latest;
  private final Set<String> services = new HashSet<>();

  /** Both have the labels service and cause. */
  PlainStarts(Counter starts, Gauge latest) {
    this.starts = starts;
    this.latest = latest;
  }

  void count(String uri) {
    Map<String, List<String>> query;
    try {
      query = new QueryStringDecoder(uri).parameters();
    } catch (IllegalArgumentException e) {
      throw new MalformedException("the query has a '%' without two hex digits");
    }
    String told = valueOf("cause", query);
    String[] labels = {admit(serviceIn(query)), CAUSES.contains(told) ? told : "other"};
    latest.labelValues(labels).set(System.currentTimeMillis() / 1e3);
    starts.labelValues(labels).inc();
  }

  private static String serviceIn(Map<String, List<String>> query) {
    String ofKey = valueOf("service", query);
    String name = valueOf("name", query);
    String service = ofKey.isEmpty() ? BuildName.stemOf(Phrase.of(name)) : ofKey;
    return SERVICE.matcher(service).matches() ? service : "unknown";
  }

  private synchronized String admit(String service) {
    if (services.size() < MOST_SERVICES) {
      services.add(service);
    }
    return services.contains(service) ? service : "other";
  }

  private static String valueOf(String parameter, Map<String, List<String>> query) {
    return query.getOrDefault(parameter, List.of("")).get(0);
  }
}
