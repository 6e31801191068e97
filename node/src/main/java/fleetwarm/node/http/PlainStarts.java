package fleetwarm.node.http;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.BuildName;
import fleetwarm.protocol.Phrase;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.LinkedHashSet;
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

  /** docs/cold-starts.md explains them. */
  private static final Set<String> CAUSES =
      Set.of(
          "jdk",
          "machine",
          "collector",
          "debugger",
          "jvm-options",
          "fleetwarm-options",
          "key",
          "installation",
          "other");

  private final Counter starts;
  private final Gauge latest;

  /** Those that the node has no build of, the one that was counted longest ago first. */
  private final Set<String> strangers = new LinkedHashSet<>();

  private Set<String> known = Set.of();

  /** Both have the labels service and cause. */
  PlainStarts(Counter starts, Gauge latest) {
    this.starts = starts;
    this.latest = latest;
  }

  /** Takes the services that have builds here, whose series no stranger can displace. */
  synchronized void know(Set<String> services) {
    known.stream().filter(gone -> !services.contains(gone)).forEach(strangers::add);
    strangers.removeAll(services);
    known = services;
  }

  synchronized void count(String uri) {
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

  private String admit(String service) {
    if (!known.contains(service)) {
      strangers.remove(service);
      strangers.add(service);
    }
    while (strangers.size() > MOST_SERVICES) {
      String oldest = strangers.iterator().next();
      strangers.remove(oldest);
      for (String cause : CAUSES) {
        starts.remove(oldest, cause);
        latest.remove(oldest, cause);
      }
    }
    return service;
  }

  private static String valueOf(String parameter, Map<String, List<String>> query) {
    return query.getOrDefault(parameter, List.of("")).get(0);
  }
}
