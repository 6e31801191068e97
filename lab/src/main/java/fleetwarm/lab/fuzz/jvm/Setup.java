package fleetwarm.lab.fuzz.jvm;

import fleetwarm.lab.fuzz.jvm.host.Host;
import fleetwarm.lab.fuzz.jvm.host.Jolts;
import java.io.File;
import java.util.ArrayList;
import java.util.List;

/**
 * What all JVMs of a batch have in common. Eight batches in a row try every combination.
 *
 * @param isPublic whether the programs' statics may be folded whatever they hold
 * @param ownLoader whether the builds are in a loader that an instance never asks for a class
 */
record Setup(String collector, boolean isPublic, boolean ownLoader) {
  static Setup ofBatch(long number) {
    return new Setup((number & 1) == 0 ? "G1" : "Serial", (number & 2) == 0, (number & 4) != 0);
  }

  List<String> options() {
    return isPublic ? List.of("--public", Jolts.GUESTS + "*") : List.of();
  }

  /** The arguments of {@code java}, in the batch's folder. */
  List<String> arguments(Role role) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-XX:+Use" + collector + "GC",
                "-XX:ActiveProcessorCount=2",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + role + "/crash.log",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+WhiteBoxAPI",
                "-Xbootclasspath/a:" + Inputs.BOOT,
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=dontinline," + Jolts.class.getName() + "::" + Jolts.JOLT));
    arguments.addAll(role.flags());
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
