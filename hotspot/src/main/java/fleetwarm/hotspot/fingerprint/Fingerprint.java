package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What tells one build on one kind of JVM from another. It decides which entries an instance gets,
 * but not whether they are right: each claims the classes that it was compiled from, as loaded.
 */
public final class Fingerprint implements Supplier<Hash> {
  /** A service may lock its own jar at any moment. The JVM keeps these open as well. */
  private static final int KEPT_JARS = 8;

  private final Launch launch;
  private final File engine;
  private final Map<String, String> machine;
  private final Map<String, String> traits = new LinkedHashMap<>();
  private final @Nullable Coverage coverage;
  private @Nullable Hash hash;
  private boolean hasChanged;

  /**
   * Reads nothing yet.
   *
   * @param engine the jar of our own classes
   * @param machine the JVM's traits that no code can be shared across, its build among them
   * @param seeds whether {@link #coverage} is wanted, at eight bytes a class
   */
  public Fingerprint(Launch launch, File engine, Map<String, String> machine, boolean seeds) {
    coverage = seeds ? new Coverage(launch.start) : null;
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

  /** The files that went into a seeder's fingerprint. One thread may use it. */
  public Coverage coverage() {
    get();
    return Objects.requireNonNull(coverage);
  }

  /**
   * Tells whether code was replaced before it could be read, so that no other JVM has this build.
   */
  public synchronized boolean hasChanged() {
    get();
    return hasChanged;
  }

  /** The jars of agents, and what they have put on the boot class path. */
  public List<File> toolJars() {
    return launch.toolJars();
  }

  private Hash compute() throws IOException {
    Code code = new Code(launch.start, coverage);
    code.keepOpen(KEPT_JARS);
    TomcatContexts tomcat = TomcatContexts.read(launch, code);
    launch.addRootsTo(code, launch.sortedClassPath());
    if (tomcat != null) {
      tomcat.addTo(code);
    }
    Jar mainJar = launch.mainJar();
    new Layouts(launch, mainJar).addTo(code);
    Code own = new Code(launch.start, null);
    own.addEntry(engine);

    Map<String, String> parts = new LinkedHashMap<>();
    parts.put("code", launch.start.rootsAreInPlace() ? describe(code) : changed());
    parts.put("module path", launch.hasModulePath() ? "given" : "none");
    parts.put("agents", agents());
    parts.put("fleetwarm", describe(own));
    parts.putAll(machine);

    // Not a part: a load test's main class may seed the service's code.
    traits.put("main class", launch.mainClass(mainJar));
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
    for (File file : launch.agentJars()) {
      Jar jar = Jar.of(file);
      String name = jar.attribute("Premain-Class");
      if (!name.startsWith("fleetwarm.")) {
        Code code = new Code(launch.start, coverage);
        code.addEntry(file);
        code.addNamed(jar, "Boot-Class-Path");
        agents.append(", ").append(name, name.lastIndexOf('.') + 1, name.length());
        agents.append(' ').append(describe(code));
      }
    }
    for (String library : launch.agentLibraries()) {
      agents.append(", ").append(library);
    }
    return agents.isEmpty() ? "none" : agents.substring(2);
  }

  private String describe(Code code) {
    return code.hasChanged() ? changed() : Long.toHexString(code.digest());
  }

  /** Nobody can tell any more which code runs, so this is a build of its own. */
  private String changed() {
    hasChanged = true;
    return "changed since the start, " + Long.toHexString(System.nanoTime());
  }
}
