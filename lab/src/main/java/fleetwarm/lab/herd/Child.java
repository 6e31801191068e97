package fleetwarm.lab.herd;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One of this package's hidden commands, in a process of its own. */
final class Child {
  private final Process process;

  Child(Stage stage, Object... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(Launcher.script(), "lab", "herd"));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    process =
        stage.scratch.start(
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  /** Sends it one byte. */
  void prompt() throws IOException {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
  }

  void tell(String line) throws IOException {
    process.getOutputStream().write(line.getBytes(UTF_8));
    prompt();
  }

  String readLine() throws IOException {
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new LabException("a process that makes load failed");
    }
    return line;
  }
}
