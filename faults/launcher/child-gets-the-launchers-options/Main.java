import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Prints its JVM's options. If there is an update, it installs that and starts itself again. */
public class Main {
  public static void premain(String options) {
    ManagementFactory.getRuntimeMXBean().getInputArguments();
  }

  public static void main(String[] arguments) throws Exception {
    System.out.println("fee " + Fees.fee());
    if (arguments[0].equals("options")) {
      System.out.println(ManagementFactory.getRuntimeMXBean().getInputArguments());
      System.out.println(System.getProperties().keySet().toString().contains("fleetwarm"));
    } else if (Files.exists(Path.of("update.jar"))) {
      Files.move(Path.of("update.jar"), Path.of("fees.jar"), StandardCopyOption.REPLACE_EXISTING);
      String line = ProcessHandle.current().info().commandLine().orElseThrow();
      Process child = new ProcessBuilder(List.of("/bin/sh", "-c", line)).inheritIO().start();
      System.out.println("the child exits with " + child.waitFor());
    }
  }
}
