import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.util.spi.ToolProvider;

/**
 * A batch job with a buffer of 204 MiB. It compiles a file ten times, and returns or works on for
 * so many seconds.
 */
public class Batch {
  static ByteBuffer buffer;

  public static void main(String[] args) throws Exception {
    PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream());
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    for (int i = 0; i < 10; i++) {
      javac.run(nowhere, nowhere, "-proc:none", "-d", "made", args[0]);
      if (i == 4) buffer = ByteBuffer.allocateDirect(204 << 20);
    }
    for (int left = Integer.parseInt(args[1]); left > 0; left--) Thread.sleep(1000);
    System.out.println("done");
  }
}
