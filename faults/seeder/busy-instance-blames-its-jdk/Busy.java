import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/**
 * A service with much hot code. While the file that it is given exists, it has the JDK's compiler
 * compile a made-up class.
 */
public class Busy {
  public static void main(String[] arguments) throws Exception {
    StringBuilder text =
        new StringBuilder("import java.util.*; import java.util.stream.*; class Made {");
    for (int i = 0; i < 20; i++) {
      text.append(
          """
          record R#(int a, String b) {}
          static Object m#(List<R#> l, Object o) {
            try { if (o instanceof R#(int a, String b)) return b + a; } finally { l.clear(); }
            return l.stream().filter(r -> r.a() > #).collect(Collectors.groupingBy(R#::b, Collectors.counting()));
          }
          """
              .replace("#", "" + i));
    }
    Path traffic = Path.of(arguments[0]);
    long end = System.nanoTime() + 200_000_000_000L;
    for (int worker = 0; worker < 3; worker++) {
      Path source =
          Files.writeString(
              Files.createTempDirectory(Path.of("."), "job").resolve("Made.java"), text + "}");
      new Thread(
              () -> {
                while (System.nanoTime() < end) {
                  if (Files.exists(traffic)) {
                    ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-cp", "none", source.toString());
                  } else {
                    java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
                  }
                }
              })
          .start();
    }
  }
}
