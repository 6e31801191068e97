import java.io.OutputStream;
import java.io.PrintStream;
import java.util.spi.ToolProvider;

/** Works for a while, and then fills its heap slowly, as a cache does. */
public class Late {
  static final byte[][] HELD = new byte[3500][];

  public static void main(String[] args) throws Exception {
    PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream());
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    for (int i = 0; i < 40; i++) {
      javac.run(nowhere, nowhere, "-d", "made", args[0]);
    }
    for (int i = 0; i < HELD.length; i++) {
      HELD[i] = new byte[100 << 10];
      if (i % 100 == 0) javac.run(nowhere, nowhere, "-d", "made", args[0]);
    }
    Thread.sleep(1000);
    Runtime.getRuntime().halt(0); // A seeder would compile for a while.
  }
}
