import java.nio.file.*;

/** Calls all steps in its boot, and then only the hot ones until a file is there. */
public class Steps {
  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum = Generated.all(i);
    System.in.read();
    for (Path stop = Path.of(args[1]); !Files.exists(stop); )
      for (int i = 0; i < 1_000_000; i++) Generated.hot(i);
    System.out.println(sum + " " + Generated.all(7));
  }
}
