package fleetwarm.runtime.exec;

import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import fleetwarm.runtime.model.Sizes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the exceptions that the runtime itself throws. It runs no guest code, so it also works at
 * the limit of the stack.
 */
public final class Throwables {
  private final Modules modules;
  private final Quota quota;

  /** The instructions that have failed to make their lambda, by routine. */
  private final Map<Routine, BitSet> unfitLambdas = new HashMap<>();

  Throwables(Modules modules, Quota quota) {
    this.quota = quota;
    this.modules = modules;
  }

  /** Makes an exception of {@code java.lang} by its simple name. */
  public Thrown make(String name, @Nullable String message) {
    return make(modules.require("java/lang/" + name), message, null);
  }

  public Thrown make(GuestModule type, @Nullable String message, @Nullable GuestObject cause) {
    GuestObject throwable = new GuestObject(type);
    quota.spend(Sizes.onHost(throwable) + (message == null ? 0 : Sizes.ofResult(message)));
    throwable.refs[field("message").index] = message;
    throwable.refs[field("cause").index] = cause;
    // The constructors of these two give a cause even where it is null.
    if (type.name.equals("java/lang/ClassNotFoundException")
        || type.name.equals("java/lang/ExceptionInInitializerError")) {
      throwable.prims[field("causeGiven").index] = 1;
    }
    return new Thrown(throwable);
  }

  /** Makes an instruction's error. As in the stock JVM, only its first unfit lambda has a cause. */
  Thrown make(LinkException failure, Routine routine, int pc) {
    if (!failure.isUnfitLambda()) {
      return make(failure);
    }
    BitSet failed = unfitLambdas.computeIfAbsent(routine, unused -> new BitSet());
    if (failed.get(pc)) {
      return make(failure);
    }
    failed.set(pc);
    GuestModule cause = modules.require("java/lang/invoke/LambdaConversionException");
    return make(
        modules.require("java/lang/" + failure.error),
        failure.getMessage(),
        make(cause, failure.getMessage(), null).throwable);
  }

  /** Makes the guest's error for a failure to link, or throws the failure if it stops the guest. */
  Thrown make(LinkException failure) {
    String missing = failure.missingClass;
    if (failure.error == null) {
      throw failure;
    } else if (failure.getCause() instanceof LinkException inner) {
      GuestModule type = modules.require("java/lang/" + failure.error);
      return make(type, failure.getMessage(), make(inner).throwable);
    } else if (missing == null) {
      return make(failure.error, failure.getMessage());
    }
    Thrown cause = make("ClassNotFoundException", missing.replace('/', '.'));
    return make(modules.require("java/lang/" + failure.error), missing, cause.throwable);
  }

  /** Makes the library's nearest counterpart of the host exception that a native has thrown. */
  Thrown translate(Throwable host, Routine thrower) {
    for (Class<?> type = host.getClass(); ; type = type.getSuperclass()) {
      GuestModule counterpart = modules.peek(type.getName().replace('.', '/'));
      if (counterpart != null && counterpart.isLibrary()) {
        // The host drops the message of an exception that its compiled code throws often.
        boolean unsteady =
            host instanceof NullPointerException
                || host instanceof ArrayIndexOutOfBoundsException
                || host instanceof ArrayStoreException
                || host instanceof ClassCastException;
        if (host instanceof ArithmeticException && host.getMessage() == null) {
          return make(counterpart, arithmeticMessage(thrower), null);
        }
        return make(counterpart, unsteady ? null : host.getMessage(), null);
      }
    }
  }

  private static String arithmeticMessage(Routine thrower) {
    if (!thrower.name.endsWith("Exact")) {
      return "/ by zero";
    }
    return thrower.resultKind == Kinds.WIDE ? "long overflow" : "integer overflow";
  }

  Thrown nullAt(Routine routine, int pc) {
    try {
      return make("NullPointerException", routine.nullMessage(pc));
    } catch (IndexOutOfBoundsException | IllegalArgumentException illTyped) {
      throw Interpreter.failure(routine, illTyped);
    }
  }

  Thrown outOfMemory() {
    return make("OutOfMemoryError", "Java heap space");
  }

  public Object nonNull(@Nullable Object value) {
    if (value == null) {
      throw make("NullPointerException", null);
    }
    return value;
  }

  private Field field(String name) {
    return Objects.requireNonNull(modules.require("java/lang/Throwable").declaredField(name));
  }
}
