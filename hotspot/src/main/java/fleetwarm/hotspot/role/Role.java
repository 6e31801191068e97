package fleetwarm.hotspot.role;

import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Sharing;
import java.util.Map;

/** What an instance does with the cache: it seeds, or it receives. The gate's thread calls it. */
public interface Role extends AutoCloseable {
  /** How the JVM's exit began. Only a seeder is told. */
  enum Exit {
    /** By {@code System.exit(0)}. */
    WITH_ZERO,
    /** The last thread has ended. The status is 0 unless the main one failed. */
    AFTER_MAIN,
    /** With another status, or in a way that is not known. */
    OTHER
  }

  /**
   * How far a seeder has got.
   *
   * @param methods how many it has published or left to other seeders, but for the JDK's, which the
   *     agent's work makes hot too
   * @param hasMoreToCome whether it knows of hot code that is not saved yet
   * @param isKnownTraffic whether it has an earlier release's profiles, and has seen that traffic
   *     too
   * @param samples how often a thread has been found in the service's compiled code
   */
  record Output(int methods, boolean hasMoreToCome, boolean isKnownTraffic, long samples) {}

  Sharing<World> sharing();

  /** Only a seeder is asked. */
  default Output output() {
    return new Output(0, false, false, 0);
  }

  /** Whether it is a seeder that lets profiles fill before C2 may compile them. */
  default boolean keepsC2Waiting() {
    return false;
  }

  /** Whether it is a seeder that serves slowly, as it lacks hot code or C2 takes its cores. */
  default boolean isSlow() {
    return false;
  }

  /** Tells a chosen seeder that it has had its traffic, and has saved the code for that. */
  default void hasHadTraffic() {}

  /** Does all that is due, and returns for how many nanoseconds nothing more will be. */
  long work(long nowNs);

  /** Called once when the JVM exits, before the client closes. */
  default void finish(Exit exit) throws InterruptedException {}

  /** Says how the methods whose names contain a text are doing. */
  String explain(String filter);

  void addStatistics(Map<String, Number> statistics);

  /** Gives the JVM back whatever is held, however the thread ends. */
  @Override
  void close();
}
