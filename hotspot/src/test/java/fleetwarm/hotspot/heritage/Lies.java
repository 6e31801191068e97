package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.names.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Turns profiles into well-formed ones for the same methods, in which much else is wrong. */
public final class Lies {
  private final Heritage truth;
  private final Random random;

  private Lies(Heritage truth, long seed) {
    this.truth = truth;
    random = new Random(seed);
  }

  /** Every method becomes a hot one, so that C2 reads all of it. */
  public static byte[] about(byte[] profiles, long seed) {
    return new Lies(new Heritage(profiles), seed).tell();
  }

  private byte[] tell() {
    List<Name> classes = IntStream.range(0, truth.classes()).mapToObj(truth::name).toList();
    List<byte[]> methods =
        IntStream.range(0, truth.methods()).mapToObj(i -> of(truth.profile(i)).encode()).toList();
    List<Heritage.Hidden> hidden = new ArrayList<>();
    for (Heritage.Hidden field : truth.hidden) {
      hidden.add(new Heritage.Hidden(classNear(field.holder()), field.name()));
    }
    List<ContextProfile> contexts = truth.contexts().stream().map(this::of).toList();
    return Heritage.encode(truth.age, classes, hidden, methods.size(), methods, contexts);
  }

  private ContextProfile of(ContextProfile real) {
    int[] receivers = receiversNear(real.receivers(), truth.holder(real.method()));
    return new ContextProfile(
        real.parent(), real.method(), real.bci(), count(real.others()), receivers);
  }

  private int[] receiversNear(int[] real, int holder) {
    int[] receivers = new int[2 * random.nextInt(random.nextInt(8) == 0 ? 12 : 3)];
    for (int i = 0; i < receivers.length; i += 2) {
      receivers[i] = classNear(real.length > i ? real[i] : holder);
      receivers[i + 1] = count(1 << 20);
    }
    return receivers;
  }

  private MethodProfile of(MethodProfile real) {
    int[] traps = new int[2 * random.nextInt(4)];
    for (int i = 0; i < traps.length; i += 2) {
      traps[i] = random.nextInt(80);
      traps[i + 1] = count(1);
    }
    return new MethodProfile(
        real.holder(),
        real.key(),
        real.meaning(),
        count(real.calls()),
        count(real.turns()),
        random.nextInt(4) == 0 ? count(0) : 0,
        random.ints(random.nextInt(2), 0, truth.methods()).toArray(),
        traps,
        real.sites().stream().map(site -> of(site, real.holder())).toList(),
        real.handlers().stream().filter(site -> random.nextBoolean()).toList());
  }

  private Site of(Site real, int holder) {
    boolean fits = random.nextInt(16) > 0;
    int[] receivers = receiversNear(real.receivers(), holder);
    return new Site(
        fits ? real.bci() : real.bci() + random.nextInt(4),
        random.nextInt(4),
        random.nextInt(8) == 0 ? random.nextInt() >> random.nextInt(32) : real.trap(),
        IntStream.of(fits ? real.counts() : new int[random.nextInt(5)]).map(this::count).toArray(),
        receivers,
        random
            .ints(fits ? real.types().length : 3, 0, (truth.classes() + 1) << Site.FLAG_BITS)
            .toArray());
  }

  private int count(int real) {
    return switch (random.nextInt(4)) {
      case 0 -> 0;
      case 1 -> 1 << random.nextInt(31);
      default -> real;
    };
  }

  /** Neighbours in the table are often loaded by the same time. */
  private int classNear(int real) {
    return random.nextBoolean()
        ? random.nextInt(truth.classes())
        : Math.floorMod(real + random.nextInt(-2, 3), truth.classes());
  }
}
