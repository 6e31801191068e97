package fleetwarm.lab.services;

import fleetwarm.lab.support.LabException;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A compiled guest program as one instance runs it.
 *
 * @param build 1 or 2
 */
public record Guest(Path folder, String mainClass, int build, Oddity oddity, int shard) {
  /** Shard numbers start here, so that all have as many digits. */
  public static final int FIRST_SHARD = 10_000;

  static final String PLUGINS = "plugins";
  static final String STOCK_REPLAY_JAR = "stock-replay.jar";

  public Guest withBuild(int otherBuild) {
    if (otherBuild > 2) {
      throw new LabException("a generated service has only the builds 1 and 2");
    }
    return new Guest(folder, mainClass, otherBuild, oddity, shard);
  }

  public Guest withOddity(Oddity otherOddity) {
    return new Guest(folder, mainClass, build, otherOddity, shard);
  }

  public Guest withShard(int otherShard) {
    return new Guest(folder, mainClass, build, oddity, otherShard);
  }

  public Path jar() {
    return folder.resolve(jarName(build));
  }

  public Path plugins() {
    return folder.resolve(PLUGINS);
  }

  /** The last arguments of {@code fleetwarm run}, {@code replay} and {@code serve}. */
  public List<String> arguments() {
    List<String> arguments = settings();
    arguments.addAll(List.of("-cp", jar().toString(), "--plugin-path", plugins().toString()));
    arguments.add(mainClass);
    return arguments;
  }

  /** The last arguments of a {@code java} that replays requests. */
  public List<String> stockArguments() {
    // Jars alone, as JDK 25 makes no AOT cache for a class path with a folder of classes.
    String classPath =
        String.join(
            File.pathSeparator,
            folder.resolve(STOCK_REPLAY_JAR).toString(),
            jar().toString(),
            folder.resolve(PLUGINS + ".jar").toString());
    List<String> arguments = settings();
    arguments.addAll(List.of("-cp", classPath, StockReplay.class.getName(), mainClass));
    return arguments;
  }

  List<String> settings() {
    List<String> settings = new ArrayList<>(oddity.settings());
    settings.add("-Dshard=" + shard);
    return settings;
  }

  static String jarName(int build) {
    return "build-" + build + ".jar";
  }
}
