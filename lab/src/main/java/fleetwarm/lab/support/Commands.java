package fleetwarm.lab.support;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Runs a command whose options are picocli annotations. */
public final class Commands {
  private Commands() {}

  /** Parses the arguments, runs the command and ends the process with its status. */
  public static void runAndExit(Callable<Integer> command, String[] arguments) {
    System.exit(run(command, arguments));
  }

  /** Returns the command's status: 1 if it failed, 2 if the arguments were wrong. */
  public static int run(Callable<Integer> command, String... arguments) {
    CommandLine line = new CommandLine(command).setCaseInsensitiveEnumValuesAllowed(true);
    // An argument for a service's own "java" may start with @.
    line.setExpandAtFiles(false);
    addHelp(line);
    line.setExecutionExceptionHandler(
        (failure, failed, parsed) -> {
          if (!(failure instanceof LabException || failure instanceof IOException)) {
            throw failure;
          }
          String cause = failure instanceof LabException ? failure.getMessage() : "" + failure;
          System.err.println("fleetwarm: " + cause);
          return 1;
        });
    return line.execute(arguments);
  }

  private static void addHelp(CommandLine line) {
    line.getCommandSpec()
        .addOption(
            CommandLine.Model.OptionSpec.builder("-h", "--help")
                .usageHelp(true)
                .description("Show this help.")
                .build())
        .usageMessage()
        .showDefaultValues(true)
        .sortOptions(false)
        .abbreviateSynopsis(true)
        .width(100);
    line.getSubcommands().values().forEach(Commands::addHelp);
  }
}
