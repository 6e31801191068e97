package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.Inputs.Past;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.jvm.host.Pace;
import java.util.List;

/** The JVMs of a batch, in the order in which they run. */
enum Role {
  /** Plain java interprets the programs, because C1 has a fault that they meet. */
  PLAIN_PUBLISHER(Past.PUBLISHER, Flags.UNCOMPILED),
  PLAIN_CONSUMER(Past.CONSUMER, Flags.UNCOMPILED),
  SEEDER(Past.SEEDER, "-Xmx1g -XX:CompileThresholdScaling=0.1"),
  /** Goes on where the seeder stopped. */
  TWIN(Past.PUBLISHER, Flags.INSTANCE + Flags.UNCOMPILED + Flags.VERIFIED),
  CONSUMER(Past.CONSUMER, Flags.INSTANCE + Flags.UNCOMPILED + Flags.VERIFIED),
  /** Cached code beside C1's and C2's. Its collections are not verified, and so can be many. */
  MIXED(Past.CONSUMER, Flags.INSTANCE + "-XX:CompileThresholdScaling=0.3 -Djolts.collect=20");

  final Past past;
  private final String flags;

  Role(Past past, String flags) {
    this.past = past;
    this.flags = flags;
  }

  List<String> flags() {
    return List.of(flags.split(" "));
  }

  boolean isPlain() {
    return this == oracle();
  }

  boolean compilesNoProgram() {
    return flags.contains(Flags.UNCOMPILED);
  }

  Role oracle() {
    return past == Past.CONSUMER ? PLAIN_CONSUMER : PLAIN_PUBLISHER;
  }

  private static final class Flags {
    static final String INSTANCE =
        "-Xmx600m -Xmn16m -Dpace=instance -Djolts.gap=150 -XX:CompileCommand=exclude,"
            + Pace.class.getName()
            + "::"
            + Pace.HERALD
            + " ";
    static final String UNCOMPILED = "-XX:CompileCommand=exclude," + Jolts.GUESTS + "*::* ";
    static final String VERIFIED = "-XX:+VerifyBeforeGC -XX:+VerifyAfterGC -Djolts.collect=300";
  }
}
