package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.Inputs.Past;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.jvm.host.Pace;
import java.util.List;

/** The JVMs of a batch, in the order in which they run. */
enum Role {
  /** Makes the archive, in a batch that has one. */
  TRAINER(Past.PUBLISHER, Flags.UNCOMPILED),
  /** Plain java interprets the programs, because its compilers have a fault that they meet. */
  PLAIN_PUBLISHER(Past.PUBLISHER, Flags.UNCOMPILED),
  PLAIN_CONSUMER(Past.CONSUMER, Flags.UNCOMPILED),
  PLAIN_STRAYING(Past.STRAYING, Flags.UNCOMPILED),
  /** The seeder of an earlier release, which runs only if its profiles are to be inherited. */
  FOREBEAR(Past.SEEDER, Flags.SEEDING),
  SEEDER(Past.SEEDER, Flags.SEEDING),
  /** Goes on where the seeder stopped. */
  TWIN(Past.PUBLISHER, Flags.INSTANCE + Flags.UNCOMPILED + Flags.VERIFIED),
  CONSUMER(Past.CONSUMER, Flags.INSTANCE + Flags.UNCOMPILED + Flags.VERIFIED),
  /** Also takes the cached code of the JDK and the host that has inlined a program. */
  INLINING(
      Past.CONSUMER,
      Flags.INSTANCE + Flags.forPrograms("CompileThresholdScaling", Flags.NEVER) + Flags.VERIFIED),
  /** Cached code beside C1's and C2's. Its collections are not verified, and so can be many. */
  MIXED(
      Past.CONSUMER,
      Flags.INSTANCE
          + Flags.forPrograms("CompileThresholdScaling", "0.2")
          + "-Djolts.collect=20 -Djolts.discard=300"),
  /** These two are a build of their own, whose C2 may throw kept exceptions, as by default. */
  STEADY_SEEDER(Past.STEADY, Flags.SEEDING),
  /** Its traffic traps cached code, and then runs on in its own C2's. */
  STRAYING(Past.STRAYING, Flags.INSTANCE + "-Dpace=compiling -Djolts.gap=0");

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
    return this == oracle() || this == TRAINER;
  }

  boolean seeds() {
    return flags.equals(Flags.SEEDING);
  }

  boolean compilesNoProgram() {
    return flags.contains(Flags.UNCOMPILED);
  }

  Role oracle() {
    return switch (past) {
      case PUBLISHER, SEEDER -> PLAIN_PUBLISHER;
      case CONSUMER -> PLAIN_CONSUMER;
      case STEADY, STRAYING -> PLAIN_STRAYING;
    };
  }

  static final class Flags {
    /**
     * Scales thresholds out of reach. A method that is excluded would get no cached code either.
     */
    static final String NEVER = "1000000.0";

    static final String INSTANCE =
        "-Xmx600m -Xmn16m -Dpace=instance -Djolts.gap=150 -XX:CompileCommand=CompileThresholdScaling,%s::%s,%s "
            .formatted(Pace.class.getName(), Pace.HERALD, NEVER);
    static final String UNCOMPILED =
        forPrograms("CompileThresholdScaling", NEVER)
            + "-XX:CompilerDirectivesFile="
            + Inputs.DIRECTIVES
            + " ";

    /** A long queue neither raises thresholds nor drops the methods that are idle meanwhile. */
    static final String PATIENT_QUEUES =
        "-XX:TieredCompileTaskTimeout=1000000 -XX:Tier3LoadFeedback=100000"
            + " -XX:Tier4LoadFeedback=100000 -XX:Tier3DelayOn=100000";

    /** It compiles a program's method with C2 after some fifty calls. */
    static final String SEEDING =
        "-Xmx1g -Dpace=seeder " + forPrograms("CompileThresholdScaling", "0.05") + PATIENT_QUEUES;

    static final String VERIFIED = "-XX:+VerifyBeforeGC -XX:+VerifyAfterGC -Djolts.collect=300";

    static String forPrograms(String option, String value) {
      return "-XX:CompileCommand=%s,%s*::*,%s ".formatted(option, Jolts.GUESTS, value);
    }
  }
}
