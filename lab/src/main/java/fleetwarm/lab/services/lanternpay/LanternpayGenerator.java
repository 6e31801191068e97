package fleetwarm.lab.services.lanternpay;

import fleetwarm.lab.services.Generator;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Size;
import fleetwarm.lab.services.Sources;
import fleetwarm.lab.services.Traffic;
import java.io.IOException;
import java.util.Random;

/**
 * Lanternpay at full size has 3,000 flows. Each consults about 39 of 492 policies, and each policy
 * rests on 108 settings.
 */
public final class LanternpayGenerator implements Generator {
  private static final long SEED = 0x1A27E24;

  /** Enough that the least popular flow meets two dozen different payments in a cycle. */
  private static final int PAYMENTS_FOR_EACH_FLOW = 100;

  /** The gateway breaks a third of the flows' claims, and the flag those of one policy's flows. */
  private static final String LATE_CHANGES = "plugin NordicGateway\nflag holidayPricing on\n";

  @Override
  public Sources sources(Size size) throws IOException {
    Sources sources = new Sources("lanternpay", "lanternpay.Lanternpay");
    Random random = new Random(SEED);
    int policies = size.choose(4, 24, 82);
    for (Family family : Family.values()) {
      for (int i = 0; i < policies; i++) {
        String name = "lanternpay.policies." + family.classPrefix + i;
        sources.addToBuild(name, new PolicyWriter(family, i, random).write());
      }
    }
    ProgrammeWriter writer = new ProgrammeWriter(policies, size.choose(8, 39, 39), random);
    for (int i = 0; i < flows(size) / ProgrammeWriter.FLOWS.size(); i++) {
      sources.addToBuild("lanternpay.programmes.Programme" + i, writer.write(i));
    }
    // A literal in code that every flow inlines: no claim can tell the two builds apart.
    sources.editInSecondBuild("lanternpay.Fees", "Cost = 20;", "Cost = 21;");
    return sources;
  }

  @Override
  public Script requests(Size size, Traffic traffic) {
    Shoppers shoppers = new Shoppers(flows(size), traffic.mix(), new Random(traffic.seed()));
    int payments = flows(size) * PAYMENTS_FOR_EACH_FLOW;
    StringBuilder cycle = shoppers.batch(payments);
    return Script.of(
        traffic.lateChanges() ? shoppers.batch(payments).append(LATE_CHANGES) : "", cycle);
  }

  private static int flows(Size size) {
    return size.choose(100, 1_000, 3_000);
  }
}
