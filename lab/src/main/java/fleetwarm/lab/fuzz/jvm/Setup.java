package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.jvm.host.Pace;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * What all JVMs of a batch have in common. Twenty-four batches in a row try every combination of
 * the first four, and five try all surroundings.
 *
 * @param isPublic whether the programs' statics may be folded whatever they hold
 * @param ownLoader whether the builds are in a loader that an instance never asks for a class
 */
record Setup(
    String collector,
    boolean compactHeaders,
    boolean isPublic,
    boolean ownLoader,
    Surroundings surroundings,
    long number) {
  private static final String ARCHIVE = "classes.archive";

  /** JDK 21 has an archive in place of an AOT cache. */
  enum Surroundings {
    NONE,
    ARCHIVE,
    WEAVER,
    AOT_CACHE,
    ARCHIVE_AND_WEAVER;

    boolean hasArchive() {
      return this != NONE && this != WEAVER;
    }

    boolean hasWeaver() {
      return this == WEAVER || this == ARCHIVE_AND_WEAVER;
    }
  }

  static Setup ofBatch(List<String> collectors, long number) {
    Surroundings[] all = Surroundings.values();
    return new Setup(
        collectors.get(Math.floorMod(number, collectors.size())),
        (number & 1) != 0,
        (number & 2) == 0,
        (number & 4) != 0,
        // With five collectors, each must still meet all of them.
        all[Math.floorMod(number + number / all.length, all.length)],
        number);
  }

  /** A consumer's agent has other options than its seeder's. */
  Weaving weavingOf(Inputs.Past past) {
    return new Weaving(new Random(2 * number + (past.consumes() ? 1 : 0)).nextLong());
  }

  /**
   * Public classes travel as plugins. Others are in the build, so all JVMs then name every edition
   * of the plugins, and are of one build whichever they load.
   */
  List<String> options() {
    String kind = isPublic ? "--plugin-path" : "--code";
    List<String> options = new ArrayList<>(List.of(kind, Inputs.BUILDS));
    for (Inputs.Past past : Inputs.Past.values()) {
      options.addAll(List.of(kind, past.plugins()));
    }
    if (isPublic) {
      options.addAll(List.of("--public", Jolts.GUESTS + "*", "--public", "*." + Host.FIRST_CLASS));
    }
    return options;
  }

  /**
   * The arguments of {@code java}, in the batch's folder. JDK 21 has no compact headers, and varies
   * the size of references instead.
   */
  List<String> arguments(Role role, boolean isJdk21) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-XX:+Use" + collector + "GC",
                "-XX:"
                    + (compactHeaders ? "+" : "-")
                    + (isJdk21 ? "UseCompressedOops" : "UseCompactObjectHeaders"),
                "-XX:ActiveProcessorCount=2",
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=4",
                "-Djdk.virtualThreadScheduler.parallelism=6",
                "-XX:" + (role.past.hasStrays() ? "+" : "-") + "OmitStackTraceInFastThrow",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + role + "/crash.log",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+WhiteBoxAPI",
                "-Xbootclasspath/a:" + Inputs.BOOT,
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=dontinline," + Pace.class.getName() + "::" + Pace.HERALD,
                "-XX:CompileCommand=dontinline," + Jolts.class.getName() + "::" + Jolts.JOLT));
    arguments.addAll(role.flags());
    arguments.addAll(forArchive(role, isJdk21));
    if (surroundings.hasWeaver() && role != Role.TRAINER) {
      arguments.add("-javaagent:" + Inputs.WEAVER + "=" + weavingOf(role.past).marked());
      // A class that only a handle returns is then named by no instruction.
      arguments.add("-XX:CompileCommand=dontinline,java.time.*::of*");
      for (String methods : role.compilesNoProgram() ? Weaving.INTRINSICS : List.<String>of()) {
        arguments.add(
            "-XX:CompileCommand=CompileThresholdScaling," + methods + "," + Role.Flags.NEVER);
      }
    }
    if (collector.equals("Z")) {
      // Its barriers take their slow paths only while it collects.
      arguments.add("-XX:ZCollectionIntervalMinor=0.1");
      if (arguments.contains("-XX:+VerifyAfterGC")) {
        arguments.addAll(List.of("-XX:+ZVerifyRoots", "-XX:+ZVerifyObjects"));
      }
    }
    arguments.addAll(
        List.of(
            "-cp",
            ownLoader ? Inputs.HOST : Inputs.HOST + File.pathSeparator + Inputs.BUILDS,
            Host.class.getName(),
            role.past.script(),
            Inputs.BUILDS,
            role.past.plugins(),
            role.name()));
    return arguments;
  }

  /** An archive can change plain java's answers. In half of the batches no consumer has it. */
  private List<String> forArchive(Role role, boolean isJdk21) {
    if (!surroundings.hasArchive() || (role.past.consumes() && (number & 8) != 0)) {
      return List.of();
    }
    if (surroundings == Surroundings.AOT_CACHE && !isJdk21) {
      return role == Role.TRAINER
          ? List.of("-XX:AOTCacheOutput=" + ARCHIVE, "-XX:-AOTAdapterCaching")
          : List.of("-XX:AOTCache=" + ARCHIVE, "-XX:AOTMode=on");
    }
    return role == Role.TRAINER
        ? List.of("-XX:ArchiveClassesAtExit=" + ARCHIVE)
        : List.of("-XX:SharedArchiveFile=" + ARCHIVE, "-Xshare:on");
  }
}
