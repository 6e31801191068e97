package fleetwarm.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.lab.fuzz.process.Fault;
import fleetwarm.lab.fuzz.process.GuestProcess;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.StockJvm;
import fleetwarm.lab.fuzz.program.Transcript;
import fleetwarm.sharing.Offer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What one history prints on the stock JVM and in the interpreter, and so must in every tier. */
record Reference(Program program, History history, Transcript expected) {
  /** Throws a {@link Fault} if the interpreter already differs from the stock JVM. */
  static Reference of(Program program, History history) {
    Transcript interpreted =
        GuestProcess.onGuestThread(() -> GuestProcess.interpret(program, history));
    compare(StockJvm.run(program, history), interpreted.out(), "the interpreter's output");
    return new Reference(program, history, interpreted);
  }

  /** Replays with optimized code. It must print the same, and its entries must keep the secret. */
  Outcome check(Stress stress, List<Offer> offers) {
    Outcome outcome =
        GuestProcess.onGuestThread(() -> GuestProcess.run(program, history, stress, offers));
    String run = " with " + offers.size() + " entries and " + stress;
    compare(expected.out(), outcome.transcript().out(), "the output" + run);
    compare(expected.err(), outcome.transcript().err(), "standard error" + run);
    String secret = history.settings().get(History.SECRET);
    for (Published entry : outcome.published()) {
      if (secret != null && mentions(entry, secret)) {
        throw new Fault("the entry for " + entry.name() + " holds a setting");
      }
    }
    return outcome;
  }

  private static boolean mentions(Published entry, String text) {
    List<byte[]> pieces = new ArrayList<>(List.of(entry.payload()));
    entry.parts().forEach(pieces::addAll);
    return entry.name().contains(text)
        || pieces.stream().anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
  }

  private static void compare(String expected, String actual, String what) {
    if (expected.equals(actual)) {
      return;
    }
    String[] wanted = (expected + "(the end)").split("\n");
    String[] got = (actual + "(the end)").split("\n");
    int line = Arrays.mismatch(wanted, got);
    throw new Fault(
        "line %d of %s is '%s', not '%s'".formatted(line + 1, what, got[line], wanted[line]));
  }
}
