import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** A batch job with much hot code: it has the JDK's compiler compile a made-up class some times. */
public class Job {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] arguments) throws Exception {
    StringBuilder text =
        new StringBuilder("import java.util.*; import java.util.stream.*; class Made {");
    for (int i = 0; i < 40; i++) {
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
    Path folder = Files.createTempDirectory(Path.of("."), "job");
    Path source = Files.writeString(folder.resolve("Made.java"), text + "}");
    long sum = 0;
    for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
      sum +=
          ToolProvider.getSystemJavaCompiler()
              .run(null, null, null, "-proc:none", "-cp", "none", source.toString());
      for (int i = 0; i < 1_000_000; i++) sum += mix(i) & 1;
    }
    System.out.println("done " + sum);
  }
}
