package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;

/**
 * Where an entry comes from and what it is for.
 *
 * @param fingerprint the publisher's build
 * @param routine an opaque name
 * @param cohort the publisher's traffic mix, or the empty string
 * @param hotness not negative; hotter routines come first in a pack
 * @param publisher a random number that the publisher drew when it started
 */
public record Label(Hash fingerprint, String routine, String cohort, long hotness, long publisher) {
  public Label {
    Limits.check("a routine name's length", routine.length(), Limits.ROUTINE_CHARS);
    checkCohort(cohort);
    hotness = Math.max(0, hotness);
  }

  /** Throws {@link fleetwarm.codec.MalformedException} if a cohort's name is too long. */
  public static void checkCohort(String cohort) {
    Limits.check("a cohort name's length", cohort.length(), Limits.COHORT_CHARS);
  }

  /** Throws {@link IllegalArgumentException} with a message for the user. Empty means no name. */
  public static void checkBuildName(String name) {
    boolean valid = name.length() <= Note.NAME_CHARS && name.strip().equals(name);
    for (int i = 0; valid && i < name.length(); i++) {
      valid = !Character.isISOControl(name.charAt(i));
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "a build's name has at most 128 characters, no control characters, and no space at"
              + " either end");
    }
  }

  static Label read(ByteReader in) {
    return new Label(Hash.read(in), in.string(), in.string(), in.unsigned(), in.unsigned());
  }

  void write(ByteWriter out) {
    fingerprint.write(out);
    out.string(routine).string(cohort).unsigned(hotness).unsigned(publisher);
  }
}
