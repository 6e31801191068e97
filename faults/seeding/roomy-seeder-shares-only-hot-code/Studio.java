import java.io.OutputStream;
import java.io.PrintStream;
import java.util.spi.ToolProvider;

/** Makes garbage once, and then compiles a file now and then until it gets input. */
public class Studio {
  static byte[] scrap;

  public static void main(String[] args) throws Exception {
    Thread.sleep(3000); // A seeder reads the heap's use when its profiles have grown.
    for (int i = 0; i < 20_000; i++) scrap = new byte[32 << 10];
    System.gc();
    PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream());
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    while (System.in.available() == 0) {
      Thread.sleep(1000);
      javac.run(nowhere, nowhere, "-proc:none", "-d", "made", args[0]);
      System.gc();
    }
  }
}
