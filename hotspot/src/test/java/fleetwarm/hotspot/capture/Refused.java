package fleetwarm.hotspot.capture;

/** Makes refusals for tests of other packages. */
public final class Refused {
  private Refused() {}

  public static Refusal because(Refusal.Reason reason, String details) {
    return new Refusal(reason, details);
  }
}
