package fleetwarm.lab.stock;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The options that pick a service for the stock JVM, a sample or the user's own, and its traffic.
 */
public final class JobOptions {
  @Option(names = "--service", description = "One of ${COMPLETION-CANDIDATES}.")
  StockSample sample = StockSample.PAYMENTS;

  @Option(
      names = "--size",
      description = "Of Lanternpay, and of the cycles of requests: ${COMPLETION-CANDIDATES}.")
  Size size = Size.FULL;

  @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES}.")
  Mix mix = Mix.RETAIL;

  @Option(
      names = "--seeder-mix",
      description =
          "The mix of the seeder and of AOT training, if it is another. Their requests always differ from the timed ones.")
  @Nullable Mix seederMix;

  @Option(names = "--odd-seeder", description = "Give those two other settings as well.")
  boolean oddSeeder;

  @Option(
      names = "--late-changes",
      description = "Once it is hot, parcels is redeployed, and Lanternpay loads a plugin.")
  boolean lateChanges;

  @Option(
      names = "--requests",
      paramLabel = "FILE",
      description =
          "For your own service: lines to send over and over. For HTTP, one file for each connection, with lines METHOD PATH [JSON].")
  List<Path> requests = new ArrayList<>();

  @Option(
      names = "--seeder-requests",
      paramLabel = "FILE",
      description = "The same for the seeder and for AOT training (default: --requests).")
  List<Path> seederRequests = new ArrayList<>();

  @Parameters(
      paramLabel = "JAVA_ARGUMENT",
      description =
          "Your own service. It answers each line of its input with a line, or else serves HTTP on "
              + Job.PORT
              + ".")
  List<String> arguments = new ArrayList<>();

  public Job timed(Workspace workspace) throws IOException, InterruptedException {
    return isOwn()
        ? Job.own(arguments, requests)
        : sample.job(workspace, size, new Traffic(mix, 2, lateChanges), false);
  }

  public Job training(Workspace workspace) throws IOException, InterruptedException {
    return isOwn()
        ? Job.own(arguments, seederRequests.isEmpty() ? requests : seederRequests)
        : sample.job(
            workspace, size, new Traffic(seederMix == null ? mix : seederMix, 1, false), oddSeeder);
  }

  @Override
  public String toString() {
    return isOwn()
        ? String.join(" ", arguments)
        : sample.name().toLowerCase(Locale.ROOT) + ", " + mix.cohort() + " mix";
  }

  private boolean isOwn() {
    if (arguments.isEmpty() && !(requests.isEmpty() && seederRequests.isEmpty())) {
      throw new LabException("--requests needs your service's arguments for java, after --");
    }
    return !arguments.isEmpty();
  }
}
