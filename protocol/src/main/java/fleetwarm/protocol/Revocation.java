package fleetwarm.protocol;

/**
 * The fact that a build is revoked for good. It is one entry, whose name follows from the
 * fingerprint alone and means the same in every epoch. So a node stores it as soon as it meets that
 * name, and keeps it through a retire.
 *
 * <p>Earlier releases stored a revocation as an odd number, and its lift as a higher even one. They
 * read this note as such a revocation.
 */
public final class Revocation {
  /** The highest odd number that earlier releases compare. */
  public static final long NUMBER = 999_999_999_999_999_999L;

  public static final Note NOTE = new Note(Note.Kind.REVOKED, "", NUMBER);

  /** What whoever asks for a lift or a purge is told. */
  public static final String IS_FINAL =
      "a revocation is final; to share code again, deploy under a new --name";

  private Revocation() {}

  public static Entry entryOf(Hash fingerprint) {
    return NOTE.entry(fingerprint, "");
  }

  /** Whether the publish holds the revocation and nothing else. */
  public static boolean isAllOf(Request.Publish publish) {
    if (publish.entries().size() != 1) {
      return false;
    }
    Entry entry = publish.entries().get(0);
    return entry.label().hotness() == NUMBER
        && entry.name().equals(entryOf(publish.fingerprint()).name());
  }
}
