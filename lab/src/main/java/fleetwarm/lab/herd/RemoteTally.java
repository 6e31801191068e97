package fleetwarm.lab.herd;

import fleetwarm.lab.herd.Ledger.Kind;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Joins the ledgers of all shares, and fails unless every follower got every entry. */
@Command(name = "tally", description = "Prints the delays of all shares, and checks deliveries.")
final class RemoteTally implements Callable<Integer> {
  @Option(names = "--cuts", split = ",", description = "The seconds at which periods begin.")
  List<Integer> cuts = new ArrayList<>(List.of(0));

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Each share's --out.")
  List<Path> files = new ArrayList<>();

  private final Ledger ledger = new Ledger();

  @Override
  public Integer call() throws IOException {
    for (Path file : files) {
      ledger.addAll(file);
    }
    Delays.printHeading();
    for (int i = 0; i < cuts.size(); i++) {
      System.out.println("from " + cuts.get(i) + " s");
      print(1_000L * cuts.get(i), i + 1 < cuts.size() ? 1_000L * cuts.get(i + 1) : Long.MAX_VALUE);
    }
    long due = 0;
    long amiss = ledger.count(Kind.PUBLISH) - ledger.count(Kind.SAVE);
    for (Ledger.Key key : ledger.sums.keySet()) {
      if (key.kind() == Kind.SAVE) {
        long followers = ledger.get(Kind.FOLLOWER, key.build(), 0).count();
        due += followers;
        amiss += Math.abs(followers - ledger.get(Kind.DELIVERY, key.build(), key.number()).count());
      }
    }
    System.out.printf(
        "%,d followers, of which %,d booted late; %,d of %,d deliveries, and %,d of wrong code%n",
        ledger.count(Kind.FOLLOWER),
        ledger.count(Kind.UNBOOTED),
        ledger.count(Kind.DELIVERY),
        due,
        ledger.count(Kind.WRONG_CODE));
    if (amiss != 0) {
      throw new LabException(amiss + " saves or deliveries are missing, or came unasked");
    }
    return 0;
  }

  private void print(long fromMs, long toMs) {
    List<Ledger.Key> saves = new ArrayList<>();
    List<Ledger.Key> starts = new ArrayList<>();
    List<Ledger.Key> lags = new ArrayList<>();
    Map<Kind, List<Ledger.Key>> rows = Map.of(Kind.SAVE, saves, Kind.START, starts, Kind.LAG, lags);
    ledger.sums.forEach(
        (key, sum) -> {
          long atMs = key.kind() == Kind.SAVE ? sum.mostMs() : 1_000L * key.number();
          List<Ledger.Key> row = rows.get(key.kind());
          if (row != null && atMs >= fromMs && atMs < toMs) {
            row.add(key);
          }
        });
    print("save", saves, key -> ms(Kind.SAVE, key) - ms(Kind.PUBLISH, key));
    saves.removeIf(key -> ledger.get(Kind.DELIVERY, key.build(), key.number()).count() == 0);
    print("saved to last feed", saves, key -> ms(Kind.DELIVERY, key) - ms(Kind.SAVE, key));
    print("a start's pack", starts, key -> ms(Kind.START, key));
    print("the load's own lag", lags, key -> ms(Kind.LAG, key));
  }

  private long ms(Kind kind, Ledger.Key of) {
    return ledger.get(kind, of.build(), of.number()).mostMs();
  }

  private static void print(String title, List<Ledger.Key> keys, ToLongFunction<Ledger.Key> ms) {
    Delays delays = new Delays();
    keys.forEach(key -> delays.add(ms.applyAsLong(key), 1));
    delays.print(title);
  }
}
