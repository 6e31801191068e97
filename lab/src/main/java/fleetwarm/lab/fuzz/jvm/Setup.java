package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import fleetwarm.lab.fuzz.jvm.host.Pace;
import java.io.File;
import java.util.ArrayList;
import java.util.List;

/**
 * What all JVMs of a batch have in common. Twenty-four batches in a row try every combination.
 *
 * @param isPublic whether the programs' statics may be folded whatever they hold
 * @param ownLoader whether the builds are in a loader that an instance never asks for a class
 */
record Setup(String collector, boolean compactHeaders, boolean isPublic, boolean ownLoader) {
  static Setup ofBatch(List<String> collectors, long number) {
    return new Setup(
        collectors.get(Math.floorMod(number, collectors.size())),
        (number & 1) != 0,
        (number & 2) == 0,
        (number & 4) != 0);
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
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + role + "/crash.log",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+WhiteBoxAPI",
                "-Xbootclasspath/a:" + Inputs.BOOT,
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=dontinline," + Pace.class.getName() + "::" + Pace.HERALD,
                "-XX:CompileCommand=dontinline," + Jolts.class.getName() + "::" + Jolts.JOLT));
    arguments.addAll(role.flags());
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
}
