package fleetwarm.lab.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import fleetwarm.lab.PinsCores;
import fleetwarm.lab.measure.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A short run of the fault command. Six JVMs on two cores can be late through no fault of theirs,
 * so it checks every rule but the two deadlines, which faults/deadlines checks. A failed run leaves
 * its record in target/faults.
 */
@PinsCores
class FaultsIT {
  @Test
  void faults_threeNodesFailUnderLoad_keepTheirPromises(@TempDir Path folder) throws Exception {
    String output = passes("pause,old_disk,kill_all,ambush_empty", folder);

    for (Rule rule : Rule.values()) {
      assertFalse(!rule.isDeadline() && output.contains("untested " + rule.promise), output);
    }
  }

  @Test
  void faults_twinsUnderOneName_callNoSavedEntryAbsent(@TempDir Path folder) throws Exception {
    String output = passes("twin", folder);

    assertFalse(output.contains("untested " + Rule.PRESENT.promise), output);
  }

  private static String passes(String steps, Path folder) throws Exception {
    List<String> command = new ArrayList<>(List.of(Launcher.script(), "lab", "faults"));
    command.addAll(List.of("--steps", steps, "--rate", "60"));
    command.addAll(List.of("--no-deadlines", "--out", "target/faults"));
    command.addAll(List.of("--work", folder.resolve("work").toString()));
    Path log = folder.resolve("output");
    Process run =
        Launcher.process(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();

    int status = run.waitFor();

    String output = Files.readString(log);
    assertEquals(0, status, output);
    return output;
  }
}
