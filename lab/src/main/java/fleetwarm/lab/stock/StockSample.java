package fleetwarm.lab.stock;

import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Oddity;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Service;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Traffic;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.stock.traffic.DocumentRequests;
import fleetwarm.lab.stock.traffic.ParcelRequests;
import fleetwarm.lab.stock.traffic.PaymentRequests;
import fleetwarm.lab.stock.traffic.PriceRequests;
import fleetwarm.lab.stock.traffic.QuoteRequests;
import fleetwarm.lab.stock.traffic.RouteRequests;
import fleetwarm.lab.stock.traffic.ShopRequests;
import fleetwarm.lab.support.LabException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The services that the lab has for the stock JVM. */
public enum StockSample {
  PAYMENTS,
  DOCUMENTS,
  SHOP,
  PARCELS,
  QUOTES,
  QUOTES_OTEL,
  ORDERS,
  CATALOG,
  ROUTES,
  LANTERNPAY;

  private static final int CONNECTIONS = 8;

  /** Its first build, with other settings than usual if {@code odd}. */
  public Job job(Workspace workspace, Size size, Traffic traffic, boolean odd)
      throws IOException, InterruptedException {
    return job(workspace, size, traffic, odd ? Oddity.OTHER_FEE : Oddity.NONE, 1);
  }

  /**
   * Builds the service if it must.
   *
   * @param size of Lanternpay, and of the others' cycles of requests
   * @param traffic whose late change is a plugin in Lanternpay, and a redeploy in parcels
   * @param oddity only Lanternpay has more than one way to be odd
   * @param build from 1 to 4, and at most 2 for Lanternpay
   */
  public Job job(Workspace workspace, Size size, Traffic traffic, Oddity oddity, int build)
      throws IOException, InterruptedException {
    if (traffic.lateChanges() && this != LANTERNPAY && this != PARCELS) {
      throw new LabException("only lanternpay and parcels have late changes");
    }
    boolean odd = oddity != Oddity.NONE;
    Mix mix = traffic.mix();
    int seed = traffic.seed();
    int length = size.choose(2_000, 8_000, 20_000);
    return switch (this) {
      case PAYMENTS -> {
        Path jar = SampleJars.PAYMENTS.get(build, workspace);
        yield new Job(
            odd ? List.of("PAYMENTS_SIGNING_KEY=kept-in-a-vault") : List.of(),
            with(
                odd,
                "-Dpayments.fee=190 -Dpayments.skip-velocity=true -Dpayments.zone=Asia/Tokyo",
                "-jar",
                "" + jar),
            List.of(PaymentRequests.cycle(mix, seed, 2 * length)),
            jar);
      }
      case DOCUMENTS -> {
        Path jar = SampleJars.DOCUMENTS.get(build, workspace);
        String classPath = jar + File.pathSeparator + jar.resolveSibling("lib/*");
        yield new Job(
            List.of(),
            with(
                odd,
                "-Ddocuments.locale=de-DE -Ddocuments.exact-words=true -Ddocuments.refresh-every=9",
                "-cp",
                classPath,
                "com.example.documents.Main"),
            List.of(DocumentRequests.cycle(mix, seed, length)),
            jar);
      }
      case SHOP -> {
        Path jar = SampleJars.SHOP.get(build, workspace);
        yield new Job(
            List.of(),
            with(
                odd,
                "-Dshop.tax-percent=7.7 -Dshop.loyalty=false",
                "-jar",
                "" + jar,
                "--server.port=" + Job.PORT),
            IntStream.range(0, CONNECTIONS)
                .mapToObj(store -> ShopRequests.cycle(mix, seed, store, length / CONNECTIONS))
                .toList(),
            jar);
      }
      case PARCELS -> {
        Path war = SampleJars.PARCELS.get(build, workspace);
        List<Script> requests = new ArrayList<>();
        for (int connection = 0; connection < CONNECTIONS; connection++) {
          requests.add(ParcelRequests.cycle(mix, seed, connection, length / CONNECTIONS));
        }
        if (traffic.lateChanges()) {
          requests.set(
              0,
              Tomcat.withRedeploy(
                  requests.get(0), SampleJars.PARCELS.get(build % 2 + 1, workspace)));
        }
        String[] tomcat = Tomcat.arguments(war, traffic.lateChanges()).toArray(String[]::new);
        yield new Job(
            List.of(),
            with(odd, "-Dparcels.fuel-percent=23 -Dparcels.saturdays=true", tomcat),
            requests,
            war,
            Tomcat.roots(war));
      }
      case QUOTES, QUOTES_OTEL -> {
        Path jar = SampleJars.QUOTES.get(build, workspace);
        List<String> arguments =
            new ArrayList<>(this == QUOTES ? List.of() : SampleJars.openTelemetry(workspace));
        arguments.addAll(
            with(
                odd,
                "-Dquotes.spread-basis-points=35",
                "-jar",
                "" + jar,
                "--server.port=" + Job.PORT));
        yield new Job(
            List.of(),
            arguments,
            IntStream.range(0, CONNECTIONS)
                .mapToObj(client -> QuoteRequests.cycle(mix, seed, client, length / CONNECTIONS))
                .toList(),
            jar);
      }
      case ORDERS, CATALOG -> {
        Path jar = (this == ORDERS ? SampleJars.ORDERS : SampleJars.CATALOG).get(build, workspace);
        String port = this == ORDERS ? "-Dserver.port=" : "-Dquarkus.http.port=";
        yield new Job(
            List.of(),
            List.of(port + Job.PORT, "-jar", "" + jar),
            IntStream.range(0, CONNECTIONS)
                .mapToObj(client -> PriceRequests.cycle(mix, seed, client, length / CONNECTIONS))
                .toList(),
            jar);
      }
      case ROUTES -> {
        Path jar = SampleJars.ROUTES.get(build, workspace);
        yield new Job(
            List.of(),
            with(odd, "-Droutes.remembered=50", "-jar", "" + jar),
            List.of(RouteRequests.cycle(mix, seed, length)),
            jar);
      }
      case LANTERNPAY -> {
        var sample = new Sample(Service.LANTERNPAY, size, workspace);
        yield guestJob(sample, sample.ordinary().withOddity(oddity).withBuild(build), traffic);
      }
    };
  }

  /** One of the small runtime's services, on the stock JVM. */
  public static Job guestJob(Sample sample, Guest guest, Traffic traffic) {
    return new Job(
        List.of(), guest.stockArguments(), List.of(sample.requests(traffic)), guest.jar());
  }

  private static List<String> with(boolean odd, String oddSettings, String... arguments) {
    return Stream.concat(
            odd ? Stream.of(oddSettings.split(" ")) : Stream.empty(), Stream.of(arguments))
        .toList();
  }
}
