package fleetwarm.node.cli;

import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "retire",
    sortOptions = false,
    customSynopsis = "fleetwarm retire --cache HOST:PORT,... (FINGERPRINT | --unused-for DURATION)",
    description = {
      "Drop all entries of a build, to free the disk or to purge bad ones.",
      "A node that is away cannot bring them back. Instances of the build go on running, and may "
          + "publish to it again, so a rollback still works."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 3fa85f6457174562",
      "  fleetwarm retire --cache a:7400,b:7400,c:7400 --unused-for 7d"
    })
final class RetireCommand implements Callable<Integer> {
  @Mixin CacheOptions cache = new CacheOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "FINGERPRINT",
      description = "A build as 'status' shows it, or its first 8 or more digits.")
  @Nullable String fingerprint;

  @Option(
      names = "--unused-for",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description = "Every build that no instance has used for so long: 90s, 15m, 12h, 7d.")
  @Nullable Duration unusedFor;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    if ((fingerprint == null) == (unusedFor == null)) {
      throw new ParameterException(command, "Give either a FINGERPRINT or --unused-for");
    }
    if (fingerprint != null && !fingerprint.matches("\\p{XDigit}{8,64}")) {
      throw new ParameterException(command, "A FINGERPRINT has 8 to 64 hex digits");
    }
    PrintWriter out = command.getOut();
    try (CacheAdmin admin = cache.connect()) {
      List<Hash> builds = choose(admin);
      for (Hash build : builds) {
        out.println("retired " + build + "; its epoch is now " + admin.retire(build));
      }
      if (builds.isEmpty()) {
        out.println("no build has been unused for that long");
      }
    }
    return 0;
  }

  private List<Hash> choose(CacheAdmin admin) throws IOException, InterruptedException {
    if (fingerprint != null && fingerprint.length() == 2 * Hash.BYTES) {
      return List.of(Hash.parse(fingerprint));
    }
    Survey survey = new Survey(admin.status());
    if (!survey.hasMajority()) {
      throw new IOException(
          "no majority of the cluster answered as ready; name all nodes, and see 'fleetwarm status'");
    }
    if (fingerprint != null) {
      return List.of(startingWith(fingerprint.toLowerCase(Locale.ROOT), survey));
    }
    long cutoffMs = System.currentTimeMillis() - Objects.requireNonNull(unusedFor).toMillis();
    return survey.builds().stream()
        .filter(build -> build.bytes() > 0 && build.lastUsedEpochMs() <= cutoffMs)
        .map(Build::fingerprint)
        .toList();
  }

  private static Hash startingWith(String digits, Survey survey) {
    List<Hash> matches =
        survey.builds().stream()
            .map(Build::fingerprint)
            .filter(build -> build.toString().startsWith(digits))
            .toList();
    if (matches.size() != 1) {
      throw new IllegalArgumentException(
          matches.size() + " builds start with " + digits + "; see 'fleetwarm status'");
    }
    return matches.get(0);
  }
}
