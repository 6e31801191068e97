import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Prints its fee, and starts a worker with its own options, which prints its fee too. */
public class Main {
  public static void main(String[] arguments) throws Exception {
    System.out.println(arguments[0] + " has the fee " + Integer.getInteger("fee", 0));
    if (arguments[0].equals("parent")) {
      List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
      System.out.println(options);
      List<String> command =
          new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
      options.stream().filter(option -> option.startsWith("-")).forEach(command::add);
      command.addAll(List.of("-cp", "classes", "Main", "worker"));
      new ProcessBuilder(command).inheritIO().start().waitFor();
    }
  }
}
