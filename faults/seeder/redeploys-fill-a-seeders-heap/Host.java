import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Deploys many plugins at once, drops them, and then redeploys one again and again. */
public class Host {
  static int sum;

  static ClassLoader deploy() throws Exception {
    try (var loader = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()})) {
      Constructor<?> maker = loader.loadClass("Rules").getConstructor();
      IntUnaryOperator rules = (IntUnaryOperator) maker.newInstance();
      for (int burst = 0; burst < 5; burst++) {
        for (int i = 0; i < 6_000; i++) sum += rules.applyAsInt(i);
        Thread.sleep(30);
      }
      return loader;
    }
  }

  static long compiles() throws Exception {
    try (var lines = Files.lines(Path.of("installs.log"))) {
      return lines.filter(line -> line.contains("(4) Rules")).count();
    }
  }

  static void countObjects(String file) throws Exception {
    String tool = System.getProperty("java.home") + "/bin/jcmd";
    new ProcessBuilder(tool, "" + ProcessHandle.current().pid(), "GC.class_histogram")
        .redirectOutput(Path.of(file).toFile())
        .start()
        .waitFor();
  }

  public static void main(String[] args) throws Exception {
    List<ClassLoader> all = new ArrayList<>();
    while (compiles() < 2_500) all.add(deploy());
    countObjects("before");
    all.clear();
    for (long enough = compiles() + 2_100; compiles() < enough; deploy()) System.gc();
    countObjects("after");
  }
}
