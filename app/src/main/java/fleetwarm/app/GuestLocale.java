package fleetwarm.app;

import java.util.Locale;
import java.util.Map;

/** Strings change their case on the host, so the host takes the locale of the guest's settings. */
final class GuestLocale {
  private GuestLocale() {}

  static void adopt(Map<String, String> settings) {
    String language = settings.get("user.language");
    // No other part of a locale bears on case.
    if (language != null) {
      Locale.setDefault(Locale.forLanguageTag(language));
    }
  }
}
