package fleetwarm.sharing.cli;

/** A command line that cannot be run. The message says what is wrong, in one line. */
public class UsageException extends Exception {
  public UsageException(String message) {
    super(message);
  }

  /** The command line asks for help. */
  public static final class HelpWanted extends UsageException {
    public HelpWanted() {
      super("--help");
    }

    /** A caller of this does not load the class merely by being verified. */
    static UsageException create() {
      return new HelpWanted();
    }
  }
}
