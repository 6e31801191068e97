package lanternpay;

/** Switches that an operator flips while the service runs. */
public final class Features {
  private static final Settings SETTINGS = Settings.of("features");

  public static boolean holidayPricing = SETTINGS.flag("holidayPricing", false);
  public static boolean strictScreening = SETTINGS.flag("strictScreening", false);
  public static boolean doublePoints = SETTINGS.flag("doublePoints", false);

  private Features() {}

  static String set(String name, boolean on) {
    switch (name) {
      case "holidayPricing" -> holidayPricing = on;
      case "strictScreening" -> strictScreening = on;
      case "doublePoints" -> doublePoints = on;
      default -> throw new BadRequest("unknown feature " + name);
    }
    return name + (on ? " is on" : " is off");
  }
}
