package fleetwarm.app;

/** A command line that cannot be run. The message says what is wrong, in one line. */
class UsageException extends Exception {
  UsageException(String message) {
    super(message);
  }

  /** The command line asks for help. */
  static final class HelpWanted extends UsageException {
    HelpWanted() {
      super("--help");
    }
  }
}
