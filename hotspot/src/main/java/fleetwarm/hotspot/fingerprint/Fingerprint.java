package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What tells one build on one kind of JVM from another. It decides which entries an instance gets,
 * but not whether they are right: each claims the classes that it was compiled from, as loaded.
 */
public final class Fingerprint implements Supplier<Hash> {
  private final Launch launch;
  private final File engine;
  private final Map<String, String> machine;
  private final Map<String, String> traits = new LinkedHashMap<>();
  private @Nullable Hash hash;

  /**
   * Reads nothing yet.
   *
   * @param engine the jar of our own classes
   * @param machine the JVM's traits that no code can be shared across, its build among them
   */
  public Fingerprint(Launch launch, File engine, Map<String, String> machine) {
    this.launch = launch;
    this.engine = engine;
    this.machine = machine;
  }

  @Override
  public synchronized Hash get() {
    if (hash == null) {
      try {
        hash = compute();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the service's code: " + e.getMessage(), e);
      }
    }
    return hash;
  }

  /**
   * The parts of the fingerprint, for people. They hold no path and no option's value. Those that
   * tell services apart come first.
   */
  public synchronized Map<String, String> traits() {
    get();
    return new LinkedHashMap<>(traits);
  }

  private Hash compute() throws IOException {
    Code code = new Code(launch.startedAtMs());
    launch.addCodeTo(code);
    Code own = new Code(launch.startedAtMs());
    own.addEntry(engine);

    Map<String, String> parts = new LinkedHashMap<>();
    parts.put("code", hex(code.digest()));
    parts.put("module path", launch.hasModulePath() ? "given" : "none");
    parts.put("agents", agents());
    parts.put("fleetwarm", hex(own.digest()));
    parts.putAll(machine);

    // Not a part: a load test's main class may seed the service's code.
    traits.put("main class", launch.mainClass());
    traits.putAll(parts);
    ByteWriter out = new ByteWriter();
    for (Map.Entry<String, String> part : parts.entrySet()) {
      out.string(part.getKey()).string(part.getValue());
    }
    return Hash.of(out.toByteArray());
  }

  /** In their order, which is that in which they change classes. */
  private String agents() throws IOException {
    StringBuilder agents = new StringBuilder();
    for (File jar : launch.agentJars()) {
      String name = new Jar(jar).attribute("Premain-Class");
      if (!name.startsWith("fleetwarm.")) {
        Code code = new Code(launch.startedAtMs());
        code.addEntry(jar);
        agents.append(", ").append(name, name.lastIndexOf('.') + 1, name.length());
        agents.append(' ').append(hex(code.digest()));
      }
    }
    for (String library : launch.agentLibraries()) {
      agents.append(", ").append(library);
    }
    return agents.isEmpty() ? "none" : agents.substring(2);
  }

  private static String hex(long digest) {
    return Long.toHexString(digest);
  }
}
