package fleetwarm.node.cli;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Sizes and durations as people write them. */
final class Units {
  private static final Pattern SIZE =
      Pattern.compile("(?i)(\\d{1,6}(?=[KMGT])|\\d{1,18}$)(?:([KMGT])(?:i?B)?)?");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})([smhd])");
  private static final String SIZE_UNITS = "KMGT";
  private static final String TIME_UNITS = "smhd";
  private static final long[] SECONDS = {1, 60, 3_600, 86_400};

  private Units() {}

  /** Reads {@code 4096}, {@code 500M} or {@code 2GiB}; a K is 1,024. */
  static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher size = match(SIZE, text, "a size such as 500M or 2G");
      String unit = size.group(2);
      int power = unit == null ? 0 : 1 + SIZE_UNITS.indexOf(unit.toUpperCase(Locale.ROOT));
      return Long.parseLong(size.group(1)) << (10 * power);
    }
  }

  /** Reads {@code 90s}, {@code 15m}, {@code 12h} or {@code 7d}. */
  static final class Time implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Matcher time = match(DURATION, text, "a duration such as 90s, 15m, 12h or 7d");
      return Duration.ofSeconds(
          Long.parseLong(time.group(1)) * SECONDS[TIME_UNITS.indexOf(time.group(2))]);
    }
  }

  private static Matcher match(Pattern pattern, String text, String expected) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException("'" + text + "' is not " + expected);
    }
    return matcher;
  }

  static String size(long bytes) {
    int power = Math.min(SIZE_UNITS.length(), (63 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %ciB", bytes / Math.pow(1024, power), SIZE_UNITS.charAt(power - 1));
  }

  static String time(long ms) {
    for (int unit = SECONDS.length - 1; unit >= 0; unit--) {
      if (ms >= 2_000 * SECONDS[unit]) {
        return ms / 1_000 / SECONDS[unit] + " " + TIME_UNITS.charAt(unit);
      }
    }
    return Math.max(0, ms) + " ms";
  }
}
