package fleetwarm.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a build's name, such as {@code pay-1.4.0}, tells its service. */
public final class BuildName {
  private static final String VERSION =
      "(?:v?\\d+(?:\\.\\d+)*|\\p{XDigit}{7,})(?:[-.](?:rc\\d*|snapshot))?";
  private static final Pattern STEM_AND_VERSION =
      Pattern.compile("(?:(.*)[-_:@/ ])?" + VERSION, Pattern.CASE_INSENSITIVE);

  private BuildName() {}

  /** What stands before the version at the name's end; all of a name that has none. */
  public static String stemOf(String name) {
    if (name.length() > Note.NAME_CHARS) {
      return name; // The pattern needs a frame of the stack for each part of a version.
    }
    Matcher matcher = STEM_AND_VERSION.matcher(name);
    return matcher.matches() ? name.substring(0, Math.max(0, matcher.end(1))) : name;
  }
}
