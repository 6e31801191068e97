package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.FieldMarks;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmProcedure;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Modifier;

/**
 * The {@link Tripwires} that stand in for native methods of the internal {@code Unsafe}, which make
 * no call that could be redirected.
 */
final class UnsafeNatives {
  private static final long FIELD_INFO = Libjvm.symbol(Unexported.INSTANCE_KLASS_FIELD);
  private static final long RESOLVE = Libjvm.symbol(Unexported.JNI_HANDLES_RESOLVE_EXTERNAL_GUARD);
  private static final Word FIRST_STATIC =
      Word.of(Raw.i4(Libjvm.symbol(Unexported.INSTANCE_MIRROR_KLASS_OFFSET_OF_STATIC_FIELDS)));

  /** Where a class has the one among itself and its superclasses that extends {@code Object}. */
  private static final long BELOW_OBJECT =
      VmTables.offset("Klass::_primary_supers[0]") + Long.BYTES;

  private static final String[] KINDS = {
    "Boolean", "Byte", "Char", "Short", "Int", "Long", "Float", "Double", "Reference"
  };

  private static final String[] ATOMIC_KINDS = {"Int", "Long", "Reference"};

  /** {@code movq r8, xmm0} and back, as any call may change the register of a fraction. */
  private static final long SAVE_FRACTION = 0xC0_7E_0F_49_66L;

  private static final long RESTORE_FRACTION = 0xC0_6E_0F_49_66L;

  private final long locate;
  private final long binder = binder();
  private Vm vm = new Vm(new Loaders());

  private UnsafeNatives(long locate) {
    this.locate = locate;
  }

  /** Takes the tripwires' functions that mark a field. */
  static void watch(long locate, long locateInObjects) {
    UnsafeNatives natives = new UnsafeNatives(locate);
    try {
      natives.watchFields(locateInObjects);
      natives.watchNames();
      natives.watchStores();
    } finally {
      natives.vm.release();
    }
  }

  /** The JDK asks by name for its own fields, so only a service asks so for one that is folded. */
  private void watchFields(long locateInObjects) {
    VmProcedure inVm = new VmProcedure();
    Procedure mark = inVm.code;
    Word holder =
        mark.call(
            Unexported.OOP_DESC_OBJ_FIELD_ACQUIRE,
            mark.call(RESOLVE, inVm.one),
            Word.of(Raw.i4(Libjvm.symbol(Unexported.FIELD_CLAZZ_OFFSET))));
    mark.call(locateInObjects, mark.load(holder, VmClass.KLASS), inVm.a);

    long original = Libjvm.symbol(Unexported.UNSAFE_OBJECT_FIELD_OFFSET0);
    Procedure p = new Procedure();
    Label thrown = p.label();
    Word offset = p.call(original, p.argument(0), p.argument(1), p.argument(2));
    p.jumpIfZero(offset, thrown);
    p.call(inVm.finish(), p.argument(0), Word.ZERO, Word.ZERO, p.argument(2), Word.ZERO, offset);
    p.mark(thrown);
    p.give(offset);
    bind("objectFieldOffset0", "(Ljava/lang/reflect/Field;)J", p.finish());
  }

  /** It finds statics too when it is asked for an object's field by name. */
  private void watchNames() {
    long original = Libjvm.symbol(Unexported.UNSAFE_OBJECT_FIELD_OFFSET1);
    long search = locateByName();
    Procedure p = new Procedure();
    Label done = p.label();
    Word offset = p.call(original, p.argument(0), p.argument(1), p.argument(2), p.argument(3));
    p.jumpIf(offset, Test.BELOW, FIRST_STATIC, done);
    p.call(search, p.argument(0), Word.ZERO, Word.ZERO, p.argument(2), p.argument(3));
    p.mark(done);
    p.give(offset);
    bind("objectFieldOffset1", "(Ljava/lang/Class;Ljava/lang/String;)J", p.finish());
  }

  /** Takes a class and the name of a field that it is known to declare. */
  private long locateByName() {
    VmProcedure inVm = new VmProcedure();
    Procedure p = inVm.code;
    Word name = p.call(Unexported.STRING_AS_SYMBOL_OR_NULL, p.call(RESOLVE, inVm.other));
    Word holder = p.load(p.call(RESOLVE, inVm.one), VmClass.KLASS);
    Word entries = p.add(p.load(holder, VmClass.POOL), VmTables.sizeOf("ConstantPool"));
    Word field = p.buffer(Unpublished.FIELD_INFO_BYTES);
    Word index = p.variable(Word.of(-1));
    Label next = p.here();
    p.set(index, p.add(index, 1));
    p.call(FIELD_INFO, field, holder, index);
    Word entry = p.shift(p.load(field, Unpublished.FIELD_INFO_NAME, 2), 3);
    p.jumpIf(p.load(p.add(entries, entry), 0), Test.UNEQUAL, name, next);
    inVm.giveIfZero(
        p.and(p.load(field, Unpublished.FIELD_INFO_ACCESS, 2), Modifier.STATIC), Word.ZERO);
    p.call(locate, holder, index);
    return inVm.finish();
  }

  /**
   * A service can also guess where a static lies, or a handle's field. Only the interpreter calls
   * these methods, as the compilers make one instruction of each.
   */
  private void watchStores() {
    long check = checkStore();
    for (String kind : KINDS) {
      String value = descriptorOf(kind);
      watchStore("Put", kind, "", value.concat(")V"), check);
      watchStore("Put", kind, "Volatile", value.concat(")V"), check);
    }
    for (String kind : ATOMIC_KINDS) {
      String value = descriptorOf(kind);
      watchStore("CompareAndSet", kind, "", value + value + ")Z", check);
      watchStore("CompareAndExchange", kind, "", value + value + ")" + value, check);
    }
  }

  private static String descriptorOf(String kind) {
    return switch (kind) {
      case "Boolean" -> "Z";
      case "Long" -> "J";
      case "Reference" -> "Ljava/lang/Object;";
      default -> kind.substring(0, 1);
    };
  }

  /** Takes the first letter of a descriptor. */
  private static int bytesOf(char kind) {
    return switch (kind) {
      case 'Z', 'B' -> 1;
      case 'C', 'S' -> 2;
      case 'I', 'F' -> 4;
      case 'J', 'D' -> 8;
      default -> Raw.UNSAFE.arrayIndexScale(Object[].class);
    };
  }

  private void watchStore(String verb, String kind, String suffix, String values, long check) {
    Procedure p = new Procedure();
    Word[] arguments = new Word[6];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = p.argument(i);
    }
    p.call(check, arguments[0], arguments[2], arguments[3], Word.of(bytesOf(values.charAt(0))));
    long store = Libjvm.symbol("Unsafe_" + verb + kind + suffix);
    boolean isFraction = kind.equals("Float") || kind.equals("Double");
    p.give(p.call(isFraction ? after(RESTORE_FRACTION, store) : store, arguments));
    long hook = isFraction ? after(SAVE_FRACTION, p.finish()) : p.finish();
    String name = Character.toLowerCase(verb.charAt(0)) + verb.substring(1) + kind + suffix;
    bind(name, "(Ljava/lang/Object;J" + values, hook);
  }

  /** Code that runs an instruction of five bytes, and goes on in a function. */
  private static long after(long instruction, long function) {
    byte[] code = new byte[19];
    Raw.UNSAFE.putLong(code, Raw.BYTES, instruction);
    Raw.UNSAFE.putLong(code, Raw.BYTES + 5, 0x25FF); // jmp [rip]
    Raw.UNSAFE.putLong(code, Raw.BYTES + 11, function);
    return Native.place(code);
  }

  /** Takes JNI's environment, an object, an offset and the width of a store. */
  private long checkStore() {
    long search = locateByOffset();
    Procedure p = new Procedure();
    Label done = p.label();
    Word object = p.argument(1);
    p.jumpIfZero(object, done);
    p.call(search, p.argument(0), Word.ZERO, Word.ZERO, object, p.argument(3), p.argument(2));
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Jumps unless a class's objects are method handles or variable handles. */
  static void jumpUnlessOfHandles(Procedure p, Word klass, Label target) {
    Label isOne = p.label();
    Word base = p.load(klass, BELOW_OBJECT);
    p.jumpIf(base, Test.EQUAL, Word.of(VmClass.addressOf(MethodHandle.class)), isOne);
    p.jumpIf(base, Test.UNEQUAL, Word.of(VmClass.addressOf(VarHandle.class)), target);
    p.mark(isOne);
  }

  /**
   * Takes an object, a width and an offset. Most stores into a class are a handle's, into a static
   * that may change. The JDK itself stores into two words of a method handle, to change its form.
   */
  private long locateByOffset() {
    long inClass = locateOverlapped();
    VmProcedure inVm = new VmProcedure();
    Procedure p = inVm.code;
    Label noClass = p.label();
    Label next = p.label();
    Label done = p.label();
    Word object = p.call(RESOLVE, inVm.one);
    Word klass = VmEncodings.classOf(p, object);
    p.jumpIf(klass, Test.UNEQUAL, Word.of(VmClass.addressOf(Class.class)), noClass);
    p.jumpIf(inVm.a, Test.BELOW, FIRST_STATIC, done);
    inVm.give(p.call(inClass, p.load(object, VmClass.KLASS), inVm.a, inVm.other));

    p.mark(noClass);
    jumpUnlessOfHandles(p, klass, done);
    Word base = p.load(klass, BELOW_OBJECT);
    p.jumpIf(base, Test.UNEQUAL, Word.of(VmClass.addressOf(MethodHandle.class)), next);
    for (String field : new String[] {"form", "updateInProgress"}) {
      long offset = Raw.UNSAFE.objectFieldOffset(MethodHandle.class, field) & -Integer.BYTES;
      p.jumpIf(inVm.a, Test.EQUAL, Word.of(offset), done);
    }
    p.mark(next);
    p.call(inClass, klass, inVm.a, inVm.other);
    p.set(klass, p.load(klass, "Klass::_super"));
    p.jumpUnlessZero(klass, next);
    p.mark(done);
    return inVm.finish();
  }

  /** Takes the class that declares the fields, or 0, and a store's offset and width. */
  private long locateOverlapped() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word holder = p.argument(0);
    Word offset = p.argument(1);
    p.jumpIfZero(holder, done);
    Word layout = p.load(holder, "Klass::_layout_helper", 4);
    p.jumpUnlessZero(p.and(layout, Tripwires.ARRAY_LAYOUT), done);
    Word statuses = p.load(holder, Unpublished.CLASS_FIELD_STATUS);
    Word field = p.buffer(Unpublished.FIELD_INFO_BYTES);
    Word index = p.load(statuses, 0, 4);
    Label next = p.here();
    p.jumpIfZero(index, done);
    p.set(index, p.add(index, -1));
    p.jumpIfZero(
        p.and(p.load(p.add(statuses, index), FieldMarks.MARKS, 1), FieldMarks.TRUSTED), next);
    p.call(FIELD_INFO, field, holder, index);
    Word start = p.load(field, Unpublished.FIELD_INFO_OFFSET, 4);
    p.jumpIf(start, Test.NOT_BELOW, p.add(offset, p.argument(2)), next);
    p.jumpIf(offset, Test.NOT_BELOW, p.add(start, bytesOfField(p, holder, field)), next);
    p.call(locate, holder, index);
    p.jump(next);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** The index of its descriptor follows that of its name. */
  private static Word bytesOfField(Procedure p, Word holder, Word field) {
    long widths = Raw.allocate('[' + 1);
    for (char kind = 'B'; kind <= '['; kind++) {
      Raw.UNSAFE.putByte(widths + kind, (byte) bytesOf(kind));
    }
    Word entry = p.shift(p.load(field, Unpublished.FIELD_INFO_NAME + Short.BYTES, 2), 3);
    Word descriptor =
        p.load(p.add(p.load(holder, VmClass.POOL), entry), VmTables.sizeOf("ConstantPool"));
    return p.load(p.add(p.load(descriptor, "Symbol::_body", 1), widths), 0, 1);
  }

  private void bind(String name, String descriptor, long function) {
    try {
      VmMethod method = vm.classOf(Raw.UNSAFE.getClass()).method(name, descriptor);
      if (method == null || method.codeSize() != 0) {
        throw new UnsupportedJvm("its Unsafe has no native method " + name);
      }
      Native.run(binder, null, null, method.id(), function);
    } catch (Redefined e) {
      vm.release();
      vm = new Vm(new Loaders());
      bind(name, descriptor, function);
    }
  }

  private static long binder() {
    VmProcedure bind = new VmProcedure();
    bind.code.call(
        Unexported.METHOD_SET_NATIVE_FUNCTION, bind.code.load(bind.a, 0), bind.b, Word.ZERO);
    return bind.finish();
  }
}
