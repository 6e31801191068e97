package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Lets one run of the stock JVM check a thousand instances that each have their own shard number.
 * The number shows in responses only as {@code shard=N}. Its five digits are blanked with the bytes
 * 1 to 5, which no response holds, and a checker fills in those of the instance before it.
 */
public final class ShardBlank {
  private static final String BLANKS = "\1\2\3\4\5";

  private final String digits;

  public ShardBlank(int shard) {
    digits = Integer.toString(shard);
    if (digits.length() != BLANKS.length()) {
      throw new IllegalArgumentException("a shard number has five digits, unlike " + shard);
    }
  }

  /** The byte that this shard's instance must give where the responses hold {@code expected}. */
  public byte fill(byte expected) {
    return expected > 0 && expected <= digits.length()
        ? (byte) digits.charAt(expected - 1)
        : expected;
  }

  Script blank(Script responses) {
    return new Script(blank(responses.opening()), blank(responses.cycle()));
  }

  private byte[] blank(byte[] lines) {
    return new String(lines, UTF_8).replace("shard=" + digits, "shard=" + BLANKS).getBytes(UTF_8);
  }
}
