package fleetwarm.app.classpath;

import java.io.IOException;
import java.io.PrintStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A build that {@code prepare} has copied into a table, from which each class is read when it is
 * wanted. If the table fails, the class path stands in, provided that it still holds this build.
 */
final class PreparedClasses implements Classes {
  private final ClassTable table;
  private final String classPath;
  private final PrintStream log;
  private @Nullable BuildClasses standIn;

  PreparedClasses(ClassTable table, String classPath, PrintStream log) {
    this.table = table;
    this.classPath = classPath;
    this.log = log;
  }

  @Override
  public synchronized byte @Nullable [] classBytes(String internalName) throws IOException {
    if (standIn == null) {
      try {
        return table.classBytes(internalName);
      } catch (IOException e) {
        standIn = readSameBuild("cannot use the prepared class path: " + e.getMessage());
      }
    }
    return standIn.classBytes(internalName);
  }

  @Override
  public boolean isSelfContained(String internalName) {
    return !table.toVerify.contains(internalName);
  }

  @Override
  public byte[] codeDigest() {
    return table.digest.clone();
  }

  @Override
  public long fileBytes() {
    return table.blockBytes();
  }

  private BuildClasses readSameBuild(String trouble) throws IOException {
    log.println("fleetwarm: " + trouble + PreparedBuilds.ADVICE);
    BuildClasses build = BuildClasses.read(classPath);
    if (!Arrays.equals(build.codeDigest(), table.digest)) {
      throw new IOException("the class path now holds another build than this instance runs");
    }
    return build;
  }
}
