package fleetwarm.lab.fuzz.jvm;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.fuzz.jvm.host.Callers;
import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.jvm.host.Pace;
import fleetwarm.lab.fuzz.jvm.host.Weaver;
import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.StockSystem;
import fleetwarm.lab.stock.Jdk;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import jdk.test.whitebox.WhiteBox;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Writes the jars and scripts of a batch. */
record Inputs(Path folder, List<Tenant> tenants, Setup setup, Jdk jdk) {
  static final String HOST = "host.jar";
  static final String BOOT = "boot.jar";
  static final String BUILDS = "builds.jar";
  static final String WEAVER = "weaver.jar";

  /** Keeps the programs out of all methods but their own, whose cached code inlines them. */
  static final String DIRECTIVES = "directives.json";

  /** Each call is made so often, so that a seeder's C2 has profiles which it trusts. */
  private static final int REPEATS = 24;

  /** A process's plugins and requests. */
  enum Past {
    PUBLISHER,
    /** Cut short at random, so that what follows in the publisher's surprises the code. */
    SEEDER,
    CONSUMER,
    /** These two have only the programs that stray, and the others have none of those. */
    STEADY,
    STRAYING;

    boolean consumes() {
      return this == CONSUMER || this == STRAYING;
    }

    boolean hasStrays() {
      return this == STEADY || this == STRAYING;
    }

    History of(Tenant tenant) {
      return consumes() ? tenant.scenario().consumer() : tenant.scenario().publisher();
    }

    String script() {
      return this + ".script";
    }

    String plugins() {
      return this + ".jar";
    }
  }

  void write() throws IOException {
    List<String> host = new ArrayList<>(List.of(Host.class.getPackageName() + ".Throwables"));
    List.of(Host.class, Jolts.class, Pace.class, Callers.class, Weaver.class, StockSystem.class)
        .forEach(type -> host.add(type.getName()));
    jar(HOST, copies(host));
    jar(BOOT, copies(List.of(Type.getInternalName(WhiteBox.class))));
    Map<String, byte[]> builds = firstClass("builds");
    tenants.forEach(tenant -> builds.putAll(tenant.moved(tenant.program().build())));
    jar(BUILDS, builds);
    Manifest agent = new Manifest();
    agent.getMainAttributes().putValue("Manifest-Version", "1.0");
    agent.getMainAttributes().putValue("Premain-Class", Weaver.class.getName());
    agent.getMainAttributes().putValue("Can-Redefine-Classes", "true");
    jar(WEAVER, agent, Weaving.classes(jdk));
    Files.writeString(folder.resolve(DIRECTIVES), directives());
    for (Past past : Past.values()) {
      Map<String, byte[]> plugins = firstClass("plugins");
      for (Tenant tenant : tenantsOf(past)) {
        String edition = past.of(tenant).edition();
        plugins.putAll(tenant.moved(tenant.program().plugins(edition)));
      }
      jar(past.plugins(), plugins);
      Files.write(folder.resolve(past.script()), script(past));
    }
  }

  /** A directive on inlining takes the place of the commands, so it repeats them. */
  private static String directives() {
    return """
        [{match: "%1$s*::*", Enable: true},
         {match: "*::*", inline: ["-%1$s*::*", "-%2$s::%3$s", "-%4$s::%5$s"]}]
        """
        .formatted(
            Jolts.GUESTS, Pace.class.getName(), Pace.HERALD, Jolts.class.getName(), Jolts.JOLT);
  }

  private List<Tenant> tenantsOf(Past past) {
    return tenants.stream().filter(tenant -> tenant.strays() == past.hasStrays()).toList();
  }

  private List<String> script(Past past) {
    List<String> script = new ArrayList<>();
    Map<Integer, List<String>> steps = new TreeMap<>();
    IntFunction<List<String>> stepAt =
        at -> steps.computeIfAbsent(at, step -> new ArrayList<>(List.of("pause")));
    setup.weavingOf(past).steps().forEach((type, at) -> stepAt.apply(at).add("weave " + type));
    for (Tenant tenant : tenantsOf(past)) {
      String name = tenant.name();
      History history = past.of(tenant);
      history
          .settings()
          .forEach((key, value) -> script.add("set " + name + " " + key + " " + value));
      int length = history.requests().size();
      if (past == Past.SEEDER) {
        length -= new Random(name.hashCode()).nextInt(length * 2 / 3);
      }
      for (int i = 0; i < length; i++) {
        String request = history.requests().get(i);
        int times = request.startsWith("call") ? REPEATS : 1;
        stepAt.apply(i).add("ask " + name + " " + times + " " + request);
      }
    }
    steps.values().forEach(script::addAll);
    return script;
  }

  private static Map<String, byte[]> firstClass(String inPackage) {
    String name = inPackage + "/" + Host.FIRST_CLASS;
    ClassWriter empty = new ClassWriter(0);
    empty.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    return new TreeMap<>(Map.of(name, empty.toByteArray()));
  }

  private static Map<String, byte[]> copies(List<String> classes) throws IOException {
    Map<String, byte[]> copies = new TreeMap<>();
    for (String type : classes) {
      String name = type.replace('.', '/');
      try (InputStream in = Inputs.class.getResourceAsStream("/" + name + ".class")) {
        copies.put(name, requireNonNull(in).readAllBytes());
      }
    }
    return copies;
  }

  private void jar(String name, Map<String, byte[]> classes) throws IOException {
    jar(name, new Manifest(), classes);
  }

  private void jar(String name, Manifest manifest, Map<String, byte[]> classes) throws IOException {
    try (var out =
        new JarOutputStream(
            new BufferedOutputStream(Files.newOutputStream(folder.resolve(name))), manifest)) {
      for (Map.Entry<String, byte[]> file : classes.entrySet()) {
        out.putNextEntry(new ZipEntry(file.getKey() + ".class"));
        out.write(file.getValue());
      }
    }
  }
}
