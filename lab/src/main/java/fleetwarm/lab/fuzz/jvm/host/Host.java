package fleetwarm.lab.fuzz.jvm.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import fleetwarm.lab.fuzz.program.StockSystem;
import java.io.IOException;
import java.io.Writer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs many programs in one JVM, a request of each in turn. Its arguments are a script, the jar of
 * the builds, that of the plugins, and the folder for its results.
 *
 * <p>A script's lines are "set PROGRAM NAME VALUE", "ask PROGRAM TIMES REQUEST", "weave CLASS" and
 * "pause".
 */
public final class Host {
  /** Each line is a program's name, a space and what it printed. */
  public static final String TRANSCRIPT = "transcript.txt";

  /** What the line starts with that comes before a request's answers. */
  public static final String REQUEST = "> ";

  /**
   * Stands for the error of calling an upgrade's {@code Impl} through an interface that it has
   * lost. Under plain java, the code of both C1 and C2 may let that call through. Cached code must
   * not.
   */
  public static final String MISSED_BY_HOTSPOT = "Impl has lost the interface";

  /** A class in each jar. Entries name a loader by its first class, and so not by a history. */
  public static final String FIRST_CLASS = "First";

  /**
   * HotSpot checks a class's methods in the order of their names' addresses. Which of two faults in
   * a plugin it reports therefore differs between runs of plain java too.
   */
  private static final Pattern UNVERIFIABLE =
      Pattern.compile("java\\.lang\\.(VerifyError|NoClassDefFoundError|.* overrides final method)");

  private static @Nullable URLClassLoader plugins;
  private static String program = "";

  private Host() {}

  public static void main(String[] arguments) throws Exception {
    ClassLoader builds = open(Path.of(arguments[1]), ClassLoader.getSystemClassLoader(), "builds");
    plugins = open(Path.of(arguments[2]), builds, "plugins");
    Path results = Path.of(arguments[3]);
    StockSystem.err = new Throwables();
    Pace pace = Pace.start();
    Jolts.start();
    try (Writer transcript = Files.newBufferedWriter(results.resolve(TRANSCRIPT))) {
      play(Files.readAllLines(Path.of(arguments[0])), builds, pace, transcript);
    }
    Jolts.save(results);
  }

  /**
   * Stands in for {@code Class.forName}, whose names lack the program's package. A class of the
   * package "own" gets a new loader each time.
   */
  public static Class<?> forName(String name) throws ClassNotFoundException {
    URLClassLoader usual = requireNonNull(plugins);
    ClassLoader loader =
        name.startsWith("own.") ? new URLClassLoader(usual.getURLs(), usual.getParent()) : usual;
    return Class.forName(program + "." + name, true, loader);
  }

  private static void play(List<String> script, ClassLoader builds, Pace pace, Writer transcript)
      throws Exception {
    Map<String, Map<String, String>> settings = new HashMap<>();
    Callers callers = new Callers();
    for (String line : script) {
      String[] words = line.split(" ", 4);
      if (words[0].equals("pause")) {
        pace.pause();
        continue;
      }
      if (words[0].equals("weave")) {
        Weaver.redefine(words[1]);
        continue;
      }
      program = words[1];
      StockSystem.settings = settings.computeIfAbsent(program, name -> new HashMap<>());
      if (words[0].equals("set")) {
        StockSystem.settings.put(words[2], words[3]);
      } else {
        callers.run(() -> ask(builds, Integer.parseInt(words[2]), words[3]));
        write(words[3], transcript);
      }
    }
  }

  private static int ask(ClassLoader builds, int times, String request)
      throws ReflectiveOperationException {
    Method handle = builds.loadClass(program + ".a.Main").getMethod("handle", String.class);
    for (int i = 0; i < times; i++) {
      try {
        StockSystem.out.println(handle.invoke(null, request));
      } catch (InvocationTargetException e) {
        StockSystem.err.println(e.getCause());
      }
    }
    return times;
  }

  private static void write(String request, Writer transcript) throws IOException {
    String printed = StockSystem.printed.toString(UTF_8);
    if (request.startsWith("load ") && UNVERIFIABLE.matcher(printed).lookingAt()) {
      printed = "unverifiable";
    }
    for (String line : (REQUEST + request + "\n" + printed).split("\n")) {
      transcript.append(program).append(' ').append(line).append('\n');
    }
    StockSystem.printed.reset();
  }

  /** If the jar is on the class path too, the new loader defines nothing. */
  private static URLClassLoader open(Path jar, ClassLoader parent, String name)
      throws IOException, ClassNotFoundException {
    URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, parent);
    loader.loadClass(name + "." + FIRST_CLASS);
    return loader;
  }
}
