package fleetwarm.hotspot.receiver;

/** Not nested in {@link SearchTest}, since JUnit loads a test's nested classes. */
final class Latecomer {
  private Latecomer() {}

  static void used() {}

  static void idle() {}
}
