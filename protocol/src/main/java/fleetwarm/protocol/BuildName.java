package fleetwarm.protocol;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a build's name, such as {@code pay-1.4.0}, tells its service. */
public final class BuildName {
  private static final String VERSION =
      "(?:v?\\d+(?:\\.\\d+)*|\\p{XDigit}{7,})(?:[-.](?:rc\\d*|snapshot))?";

  /** With fewer than three numbers, {@code api-2.0-7} may be a release of {@code api-2.0}. */
  private static final String VERSION_AND_BUILD = "v?\\d+(?:\\.\\d+){2,}-(?:\\d+|\\p{XDigit}{7,})";

  private static final String DATE_AND_BUILD =
      "v?20\\d\\d[-.]?[01]\\d[-.]?[0-3]\\d(?:[-._t](?:\\d+|\\p{XDigit}{7,})){0,2}";

  private static final Pattern STEM_AND_VERSION =
      Pattern.compile(
          "(?:(.*?)[-_:@/ ])??(?:" + DATE_AND_BUILD + "|" + VERSION_AND_BUILD + "|" + VERSION + ")",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern DIGEST = Pattern.compile("@sha\\d+:\\p{XDigit}+$");
  private static final Pattern TAG = Pattern.compile(":[\\w.-]+$");

  private BuildName() {}

  /**
   * What stands before the version at the name's end; all of a name that has none. An image's
   * reference, which has a slash or a digest, loses that digest, and its tag even if that is no
   * version.
   */
  public static String stemOf(String name) {
    if (name.length() > Note.NAME_CHARS) {
      return name; // The pattern needs a frame of the stack for each part of a version.
    }
    String rest = DIGEST.matcher(name).replaceFirst("");
    boolean hasDigest = !rest.equals(name);
    if (hasDigest && !TAG.matcher(rest).find()) {
      return rest; // The digest was the version, so a number here is part of the service's name.
    }
    Matcher matcher = STEM_AND_VERSION.matcher(rest);
    if (matcher.matches()) {
      return rest.substring(0, Math.max(0, matcher.end(1)));
    }
    boolean isImage = name.contains("/") || hasDigest;
    return isImage ? TAG.matcher(rest).replaceFirst("") : name;
  }

  /** Whether it is a service's name with more, and neither a bare version nor, say, a branch. */
  public static boolean namesAService(String name) {
    String stem = stemOf(name);
    return !stem.isEmpty() && !stem.equals(name);
  }

  /** Whether it ends in a version or a digest, and so is not given to one release after another. */
  public static boolean hasVersion(String name) {
    return name.length() <= Note.NAME_CHARS
        && (DIGEST.matcher(name).find() || STEM_AND_VERSION.matcher(name).matches());
  }

  /** Whether it has a version, and not a snapshot's, which is given to one code after another. */
  public static boolean isGivenOnce(String name) {
    return hasVersion(name) && !name.toLowerCase(Locale.ROOT).endsWith("snapshot");
  }
}
