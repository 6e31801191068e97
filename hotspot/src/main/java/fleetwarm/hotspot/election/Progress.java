package fleetwarm.hotspot.election;

import fleetwarm.hotspot.role.Role;
import fleetwarm.protocol.Stance;

/**
 * Judges from a seeder's output whether more is to come. It is handed the time. See
 * journal/when-a-seeder-is-done.md.
 */
final class Progress {
  /** Less than one method in so many is a trickle. */
  private static final int TRICKLE = 20;

  private static final long LEAST_QUIET_NS = 10_000_000_000L;
  private static final int AGES_PER_QUIET = 4;

  /** A seeder must have worked so long for no new code. */
  private static final long PROOF_CPU_NS = 3_000_000_000L;

  /** A boot makes new code nearly to its end. What runs so long after the last is traffic. */
  private static final long BOOT_ENDS_NS = 7_000_000_000L;

  /** A busy service takes a tenth of a second for them, and a nearly idle one a second of work. */
  private static final int PROOF_SAMPLES = 32;

  private final long startNs;
  private int methods;
  private long grewAtNs;
  private long grewAtCpuNs;
  private long lastSamples;
  private long serviceNsOfABoot;
  private long samplesOfABoot;

  Progress(long nowNs) {
    startNs = nowNs;
    grewAtNs = nowNs;
  }

  /**
   * Gives {@link Stance#SEEDING}, {@link Stance#IDLE} or {@link Stance#DONE}. An heir knows from
   * the last release what its traffic needs, and so waits for no quiet while that traffic runs.
   * Call it each second.
   *
   * @param cpuNs the time that the process has used
   * @param serviceNs see {@link ServiceTime}. It stands in for samples, which miss native code.
   */
  Stance judge(Role.Output output, long cpuNs, long serviceNs, long nowNs) {
    int published = output.methods();
    boolean isBusy = output.samples() - lastSamples >= PROOF_SAMPLES;
    lastSamples = output.samples();
    if (output.isKnownTraffic() && isBusy && !output.hasMoreToCome() && published > 0) {
      return Stance.DONE;
    }
    if (published > methods + methods / TRICKLE || published < methods) {
      methods = published;
      grewAtNs = nowNs;
      grewAtCpuNs = cpuNs;
    }
    if (nowNs - grewAtNs < BOOT_ENDS_NS) {
      samplesOfABoot = output.samples();
      serviceNsOfABoot = serviceNs;
    }
    // The time in which it waited for its traffic makes it no older.
    long ageNs = Math.min(grewAtNs - startNs, grewAtCpuNs);
    if (output.hasMoreToCome()
        || nowNs - grewAtNs < Math.max(LEAST_QUIET_NS, ageNs / AGES_PER_QUIET)) {
      return Stance.SEEDING;
    }
    boolean hasTraffic =
        cpuNs - grewAtCpuNs >= PROOF_CPU_NS
            && (output.samples() - samplesOfABoot >= PROOF_SAMPLES
                || serviceNs - serviceNsOfABoot >= PROOF_CPU_NS);
    return published > 0 && hasTraffic ? Stance.DONE : Stance.IDLE;
  }
}
