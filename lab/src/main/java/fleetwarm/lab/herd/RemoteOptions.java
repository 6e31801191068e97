package fleetwarm.lab.herd;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names a running cache, and the made-up builds that it stores. */
final class RemoteOptions {
  private static final int SMALL_ROUTINES = 10;

  @Option(
      names = "--cache",
      paramLabel = "HOST:PORT,...",
      required = true,
      description = "A test cluster. The made-up builds stay in it.")
  String addresses = "";

  @Option(names = "--key-file", paramLabel = "FILE", required = true, description = "Its key.")
  String keyFile = "";

  @Option(names = "--builds", description = "Stored builds.")
  int builds = 4_500;

  @Option(names = "--whole-every", description = "One in so many has --routines, and the rest 10.")
  int wholeEvery = 100;

  @Option(names = "--routines", description = "Entries of a build. 4,200 are stored as 26 MB.")
  int routines = 4_200;

  SyntheticCache open() throws IOException {
    return new SyntheticCache(addresses, Path.of(keyFile), SyntheticBuild.Shape.STOCK);
  }

  int routinesOf(int build) {
    return build % wholeEvery == 0 ? routines : SMALL_ROUTINES;
  }
}
