package fleetwarm.sharing.cli;

import fleetwarm.protocol.Run;
import java.util.List;

/** The options that say who vouches for a seeder's traffic, and which program is the service. */
public final class Evidence {
  /** What the operator's word is called in a run's notes. */
  public static final String OPERATOR = "the operator's word";

  /**
   * In a subshell, the command may {@code exit} or {@code exec}, and its $PPID is the seeder.
   * Another one waits for the end of the input, which comes however the seeder dies.
   */
  private static final String RUN_AND_TELL =
      "exec 3<&0 </dev/null; { read -r _ <&3; kill 0; } >/dev/null 2>&1 & exec 3<&-;"
          + " (eval \"set --; $1\") >&2; echo $?; kill -9 $!";

  private String command = "";
  private long requests;
  private String counter = "";
  private boolean batch;
  private String id = "";
  private String wanted = "";
  private boolean inherited;

  /** Takes {@code option} and its value, or returns false if it is none of these. */
  public boolean read(String option, Arguments arguments) throws UsageException {
    switch (option) {
      case "--while" -> command = text(option, arguments);
      case "--requests" -> requests = count(arguments.value());
      case "--run" -> id = id(text(option, arguments));
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Does the same for {@code fleetwarm java}, which knows less of its program. */
  public boolean readForJava(String option, Arguments arguments) throws UsageException {
    switch (option) {
      case "--counter" -> counter = text(option, arguments);
      case "--batch" -> batch = true;
      case "--program" -> wanted = text(option, arguments).replace(',', ' ');
      case "--inherited" -> inherited = true;
      default -> {
        return read(option, arguments);
      }
    }
    return true;
  }

  private static String text(String option, Arguments arguments) throws UsageException {
    String value = arguments.value();
    if (value.isBlank()) {
      throw new UsageException(option + " is empty");
    }
    return value;
  }

  private static long count(String value) throws UsageException {
    try {
      if (Long.parseLong(value) > 0) {
        return Long.parseLong(value);
      }
    } catch (NumberFormatException e) {
      // As for one that is too small.
    }
    throw new UsageException("--requests needs a whole number above 0, not '" + value + "'");
  }

  private static String id(String value) throws UsageException {
    if (!Run.isId(value)) {
      throw new UsageException(Run.ID_RULE);
    }
    return value;
  }

  /** Checks the small runtime's options. A command that ends by itself is a batch job. */
  public void check(boolean endsByItself) throws UsageException {
    batch |= endsByItself && command.isEmpty() && requests == 0;
    if ((batch ? 1 : 0) + (requests > 0 ? 1 : 0) + (command.isEmpty() ? 0 : 1) > 1) {
      throw new UsageException("give only one of --while, --requests and --batch");
    }
  }

  public void checkForJava() throws UsageException {
    check(/* endsByItself= */ false);
    if (counter.isEmpty() && requests > 0) {
      throw new UsageException("--requests N needs --counter URL");
    } else if (!counter.isEmpty()
        && !counter.startsWith("http://")
        && !counter.startsWith("https://")) {
      // With https the service starts all the same, and is told later that it cannot be read.
      throw new UsageException("--counter needs a URL that starts with http://");
    }
  }

  /** The shell command of {@code --while}, or the empty string. */
  public String command() {
    return command;
  }

  /**
   * What runs that command and prints its status. It must lead a process group, to which it sends
   * SIGTERM when its input ends.
   */
  public List<String> shell() {
    return List.of("/bin/sh", "-c", RUN_AND_TELL, "/bin/sh", command);
  }

  /** The count of {@code --requests}, or 0. */
  public long requests() {
    return requests;
  }

  /** What a {@link RequestCounter} takes, or the empty string without {@code --counter}. */
  public String counter() {
    return counter;
  }

  public boolean isBatch() {
    return batch;
  }

  /** The evidence that is asked for, or the empty string. It quotes no command, nor any URL. */
  public String source() {
    if (requests > 0) {
      return requests + " requests";
    } else if (!command.isEmpty()) {
      return "the status 0 of its --while command";
    }
    return batch ? "its own exit with 0" : "";
  }

  /** Whether nobody has said that the program which got these options is the service. */
  public boolean mayBeAnotherProgram() {
    return inherited && wanted.isEmpty();
  }

  /**
   * Whether {@code --program} rules this one out.
   *
   * @param line the main class or jar and its arguments, with spaces between them
   */
  public boolean excludes(String line) {
    return !wanted.isEmpty() && !isWanted(line) && !isWanted(withoutFolder(line));
  }

  private boolean isWanted(String line) {
    String words = line.replace(',', ' ');
    return wanted.endsWith("*")
        ? words.startsWith(wanted.substring(0, wanted.length() - 1))
        : words.equals(wanted);
  }

  private static String withoutFolder(String line) {
    return line.substring(line.lastIndexOf('/', (line + " ").indexOf(' ')) + 1);
  }

  /** The run of a seeder with this line. Its arguments may be secret, so it only counts them. */
  public Run begin(CacheOptions cache, String line, long startedAtMs) {
    String[] words = withoutFolder(line).split(" ", -1);
    String program = mayBeAnotherProgram() ? words[0] + "/" + (words.length - 1) : "";
    String run = id.isEmpty() ? cache.runOfEnvironment() : id;
    return new Run(
        cache.name(), cache.cohort(), startedAtMs, run, program, Run.State.WAITING, source());
  }
}
