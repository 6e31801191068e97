package fleetwarm.protocol;

import fleetwarm.codec.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The builds that a key reaches. A build's owner is written in its fingerprint, so nodes need no
 * table of owners on which they would have to agree, and no service can claim another's build by
 * being first. A service's fingerprint is 18 bytes of a hash of the service and the code's own
 * fingerprint, a mark of 4 bytes, and the <em>owner</em>: 10 bytes of a hash of the service's name.
 */
public final class Scope {
  /** The fleet key's. */
  public static final Scope ALL = new Scope("", null);

  /** That of a reader of no service: what was published with the fleet key. */
  static final Scope UNOWNED = new Scope("", "");

  static final int NAME_CHARS = 63;

  private static final byte[] MARK = {0x5e, (byte) 0xc7, 0x1c, (byte) 0xe5};
  private static final int MARK_AT = 18;
  private static final int OWNER_AT = MARK_AT + MARK.length;
  private static final int OWNER_BYTES = Hash.BYTES - OWNER_AT;

  private final String service;
  private final @Nullable String owner;

  private Scope(String service, @Nullable String owner) {
    this.service = service;
    this.owner = owner;
  }

  static Scope of(String service) {
    return new Scope(service, HexFormat.of().formatHex(digest(service), 0, OWNER_BYTES));
  }

  /** Throws {@link IllegalArgumentException} with a message for the user. */
  static void checkName(String service) {
    boolean valid = !service.isEmpty() && service.length() <= NAME_CHARS;
    for (int i = 0; valid && i < service.length(); i++) {
      char c = service.charAt(i);
      valid = (c < 128 && Character.isLetterOrDigit(c)) || (i > 0 && "._-".indexOf(c) >= 0);
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "a service's name has 1 to 63 ASCII letters, digits, '.', '_' and '-', and starts with a"
              + " letter or a digit");
    }
  }

  /** The same digits for all builds of a service; the empty string for a build of none. */
  public static String ownerOf(Hash fingerprint) {
    byte[] bytes = fingerprint.bytes();
    return Arrays.equals(bytes, MARK_AT, OWNER_AT, MARK, 0, MARK.length)
        ? HexFormat.of().formatHex(bytes, OWNER_AT, Hash.BYTES)
        : "";
  }

  /** The start of a hash as a fingerprint with the same owner as this build, or with none. */
  public static Hash besideBuild(Hash build, Hash hash) {
    byte[] bytes = hash.bytes();
    if (!ownerOf(build).isEmpty()) {
      System.arraycopy(build.bytes(), MARK_AT, bytes, MARK_AT, Hash.BYTES - MARK_AT);
    }
    return Hash.wrap(bytes);
  }

  /** The service's name, or the empty string. */
  public String service() {
    return service;
  }

  /** The {@linkplain #ownerOf owner} of the builds that it reaches; null if it reaches all. */
  public @Nullable String owner() {
    return owner;
  }

  public boolean admits(Hash fingerprint) {
    return owner == null || owner.equals(ownerOf(fingerprint));
  }

  /** The fingerprint that some code has in this service. One that has an owner stays as it is. */
  public Hash place(Hash fingerprint) {
    if (service.isEmpty() || !ownerOf(fingerprint).isEmpty()) {
      return fingerprint;
    }
    byte[] name = digest(service);
    byte[] placed =
        Hash.of(new ByteWriter().raw(name).raw(fingerprint.bytes()).toByteArray()).bytes();
    System.arraycopy(MARK, 0, placed, MARK_AT, MARK.length);
    System.arraycopy(name, 0, placed, OWNER_AT, OWNER_BYTES);
    return Hash.wrap(placed);
  }

  static byte[] digest(String service) {
    return Hash.of(new ByteWriter().string("fleetwarm service").string(service).toByteArray())
        .bytes();
  }
}
