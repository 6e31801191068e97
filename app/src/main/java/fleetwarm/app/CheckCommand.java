package fleetwarm.app;

import fleetwarm.app.classpath.BuildClasses;
import fleetwarm.runtime.ClassSource;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.check.ClassCheck;
import fleetwarm.runtime.model.Modules;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** {@code fleetwarm check}. */
final class CheckCommand implements ClassSource {
  private final BuildClasses build;
  private final @Nullable BuildClasses plugins;

  /** Each problem, and the classes and routines that have it. */
  private final Map<String, Set<String>> problems = new TreeMap<>();

  record Report(String text, boolean passed) {}

  private CheckCommand(BuildClasses build, @Nullable BuildClasses plugins) {
    this.build = build;
    this.plugins = plugins;
  }

  static Report run(Arguments arguments) throws UsageException, IOException {
    String classPath = ".";
    String pluginPath = null;
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      switch (option) {
        case "-cp", "-classpath", "--class-path" -> classPath = arguments.value();
        case "--plugin-path" -> pluginPath = arguments.value();
        default -> throw arguments.unknownOption();
      }
    }
    arguments.expectEnd();
    BuildClasses build = BuildClasses.read(classPath);
    if (build.names().isEmpty()) {
      throw new IOException("the class path " + classPath + " holds no classes");
    }
    return new CheckCommand(build, pluginPath == null ? null : BuildClasses.read(pluginPath))
        .check();
  }

  @Override
  public byte @Nullable [] buildClass(String internalName) {
    return build.classBytes(internalName);
  }

  @Override
  public byte @Nullable [] pluginClass(String internalName) {
    return plugins == null ? null : plugins.classBytes(internalName);
  }

  private Report check() {
    Set<String> names = new TreeSet<>(build.names());
    names.addAll(plugins == null ? Set.of() : plugins.names());
    names.removeIf(name -> name.endsWith("module-info") || name.startsWith("META-INF/"));
    Host host = new Host(Map.of(), Map.of(), System.out, System.err);
    Modules modules = new Guest(this, host).machine().modules;
    for (String name : names) {
      byte[] built = buildClass(name);
      byte[] classFile = built != null ? built : Objects.requireNonNull(pluginClass(name));
      ClassCheck.run(modules, name, classFile, this::add);
    }
    StringBuilder text = new StringBuilder();
    problems.forEach(
        (problem, places) -> {
          text.append(problem).append('\n');
          places.forEach(place -> text.append("  wanted by ").append(place).append('\n'));
        });
    text.append("Classes checked: %d. Problems: %d.\n".formatted(names.size(), problems.size()));
    return new Report(text.toString(), problems.isEmpty());
  }

  private void add(String problem, String place) {
    problems.computeIfAbsent(problem, key -> new TreeSet<>()).add(place);
  }
}
