package fleetwarm.examples.rules;

import java.util.HashMap;
import java.util.Map;

/** The state of one engine's process: the world that its claims are about. */
public final class Settings {
  private final Map<String, Setting<Boolean>> features = new HashMap<>();
  private final Map<String, Setting<Long>> limits = new HashMap<>();

  public Setting<Boolean> feature(String name) {
    return features.computeIfAbsent(name, unused -> new Setting<>());
  }

  public Setting<Long> limit(String name) {
    return limits.computeIfAbsent(name, unused -> new Setting<>());
  }
}
