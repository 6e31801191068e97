package lanternpay;

/** One module's settings, given as {@code -Dmodule=key:value,key:value}. All have defaults. */
public final class Settings {
  private final String overrides;

  private Settings(String overrides) {
    this.overrides = overrides;
  }

  public static Settings of(String module) {
    return new Settings(System.getProperty(module));
  }

  public int number(String key, int usual) {
    String text = find(key);
    return text == null ? usual : Integer.parseInt(text);
  }

  public double factor(String key, double usual) {
    String text = find(key);
    return text == null ? usual : Double.parseDouble(text);
  }

  public boolean flag(String key, boolean usual) {
    String text = find(key);
    return text == null ? usual : Boolean.parseBoolean(text);
  }

  private String find(String key) {
    if (overrides != null) {
      for (String pair : overrides.split(",")) {
        if (pair.startsWith(key + ":")) {
          return pair.substring(key.length() + 1);
        }
      }
    }
    return null;
  }
}
