package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Thrown;
import fleetwarm.runtime.model.Access;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.GuestObject;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import java.util.Objects;

/**
 * {@code Constructor.newInstance} for one calling class. What it may construct depends on who asks,
 * so each caller links to a routine of its own, whose name holds the caller's.
 */
final class Instantiation implements Native {
  static final String OWNER = "java/lang/reflect/Constructor";
  static final String PREFIX = "newInstance for ";
  static final String DESCRIPTOR = "([Ljava/lang/Object;)Ljava/lang/Object;";

  private final Machine machine;
  private final String caller;

  private Instantiation(Machine machine, String caller) {
    this.machine = machine;
    this.caller = caller;
  }

  /** The routine is private, so that a virtual call does not look for another. */
  static Routine bridge(GuestModule owner, String name, Machine machine) {
    return new Routine(owner, ACC_PRIVATE, name, DESCRIPTOR)
        .implementedBy(new Instantiation(machine, name.substring(PREFIX.length())));
  }

  @Override
  public long call(Frame frame) {
    GuestObject reflected = (GuestObject) frame.receiver();
    GuestModule type =
        (GuestModule)
            Objects.requireNonNull(
                reflected.refs[StandardLibrary.field(reflected.module, "type").index]);
    Routine constructor = Objects.requireNonNull(type.declaredRoutine("<init>", "()V"));
    if (!isAccessible(constructor)) {
      throw machine.throwables.make(
          "IllegalAccessException",
          ("class " + caller.replace('/', '.') + " cannot access a member of class " + type)
              + (type.isLibrary() ? " (in module java.base) with " : " with ")
              + accessOf(constructor));
    } else if (type.is(ACC_ABSTRACT)) {
      throw machine.throwables.make("InstantiationException", null);
    }
    machine.initialize(type, frame.depth);
    if (frame.refs[1] != null && machine.heap.length(frame.refs[1]) > 0) {
      throw machine.throwables.make(
          "IllegalArgumentException",
          "wrong number of arguments: " + machine.heap.length(frame.refs[1]) + " expected: 0");
    }
    GuestObject object = type.hostValued ? null : machine.heap.newObject(type);
    frame.repeatable = false;
    Frame callee = machine.frameAt(frame.depth + 1);
    callee.refs[0] = object;
    try {
      machine.call(constructor, callee);
    } catch (Thrown thrown) {
      GuestModule wrapper = machine.modules.require("java/lang/reflect/InvocationTargetException");
      throw machine.throwables.make(wrapper, null, thrown.throwable);
    }
    return frame.answer(type.hostValued ? callee.takeResult() : object);
  }

  private static String accessOf(Routine constructor) {
    if (constructor.is(ACC_PUBLIC)) {
      return "modifiers \"public\"";
    } else if (constructor.is(ACC_PROTECTED)) {
      return "modifiers \"protected\"";
    }
    return constructor.is(ACC_PRIVATE) ? "modifiers \"private\"" : "package access";
  }

  private boolean isAccessible(Routine constructor) {
    GuestModule user = machine.modules.require(caller);
    return Access.allowsConstruction(user, constructor);
  }
}
