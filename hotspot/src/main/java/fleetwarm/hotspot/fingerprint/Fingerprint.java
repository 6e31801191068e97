package fleetwarm.hotspot.fingerprint;

import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.zip.Entries;
import fleetwarm.codec.zip.Zip;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Traits;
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
  /** These choose among the classes of a multi-release jar. */
  private static final String[] CHOICE_OF_VERSIONS = {
    "jdk.util.jar.version", "jdk.util.jar.enableMultiRelease"
  };

  private final Launch launch;
  private final String name;
  private final File engine;
  private final Map<String, String> machine;
  private final Map<String, String> traits = new LinkedHashMap<>();
  private final @Nullable Coverage coverage;
  private ByteWriter hashed = new ByteWriter();
  private @Nullable Hash hash;
  private @Nullable File changed;

  /**
   * Reads nothing yet.
   *
   * @param name what the operator calls the release, or the empty string
   * @param engine the jar of our own classes
   * @param machine the JVM's traits that no code can be shared across, its build among them
   * @param seeds whether {@link #coverage} is wanted, which takes memory off the heap
   */
  public Fingerprint(
      Launch launch, String name, File engine, Map<String, String> machine, boolean seeds) {
    coverage = seeds ? new Coverage(launch) : null;
    this.launch = launch;
    this.name = name;
    this.engine = engine;
    this.machine = machine;
  }

  /** For an instance that turns seeder, and so must read its files again. */
  public Fingerprint withCoverage() {
    return new Fingerprint(launch, name, engine, machine, /* seeds= */ true);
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

  /** Reads the files now. After a failure {@link #get} tries again, and tells the cause. */
  public void tryToRead() {
    try {
      get();
    } catch (UncheckedIOException notYet) {
      // A file server may be back by then.
    }
  }

  /**
   * The parts of the fingerprint, for people. They hold no path and no JVM option's value. Those
   * that tell services apart come first.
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

  /** Code that was replaced before it was read, so that no other JVM has this build; or null. */
  public synchronized @Nullable File changedFile() {
    get();
    return changed;
  }

  /** The jars of agents, and what they have put on the boot class path. */
  public List<File> toolJars() {
    return launch.toolJars();
  }

  private Hash compute() throws IOException {
    hashed = new ByteWriter();
    Code code = new Code(launch, coverage);
    launch.addRootsTo(code, launch.sortedClassPath());
    Manifest mainJar = launch.mainJar();
    if (mainJar != null && !mainJar.attribute("Launcher-Agent-Class").isEmpty()) {
      code.beginKind("boot");
      code.addNamed(mainJar, "Boot-Class-Path");
    }
    if (JdkModules.haveOthersInImage()) {
      code.addImage(new File(launch.property("java.home"), "lib/modules"));
    }

    Map<String, String> parts = new LinkedHashMap<>();
    File moved = launch.start.movedRoot();
    parts.put(Traits.CODE, moved == null ? describe(code) : changed(moved));
    if (!name.isEmpty()) {
      parts.put(Traits.NAME, name);
    }
    Hash order = code.order();
    if (order != null) {
      parts.put("order of libraries", describe(order));
    }
    parts.put("module path", launch.hasModulePath() ? "given" : "none");
    for (String property : CHOICE_OF_VERSIONS) {
      if (!launch.property(property).isEmpty()) {
        parts.put(property, describe(Hash.of(launch.property(property).getBytes(Inode.PATHS))));
      }
    }
    parts.put("agents", agents());
    parts.put("fleetwarm", describeEngine());
    parts.putAll(machine);

    // Not a part: a load test's main class may seed the service's code.
    traits.put(Traits.MAIN_CLASS, launch.mainClass(mainJar));
    traits.putAll(parts);
    for (Map.Entry<String, String> part : parts.entrySet()) {
      hashed.string(part.getKey()).string(part.getValue());
    }
    return Hash.of(hashed.toByteArray());
  }

  /** In their order, which is that in which they change classes. */
  private String agents() throws IOException {
    StringBuilder agents = new StringBuilder();
    for (File file : launch.agentJars()) {
      Manifest jar = Manifest.of(file);
      String premain = jar.attribute("Premain-Class");
      if (!premain.startsWith("fleetwarm.")) {
        Code code = new Code(launch, coverage);
        code.addEntry(file);
        code.beginKind("boot");
        code.addNamed(jar, "Boot-Class-Path");
        agents.append(", ").append(premain, premain.lastIndexOf('.') + 1, premain.length());
        agents.append(' ').append(describe(code));
      }
    }
    for (String library : launch.agentLibraries()) {
      agents.append(", ").append(library);
    }
    return agents.isEmpty() ? "none" : agents.substring(2);
  }

  /** Maven has hashed our classes, and put the result first in their jar. */
  private String describeEngine() throws IOException {
    Inode inode = Inode.of(engine);
    if (inode == null) {
      return "absent";
    } else if (launch.start.isNew(engine, inode)) {
      return changed(engine);
    }
    try (CodeFile jar = new CodeFile(engine);
        Entries entry = new Zip(jar).entries(0)) {
      entry.moveTo(0);
      return describe(Hash.of(entry.read()));
    }
  }

  private String describe(Code code) {
    File file = code.changedFile();
    return file != null ? changed(file) : describe(code.digest());
  }

  /** People get the start of a digest, and the fingerprint all of it. */
  private String describe(Hash digest) {
    digest.write(hashed);
    return Long.toHexString(digest.prefix());
  }

  /** Nobody can tell any more which code runs, so this is a build of its own. */
  private String changed(File file) {
    changed = file;
    return "changed since the start, " + Long.toHexString(System.nanoTime());
  }
}
