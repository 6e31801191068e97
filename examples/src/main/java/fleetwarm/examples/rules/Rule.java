package fleetwarm.examples.rules;

import fleetwarm.codec.ByteWriter;
import java.util.Map;

/**
 * While {@code feature} is on, an event with {@code attribute} over {@code limit} gets an action.
 */
public record Rule(String feature, String attribute, String limit, String action) {
  boolean fires(Map<String, Long> event, Settings settings) {
    Long bound = settings.limit(limit).value();
    return Boolean.TRUE.equals(settings.feature(feature).value())
        && bound != null
        && exceeds(event, bound);
  }

  boolean exceeds(Map<String, Long> event, long bound) {
    return event.getOrDefault(attribute, 0L) > bound;
  }

  void write(ByteWriter out) {
    out.string(feature).string(attribute).string(limit).string(action);
  }
}
