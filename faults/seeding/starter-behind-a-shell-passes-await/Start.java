import java.nio.file.Files;
import java.nio.file.Path;

/** Starts the server in a second JVM, by the shell command that it is given. */
public class Start {
  public static void main(String[] args) throws Exception {
    System.exit(new ProcessBuilder("/bin/sh", "-c", args[0]).inheritIO().start().waitFor());
  }
}

class Server {
  static long sum;

  static int price(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] args) throws Exception {
    for (int round = 0; round < 1500 && !Files.exists(Path.of("stop")); round++) {
      for (int i = 0; i < 300_000; i++) {
        sum += price(i);
      }
      if (round == 40) {
        Files.createFile(Path.of("served"));
      }
      Thread.sleep(50);
    }
  }
}
