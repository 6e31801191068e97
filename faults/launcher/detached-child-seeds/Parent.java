import java.io.File;

/** Starts a child JVM through a shell that ends at once, and waits until the child has ended. */
public class Parent {
  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      return;
    }
    String java = System.getProperty("java.home") + "/bin/java";
    String child = "\"$0\" -XX:+UseSerialGC -Xmx64m -cp classes Parent child 2>child.err";
    new ProcessBuilder("sh", "-c", "(" + child + "; touch ended) >/dev/null &", java)
        .start()
        .waitFor();
    while (!new File("ended").exists()) {
      Thread.sleep(50);
    }
    System.out.println("the child wrote --stats: " + new File("stats.json").exists());
  }
}
