import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/** Compiles its own source for a while, and then needs most of its heap. */
public class Builder {
  static final List<byte[]> KEPT = new ArrayList<>();

  public static void main(String[] args) throws Exception {
    long end = System.nanoTime() + Long.parseLong(args[1]) * 1_000_000_000L;
    for (; System.nanoTime() < end; Thread.sleep(5)) {
      ToolProvider.getSystemJavaCompiler()
          .run(null, null, null, "-d", "out", "-proc:none", args[0]);
    }
    int megabytes = Integer.parseInt(args[2]);
    for (int i = 0; i < megabytes * 64; i++) {
      KEPT.add(new byte[16 << 10]);
    }
    System.out.println("held " + megabytes + " MB");
  }
}
