package fleetwarm.lab.services;

import java.util.List;
import java.util.Locale;

/** How an instance's settings differ from those of its fleet. Only Lanternpay reads them. */
public enum Oddity {
  NONE(""),
  DEBUG_FLAG("-Ddebug=true"),
  EXTRA_PLUGIN("-Dgateway=PacificGateway"),
  OTHER_FEE("-Dfees=platform:13");

  private final String setting;

  Oddity(String setting) {
    this.setting = setting;
  }

  public String words() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  List<String> settings() {
    return setting.isEmpty() ? List.of() : List.of(setting);
  }
}
