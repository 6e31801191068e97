package fleetwarm.lab.baselines;

import fleetwarm.app.tiering.Tiering;
import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stands before tiering to learn which routines run, and which are still hot once their callers are
 * compiled: most are hot only while those are interpreted.
 *
 * <p>It takes a routine's counts as they stood at its last interpreted calls. Later on only frames
 * that exit from optimized code add to them, which makes the rare paths look like the usual ones.
 */
final class ProfileRecorder implements Tier {
  /** Hotness is judged over the last one or two windows of this many requests. */
  private static final int WINDOW_REQUESTS = 200_000;

  /** A hot routine is entered at least once in this many requests. */
  private static final int REQUESTS_A_CALL = 20_000;

  /** The counts of a routine that was reported no more often than this are taken at the end. */
  private static final int FEW_REPORTS = 2;

  private record Mark(long requests, Map<LinkedCode, Integer> entries) {}

  private final Tiering tiering;
  private final Map<Routine, Integer> reports = new HashMap<>();
  private final Map<Routine, byte[]> counts = new LinkedHashMap<>();
  private final Numbering<String> names = new Numbering<>();
  private long requests;
  private Mark older = new Mark(0, Map.of());
  private Mark newer = older;

  ProfileRecorder(Tiering tiering) {
    this.tiering = tiering;
  }

  @Override
  public void called(Routine routine) {
    reports.merge(routine, 1, Integer::sum);
    counts.put(routine, Counts.write(routine.body(), names));
    tiering.called(routine);
  }

  @Override
  public @Nullable LinkedCode looping(Routine routine, int pc) {
    return tiering.looping(routine, pc);
  }

  @Override
  public void exited(LinkedCode code) {
    tiering.exited(code);
  }

  void countRequest() {
    if (++requests % WINDOW_REQUESTS == 0) {
      older = newer;
      newer = new Mark(requests, new HashMap<>());
      tiering.installed().forEach(one -> newer.entries().put(one.code(), one.code().entries));
    }
  }

  byte[] write() throws IOException {
    Map<Routine, List<String>> hot = new HashMap<>();
    for (Tiering.Installed one : tiering.installed()) {
      LinkedCode code = one.code();
      long calls = code.entries - (long) older.entries().getOrDefault(code, 0);
      if (code.code.loopPc() == Code.CALL_ENTRY
          && calls * REQUESTS_A_CALL >= requests - older.requests()) {
        hot.put(
            code.routine,
            one.ticket().claims().stream()
                .filter(claim -> claim instanceof Initialized)
                .map(ProfileRecorder::moduleOf)
                .toList());
      }
    }
    counts.replaceAll(
        (routine, taken) ->
            reports.getOrDefault(routine, 0) > FEW_REPORTS
                ? taken
                : Counts.write(routine.body(), names));
    return Profiles.write(counts, names, hot);
  }

  private static String moduleOf(Claim<Modules> initialized) {
    ByteReader in = new ByteReader(initialized.encoded());
    in.skip(1); // The claim's kind.
    return in.string();
  }
}
