package fleetwarm.hotspot.seeder;

/** A seeder's first steps, up to the end of its {@link Probe}. Nothing is published. */
public final class Rehearsal {
  private Rehearsal() {}

  /** On this thread. The setup hears if this JVM is unable to seed. The hooks stay in. */
  public static void run(Seeder.Setup setup, Runnable wake) {
    CompileReader reader = new CompileReader(setup, wake);
    reader.finish(0);
    reader.run();
  }
}
