package fleetwarm.lab.services.lanternpay;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Writes merchant programmes. Each of a programme's four flows is one hot routine. */
final class ProgrammeWriter {
  static final List<String> FLOWS = List.of("authorize", "capture", "refund", "exchange");

  /** A payment above this amount takes the rare path to a manual review. */
  static final int REVIEW_THRESHOLD = 1_000_000;

  private final int policiesInAFamily;
  private final int meanConsulted;
  private final Random random;

  ProgrammeWriter(int policiesInAFamily, int meanConsulted, Random random) {
    this.policiesInAFamily = policiesInAFamily;
    this.meanConsulted = meanConsulted;
    this.random = random;
  }

  String write(int number) {
    StringBuilder flows = new StringBuilder();
    FLOWS.forEach(flow -> flows.append(flow(flow)));
    return """
        package lanternpay.programmes;

        import lanternpay.*;
        import lanternpay.policies.*;

        public final class Programme%s implements Programme {%s}
        """
        .formatted(number, flows);
  }

  private String flow(String name) {
    StringBuilder steps = new StringBuilder();
    int fraudScreens = 0;
    for (int policy : consulted()) {
      Family family = Family.HOT.get(policy / policiesInAFamily);
      fraudScreens += family == Family.FRAUD ? 1 : 0;
      steps.append("    ").append(use(family, policy % policiesInAFamily)).append('\n');
    }
    if (random.nextInt(3) == 0) {
      steps.append("    fee += payment.gateway.surcharge(amount);\n");
    }
    if (random.nextInt(10) == 0) {
      steps.append("    payment.bookOnThisShard();\n");
    }
    return """

          @Override
          public void %s(Payment payment) {
            long amount = payment.amount;
            long items = payment.items;
            long velocity = payment.velocity;
            boolean online = payment.online;
            boolean foreign = payment.foreign;
            long fee = 0, tax = 0, risk = 0, exposure = 0, points = 0;
        %s    if (amount > %s) {
              %s
            }
            payment.charge(fee, tax);
            payment.assess(risk / %s, exposure, points / 100_000);
          }
        """
        .formatted(
            name,
            steps,
            REVIEW_THRESHOLD,
            use(Family.REVIEW, random.nextInt(policiesInAFamily)),
            Math.max(1, fraudScreens));
  }

  /** Distinct policies, numbered across the hot families. */
  private Set<Integer> consulted() {
    int spread = meanConsulted / 5;
    int wanted = meanConsulted - spread + random.nextInt(2 * spread + 1);
    Set<Integer> policies = new LinkedHashSet<>();
    while (policies.size() < wanted) {
      policies.add(random.nextInt(Family.HOT.size() * policiesInAFamily));
    }
    return policies;
  }

  private String use(Family family, int policy) {
    List<String> uses = family.uses();
    return uses.get(random.nextInt(uses.size()))
        .replace("@", family.call(policy))
        .replace("#", Integer.toString(50 * (1 + random.nextInt(100))));
  }
}
