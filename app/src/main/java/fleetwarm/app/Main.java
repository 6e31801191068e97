package fleetwarm.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;

/** The entry point of the instance commands. The launcher sends the cache's commands elsewhere. */
public final class Main {
  private static final int USAGE_STATUS = 2;

  private Main() {}

  public static void main(String[] words) throws InterruptedException {
    if (words.length == 0) {
      System.err.print(Help.of(""));
      System.exit(USAGE_STATUS);
    }
    String command = words[0];
    try {
      dispatch(command, new Arguments(words));
    } catch (UsageException.HelpWanted e) {
      System.out.print(Help.of(command));
    } catch (UsageException e) {
      System.err.println(
          "fleetwarm: " + e.getMessage() + ". See 'fleetwarm " + command + " --help'.");
      System.exit(USAGE_STATUS);
    } catch (IOException e) {
      System.err.println("fleetwarm: " + e.getMessage());
      System.exit(1);
    }
  }

  private static void dispatch(String command, Arguments arguments)
      throws UsageException, IOException, InterruptedException {
    switch (command) {
      case "run", "replay", "serve" ->
          new Instance(InstanceOptions.parse(command, arguments)).start();
      case "explain" -> print(ExplainCommand.run(arguments));
      case "inspect" -> print(InspectCommand.run(arguments));
      case "check" -> {
        CheckCommand.Report report = CheckCommand.run(arguments);
        print(report.text());
        System.exit(report.passed() ? 0 : 1);
      }
      case "prepare" -> print(PrepareCommand.run(arguments));
      // The launcher runs these two itself, and comes here only for their help.
      case "java", "doctor", "--help", "-h", "help" -> throw new UsageException.HelpWanted();
      default -> {
        System.err.println("fleetwarm: no command '" + command + "'. See 'fleetwarm --help'.");
        System.exit(USAGE_STATUS);
      }
    }
  }

  private static void print(String text) {
    System.out.writeBytes(PlainText.lines(text).getBytes(UTF_8));
  }
}
