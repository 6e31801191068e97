package fleetwarm.runtime;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Thrown;
import fleetwarm.runtime.library.StandardLibrary;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestArray;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Provenance;
import fleetwarm.runtime.model.Routine;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/**
 * One guest process. Use it from a single thread with {@link #STACK_BYTES} of stack. Running guest
 * code can throw {@link GuestExit} and {@link GuestFailure}.
 */
public final class Guest {
  /** Enough that the guest's stack always overflows before the host's. */
  public static final long STACK_BYTES = 512L << 20;

  private static final int MAX_CAUSES_PRINTED = 16;

  private final Host host;
  private final Machine machine;

  public Guest(ClassSource source, Host host) {
    this(source, host, HeapLimit.standard());
  }

  public Guest(ClassSource source, Host host, HeapLimit limit) {
    this.host = host;
    StandardLibrary library = new StandardLibrary(host);
    this.machine =
        new Machine(new Modules(source, library, new Provenance(host.publicNames())), limit);
    library.attach(machine);
  }

  public Machine machine() {
    return machine;
  }

  /** Runs a program and returns its exit status. An uncaught exception goes to standard error. */
  public int runMain(String className, String[] args) {
    GuestModule module = entryModule(className);
    Routine main = entryPoint(module, "main", "([Ljava/lang/String;)V", "void main(String[])");
    try {
      machine.initialize(module, 0);
      Frame frame = machine.frameAt(0);
      GuestModule strings = machine.modules.require("[Ljava/lang/String;");
      frame.refs[0] = new GuestArray(strings, Arrays.copyOf(args, args.length, Object[].class));
      machine.call(main, frame);
      return 0;
    } catch (Thrown thrown) {
      host.err()
          .println("Exception in thread \"main\" " + describe(thrown.throwable, "\nCaused by: "));
      return 1;
    } catch (RuntimeException e) {
      throw failure(module, e);
    }
  }

  /** Initializes a service's class. */
  public Service service(String className) {
    GuestModule module = entryModule(className);
    Routine handle =
        entryPoint(
            module, "handle", "(Ljava/lang/String;)Ljava/lang/String;", "String handle(String)");
    try {
      machine.initialize(module, 0);
      handle.body();
    } catch (Thrown thrown) {
      throw new GuestFailure(
          "the service "
              + module
              + " failed to start: "
              + describe(thrown.throwable, ", caused by "));
    } catch (RuntimeException e) {
      throw failure(module, e);
    }
    return new Service(machine, handle);
  }

  /** Explains what went wrong before the interpreter could blame a routine. */
  private static GuestFailure failure(GuestModule entry, RuntimeException e) {
    GuestFailure failure =
        new GuestFailure(
            e instanceof LinkException
                ? e.getMessage() + " (wanted to start " + entry + ")"
                : "the class file of " + entry + " or of a supertype is damaged");
    failure.initCause(e);
    return failure;
  }

  private GuestModule entryModule(String className) {
    try {
      GuestModule module = machine.modules.load(className.replace('.', '/'));
      if (module == null) {
        throw new GuestFailure("the class " + className + " is not on the class path");
      }
      return module;
    } catch (LinkException e) {
      throw new GuestFailure(e.getMessage() + " (wanted to start " + className + ")");
    }
  }

  private static Routine entryPoint(
      GuestModule module, String name, String descriptor, String shown) {
    Routine routine = module.dispatch.resolve(name, descriptor);
    if (routine == null
        || !routine.isStatic()
        || !routine.is(Opcodes.ACC_PUBLIC)
        || !routine.hasBody()) {
      throw new GuestFailure("the class " + module + " has no method public static " + shown);
    }
    return routine;
  }

  private String describe(GuestObject throwable, String beforeCause) {
    StringBuilder text = new StringBuilder();
    try {
      Object next = throwable;
      for (int i = 0; next != null && i < MAX_CAUSES_PRINTED; i++) {
        text.append(i == 0 ? "" : beforeCause)
            .append(ask(next, "toString", "()Ljava/lang/String;"));
        next = ask(next, "getCause", "()Ljava/lang/Throwable;");
      }
    } catch (Thrown again) {
      text.append(throwable.module);
    }
    return text.toString();
  }

  private @Nullable Object ask(Object throwable, String name, String descriptor) {
    GuestModule type = machine.modules.require("java/lang/Throwable");
    Frame frame = machine.frameAt(0);
    frame.refs[0] = throwable;
    machine.callVirtual(Objects.requireNonNull(type.dispatch.resolve(name, descriptor)), frame);
    return frame.takeResult();
  }
}
