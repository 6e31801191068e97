import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Manifest;

/** Starts a worker with its own JVM's options, and those that it is given. */
public class Parent {
  public static void main(String[] args) throws Exception {
    if (args[0].equals("worker")) {
      try (InputStream in = Parent.class.getResourceAsStream("/META-INF/MANIFEST.MF")) {
        System.out.println(new Manifest(in).getMainAttributes().getValue("Implementation-Version"));
      }
      return;
    }
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("java.home") + "/bin/java");
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of(args));
    command.addAll(List.of("-cp", "service.jar", "Parent", "worker"));
    int status = new ProcessBuilder(command).inheritIO().start().waitFor();
    System.out.println("the worker exits with " + status);
  }
}
