package com.example.documents;

import java.util.Locale;

/** What differs between instances. */
final class Settings {
  static final String SITE = System.getProperty("documents.site", "Handbook");
  static final Locale LOCALE =
      Locale.forLanguageTag(System.getProperty("documents.locale", "en-US"));
  static final boolean STEMS = !Boolean.getBoolean("documents.exact-words");
  static final int WORDS_A_MINUTE = Integer.getInteger("documents.reading-speed", 220);

  /** Searches see a space's changes after this many. */
  static final int REFRESH_EVERY = Integer.getInteger("documents.refresh-every", 16);

  private Settings() {}
}
