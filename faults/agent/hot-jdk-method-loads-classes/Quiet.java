import java.lang.instrument.Instrumentation;

/** A service that uses next to nothing of the JDK, and an idle agent. */
public class Quiet {
  public static void premain(String option, Instrumentation instrumentation) {}

  static int tally(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      tally(i);
    }
    System.in.read();
  }
}
