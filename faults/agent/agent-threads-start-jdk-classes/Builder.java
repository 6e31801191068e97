import java.lang.instrument.Instrumentation;
import javax.tools.ToolProvider;

/** Compiles a source some times, and waits until its input ends. It is an idle agent too. */
public class Builder {
  public static void premain(String option, Instrumentation instrumentation) {}

  static int tally(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    int rounds = Integer.parseInt(args[1]);
    for (int i = 0; i < (rounds > 0 ? 3_000_000 : 100); i++) {
      tally(i);
    }
    for (int i = 0; i < rounds; i++) {
      ToolProvider.getSystemJavaCompiler()
          .run(null, null, null, "-d", "out", "-proc:none", args[0]);
    }
    System.in.read();
  }
}
