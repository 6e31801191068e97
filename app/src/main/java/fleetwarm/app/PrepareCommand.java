package fleetwarm.app;

import fleetwarm.app.classpath.PreparedBuilds;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;

/** The part of {@code fleetwarm prepare} that is about a build. The launcher makes the archive. */
final class PrepareCommand {
  private PrepareCommand() {}

  /** Returns the path of the file that it made, as a line. */
  static String run(Arguments arguments) throws UsageException, IOException {
    String classPath = null;
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      switch (option) {
        case "-cp", "-classpath", "--class-path" -> classPath = arguments.value();
        default -> throw arguments.unknownOption();
      }
    }
    arguments.expectEnd();
    if (classPath == null) {
      throw new UsageException("name the build, with -cp PATH");
    }
    try {
      return PreparedBuilds.ofLauncher().prepare(classPath) + "\n";
    } catch (OutOfMemoryError e) {
      throw new IOException("out of memory: prepare holds all of a build's classes at once", e);
    }
  }
}
