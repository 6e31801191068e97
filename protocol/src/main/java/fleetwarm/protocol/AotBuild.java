package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** The fingerprint of the build that carries the AOT cache of some name. */
public final class AotBuild {
  private AotBuild() {}

  public static Hash of(String name) {
    return Hash.of(("AOT " + name).getBytes(ISO_8859_1));
  }

  /** The same in a service, unless that is the empty string. */
  public static Hash of(String name, String service) {
    return Scope.of(service).place(of(name));
  }
}
