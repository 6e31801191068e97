package fleetwarm.runtime.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A module or member cannot be loaded or linked. Where the stock JVM would fail too, the guest gets
 * the same error. Otherwise this runtime lacks something, or the build is damaged, and the guest
 * stops.
 */
public final class LinkException extends RuntimeException {
  static final String INCOMPATIBLE = "IncompatibleClassChangeError";
  static final String ILLEGAL_ACCESS = "IllegalAccessError";
  static final String NO_CLASS = "NoClassDefFoundError";
  private static final String BOOTSTRAP = "BootstrapMethodError";

  /** The simple name of the error that the guest gets, or null if it stops. */
  public final @Nullable String error;

  /** The internal name of the class that was found nowhere, if that is the problem. */
  public final @Nullable String missingClass;

  /**
   * The plugins that could not be defined for it. A reference may name only a subtype of theirs.
   */
  final List<String> failedPlugins = new ArrayList<>(0);

  /** Makes a failure that stops the guest. */
  public LinkException(String message) {
    this(null, message, null);
  }

  /** Makes a failure that the guest can catch. */
  public LinkException(String error, String message) {
    this(error, message, null);
  }

  /** Makes a failure that the guest can catch, around another such. */
  LinkException(String error, LinkException cause) {
    super("java.lang." + cause.error + ": " + cause.getMessage(), cause, false, false);
    this.error = error;
    this.missingClass = null;
  }

  private LinkException(@Nullable String error, String message, @Nullable String missingClass) {
    super(message, null, false, false);
    this.error = error;
    this.missingClass = missingClass;
  }

  static LinkException missingClass(String name) {
    return new LinkException(NO_CLASS, "the class " + name.replace('/', '.') + " is missing", name);
  }

  /** The types of a lambda or method reference do not fit together. */
  public static LinkException unfitLambda(String message) {
    return new LinkException(BOOTSTRAP, message);
  }

  public boolean isUnfitLambda() {
    return BOOTSTRAP.equals(error);
  }

  public static LinkException unsupported(String what) {
    return new LinkException(what + " is not supported");
  }
}
