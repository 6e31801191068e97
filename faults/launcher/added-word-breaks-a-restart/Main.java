import java.util.ArrayList;
import java.util.List;

/** Starts itself once more, from its command line or from the list of its arguments. */
public class Main {
  public static void main(String[] arguments) throws Exception {
    if (System.getenv("RESTARTED") != null) {
      System.out.println("restarted");
      return;
    }
    ProcessHandle.Info self = ProcessHandle.current().info();
    List<String> command = new ArrayList<>();
    if (arguments[0].equals("line")) {
      command.addAll(List.of("/bin/sh", "-c", self.commandLine().orElseThrow()));
    } else {
      command.add(self.command().orElseThrow());
      command.addAll(List.of(self.arguments().orElseThrow()));
    }
    ProcessBuilder child = new ProcessBuilder(command).inheritIO();
    child.environment().put("RESTARTED", "yes");
    System.exit(child.start().waitFor());
  }
}
