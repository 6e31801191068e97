package fleetwarm.node.cli;

import fleetwarm.client.GivenWords;
import fleetwarm.node.disk.DiskException;
import fleetwarm.node.disk.Exit;
import java.io.IOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The first argument is the command. The exit status is 1 for a failure and 2 for wrong usage. */
@Command(
    name = "fleetwarm",
    subcommands = {
      NodeCommand.class,
      ClusterCommand.class,
      RelayCommand.class,
      StatusCommand.class,
      SavingsCommand.class,
      MembersCommand.class,
      AwaitCommand.class,
      VouchCommand.class,
      RetireCommand.class,
      ExpireCommand.class,
      PinCommand.Pin.class,
      PinCommand.Unpin.class,
      ReseedCommand.class,
      RevokeCommand.class,
      KeygenCommand.class
    })
public final class Main {
  private static final String PATH_OPTIONS = "--(key-file|policy)";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    int status = commandLine().execute(withNames(args));
    if (Exit.isNeeded()) {
      Exit.now(status);
    }
    System.exit(status);
  }

  /** Paths stay as the locale has them. Three commands take no names at all. */
  private static String[] withNames(String[] args) {
    String[] words = args.clone();
    for (int i = 1; i < args.length && !args[0].matches("node|cluster|keygen"); i++) {
      if (!args[i - 1].matches(PATH_OPTIONS) && !args[i].matches("(?s)" + PATH_OPTIONS + "=.*")) {
        words[i] = GivenWords.asName(args, i);
      }
    }
    return words;
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .setParameterExceptionHandler(Main::onWrongUsage)
        .setExecutionExceptionHandler(Main::onFailure);
  }

  private static int onWrongUsage(ParameterException wrong, String[] args) {
    CommandLine command = wrong.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + wrong.getMessage() + ". See '" + name + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int onFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(failure instanceof IOException
        || failure instanceof DiskException
        || failure instanceof IllegalArgumentException)) {
      throw failure;
    }
    // The message of a file system's exception is often the bare path.
    Object cause = failure instanceof FileSystemException ? failure : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + cause);
    return CommandLine.ExitCode.SOFTWARE;
  }
}
