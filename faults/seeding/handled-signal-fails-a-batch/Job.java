import java.nio.file.Files;
import java.nio.file.Path;
import sun.misc.Signal;

/** Like a program with JLine or a progress bar, it hears when its terminal is resized. */
public class Job {
  static long sum;

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    Signal.handle(new Signal("WINCH"), signal -> System.out.println("resized"));
    System.out.println("started");
    for (int naps = 0; naps < 600 && !Files.exists(Path.of("go")); naps++) {
      Thread.sleep(100);
    }
    for (int i = 0; i < 30_000_000; i++) {
      sum += mix(i);
    }
  }
}
