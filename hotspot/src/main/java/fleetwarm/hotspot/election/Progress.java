package fleetwarm.hotspot.election;

import fleetwarm.hotspot.role.Role;
import fleetwarm.protocol.Stance;

/**
 * Judges from a seeder's output whether more is to come. A wrong guess costs little: the seeder
 * goes on publishing, and instances tell what the cache lacks. It is handed the time.
 */
final class Progress {
  /** Less than one method in so many is a trickle. */
  private static final int TRICKLE = 20;

  private static final long LEAST_QUIET_NS = 10_000_000_000L;
  private static final int AGES_PER_QUIET = 4;

  /** A seeder that has worked so long for no new code has had traffic, and compiled it. */
  private static final long PROOF_CPU_NS = 3_000_000_000L;

  private final long startNs;
  private int methods;
  private long grewAtNs;
  private long grewAtCpuNs;

  Progress(long nowNs) {
    startNs = nowNs;
    grewAtNs = nowNs;
  }

  /**
   * Gives {@link Stance#SEEDING}, {@link Stance#IDLE} or {@link Stance#DONE}. An heir knows from
   * the last release what its traffic needs, and so waits for no quiet.
   *
   * @param cpuNs the time that the process has used
   */
  Stance judge(Role.Output output, long cpuNs, long nowNs) {
    int published = output.methods();
    if (output.isKnownTraffic() && !output.hasMoreToCome() && published > 0) {
      return Stance.DONE;
    }
    if (published > methods + methods / TRICKLE || published < methods) {
      methods = published;
      grewAtNs = nowNs;
      grewAtCpuNs = cpuNs;
    }
    long quietNs = Math.max(LEAST_QUIET_NS, (grewAtNs - startNs) / AGES_PER_QUIET);
    if (output.hasMoreToCome() || nowNs - grewAtNs < quietNs) {
      return Stance.SEEDING;
    }
    return published > 0 && cpuNs - grewAtCpuNs >= PROOF_CPU_NS ? Stance.DONE : Stance.IDLE;
  }
}
