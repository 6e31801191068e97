package fleetwarm.lab.services.lanternpay;

import fleetwarm.lab.services.Mix;
import fleetwarm.lab.services.Zipf;
import java.util.List;
import java.util.Random;

/** Writes the payments of one traffic mix. */
final class Shoppers {
  private static final List<String> FOREIGN = List.of("EUR", "GBP", "SEK", "JPY");
  private static final int CARDS = 1024;
  private static final int ONE_LARGE_IN = 2_000;
  private static final int ONE_MISTAKE_IN = 5_000;

  private record Habits(int medianAmount, double onlineShare, double foreignShare) {}

  private final int flows;
  private final Mix mix;
  private final Habits habits;
  private final Random random;

  Shoppers(int flows, Mix mix, Random random) {
    this.flows = flows;
    this.mix = mix;
    this.random = random;
    this.habits =
        switch (mix) {
          case RETAIL -> new Habits(2_500, 0.45, 0.4);
          case TRAVEL -> new Habits(9_000, 0.6, 0.7);
          case GAMING -> new Habits(900, 0.85, 0.5);
        };
  }

  /** About so many payments, and the settlement that empties the ledger. */
  StringBuilder batch(int payments) {
    StringBuilder lines = new StringBuilder();
    for (int flow : Zipf.deal(flows, payments, mix, random)) {
      appendPayment(lines, flow);
      if (random.nextInt(ONE_MISTAKE_IN) == 0) {
        lines.append(random.nextBoolean() ? "refund 0 7 100 XXX store 1\n" : "capture 0\n");
      }
    }
    return lines.append("settle\n");
  }

  private void appendPayment(StringBuilder lines, int flow) {
    int kinds = ProgrammeWriter.FLOWS.size();
    boolean foreign = random.nextDouble() < habits.foreignShare();
    lines.append(ProgrammeWriter.FLOWS.get(flow % kinds)).append(' ').append(flow / kinds);
    lines.append(' ').append(random.nextInt(CARDS)).append(' ').append(amount());
    lines.append(' ').append(foreign ? FOREIGN.get(random.nextInt(FOREIGN.size())) : "USD");
    lines.append(random.nextDouble() < habits.onlineShare() ? " online " : " store ");
    lines.append(1 + random.nextInt(8)).append('\n');
  }

  private long amount() {
    if (random.nextInt(ONE_LARGE_IN) == 0) {
      return ProgrammeWriter.REVIEW_THRESHOLD + 1L + random.nextInt(4_000_000);
    }
    return 1 + Math.round(habits.medianAmount() * StrictMath.exp(random.nextGaussian()));
  }
}
