package fleetwarm.hotspot.capture;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.Compilation.Parsed;
import fleetwarm.hotspot.secrets.KnownFiles;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.IntSupplier;
import jdk.internal.misc.Unsafe;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Judges a library's statics, as they are and as a service could have overwritten them. */
class StaticsTest {
  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  private final Statics statics =
      new Statics(new Publicity(new KnownFiles(), List.of()), new Layouts(vm));

  enum Side {
    LEFT,
    RIGHT
  }

  static final class Library {
    static final boolean SETTING = Boolean.getBoolean("absent");
    static final VarHandle FIELD = find(Library.class, "first");
    static final VarHandle OTHER_FIELD = find(Library.class, "second");
    static final VarHandle IF_OFFERED = SETTING ? null : find(Library.class, "first");
    static final VarHandle CHOSEN_FIELD = find(Library.class, SETTING ? "first" : "second");
    static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(Object[].class);
    static final VarHandle OTHER_ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);
    static final VarHandle VIEW =
        MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle OTHER_VIEW =
        MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
    static final VarHandle CHOSEN_VIEW =
        MethodHandles.byteArrayViewVarHandle(
            int[].class, SETTING ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
    static final VarHandle PICKED_FIELD = find(Library.class, pick("first", "second"));
    static final VarHandle BY_DEFAULT = find(Library.class, System.getProperty("absent", "first"));
    static final VarHandle PICKED_INSIDE = findOne(Library.class, "first", "second");
    static final VarHandle PICKED_HANDLE =
        pick(find(Library.class, "first"), find(Library.class, "second"));
    static final VarHandle PICKED_ORDER =
        MethodHandles.byteArrayViewVarHandle(
            int[].class, pick(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN));
    static final VarHandle EXACT = find(Library.class, "first").withInvokeExactBehavior();
    static final Object UPDATER =
        AtomicReferenceFieldUpdater.newUpdater(Library.class, Object.class, "first");
    static final MethodHandle METHOD = findMethod(Math.class, "abs");
    static final MethodHandle OTHER_METHOD = findMethod(Math.class, "negateExact");
    static final MethodHandle BOUND = MethodHandles.insertArguments(METHOD, 0, 7391);
    static final long OFFSET = Raw.UNSAFE.objectFieldOffset(Library.class, "first");
    static final long OTHER_OFFSET = Raw.UNSAFE.objectFieldOffset(Library.class, "second");
    static final long BASE = Raw.UNSAFE.arrayBaseOffset(Object[].class);
    static final int SHIFT = shift();
    static final int SHIFT_IF_SET = SETTING ? 3 : 2;
    static final Unsafe UNSAFE_IF_SET = SETTING ? null : Raw.UNSAFE;
    static final int SHIFT_IF_OFFERED = shiftBy(UNSAFE_IF_SET);
    static final long PASSED_ON = offsetOf(Library.class, "first");
    static final long LIKE_AN_OFFSET = read(Library.class, "first");
    static final long OFFSET_IF_SET = SETTING ? -1 : offsetOf(Library.class, "first");
    static final long COPIED_OFFSET = OFFSET;
    static final VarHandle DEFAULT_INSIDE = findUsual(Library.class, "first");
    static final VarHandle REPLACED_INSIDE = findUnlessSet(Library.class, "first");
    static final VarHandle REPLACED_IN_A_BLOCK = findAfterFailure(Library.class, "first");
    static final VarHandle EXACT_IF_SET = exactIfSet(find(Library.class, "first"));
    static final MethodHandle PICKED_CLASS = findInOne(StrictMath.class, Math.class, "abs");
    static final MethodType CHOSEN_TYPE =
        SETTING
            ? MethodType.methodType(long.class, long.class)
            : MethodType.methodType(int.class, int.class);
    static final Class<?>[] PARAMETERS = {int.class};
    static final ByteOrder NATIVE_ORDER = ByteOrder.nativeOrder();
    static final ByteOrder NATIVE_IF_SET = pick(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle NATIVE_VIEW =
        MethodHandles.byteArrayViewVarHandle(int[].class, NATIVE_ORDER);
    static final VarHandle NATIVE_VIEW_IF_SET =
        MethodHandles.byteArrayViewVarHandle(int[].class, NATIVE_IF_SET);
    static String variable = "first";
    static final VarHandle BY_VARIABLE = find(Library.class, variable);
    static final MethodHandle REFLECTED;
    static final MethodHandle CHOSEN_OVERLOAD;
    static final MethodHandle CHOSEN_PARAMETER;
    static final MethodHandle SHARED_PARAMETERS;
    static final VarHandle THROUGH_A_HANDLE;

    static {
      try {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        REFLECTED = lookup.unreflect(Math.class.getDeclaredMethod("max", int.class, int.class));
        CHOSEN_OVERLOAD = lookup.findStatic(Math.class, "abs", CHOSEN_TYPE);
        CHOSEN_PARAMETER =
            lookup.unreflect(Math.class.getDeclaredMethod("abs", SETTING ? long.class : int.class));
        SHARED_PARAMETERS = lookup.unreflect(Math.class.getDeclaredMethod("abs", PARAMETERS));
        MethodType type = MethodType.methodType(VarHandle.class, Class.class, ByteOrder.class);
        MethodHandle maker = lookup.findStatic(MethodHandles.class, "byteArrayViewVarHandle", type);
        THROUGH_A_HANDLE = (VarHandle) maker.invokeExact(long[].class, ByteOrder.BIG_ENDIAN);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    static final int[] TABLE = new int[1000];
    static final char[] DIGITS = "0123".toCharArray();
    static final Side[] SIDES = Side.values();
    static final int[] BY_SIDE = new int[Side.values().length];
    static final int[] SIZED = new int[SETTING ? 1 : 2];
    static final Object LIST = new ArrayList<>();
    static final Object IF_SET = SETTING ? null : new ArrayList<>();
    static final Object PICKED = SETTING ? new Object() : new ArrayList<>();
    static final Object MADE_ELSEWHERE = List.of();
    static final IntSupplier LAMBDA = () -> 1;

    static final Object IN_A_BLOCK;
    static final Object UNLESS_IT_FAILS;

    static {
      Object made;
      try {
        made = new ArrayList<>(Integer.getInteger("absent", 1));
      } catch (IllegalArgumentException e) {
        made = new Object();
      }
      UNLESS_IT_FAILS = made;
      try {
        IN_A_BLOCK = new ArrayList<>();
      } catch (RuntimeException e) {
        throw new IllegalStateException(e);
      }
    }

    volatile Object first;
    volatile Object second;

    Object call() {
      return IF_OFFERED != null ? IF_OFFERED.get(this) : UNSAFE_IF_SET.getReference(this, OFFSET);
    }

    Object callAndStore() {
      VarHandle handle = IF_OFFERED;
      second = UNSAFE_IF_SET;
      return new Object[] {handle.get(this), handle, UNSAFE_IF_SET.pageSize()};
    }

    Object callAndPass() {
      Unsafe unsafe = UNSAFE_IF_SET;
      IF_OFFERED.set(this, IF_OFFERED);
      unsafe.fullFence();
      return unsafe;
    }

    static int shift() {
      return Raw.UNSAFE.arrayIndexScale(Object[].class) == 4 ? 2 : 3;
    }

    static int shiftBy(Unsafe unsafe) {
      return unsafe != null && unsafe.arrayIndexScale(Object[].class) == 4 ? 2 : 3;
    }

    static <T> T pick(T one, T other) {
      return SETTING ? one : other;
    }

    static VarHandle findOne(Class<?> type, String one, String other) {
      return find(type, pick(one, other));
    }

    static VarHandle findUsual(Class<?> type, String usual) {
      return find(type, System.getProperty("absent", usual));
    }

    static VarHandle findUnlessSet(Class<?> type, String name) {
      if (!SETTING) {
        name = "second";
      }
      return find(type, name);
    }

    static VarHandle findAfterFailure(Class<?> type, String name) {
      try {
        name = System.getProperty("absent", name);
        throw new IllegalStateException();
      } catch (IllegalStateException e) {
        return find(type, name);
      }
    }

    static VarHandle exactIfSet(VarHandle handle) {
      return SETTING ? handle.withInvokeExactBehavior() : handle;
    }

    static MethodHandle findInOne(Class<?> one, Class<?> other, String name) {
      return findMethod(SETTING ? one : other, name);
    }

    static long read(Class<?> owner, String name) {
      return Long.getLong(owner.getName() + name, offsetOf(owner, name));
    }

    static long offsetOf(Class<?> owner, String name) {
      return Raw.UNSAFE.objectFieldOffset(owner, name);
    }

    static VarHandle find(Class<?> type, String name) {
      try {
        return MethodHandles.lookup().findVarHandle(type, name, Object.class);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    static MethodHandle findMethod(Class<?> type, String name) {
      try {
        MethodType ofInt = MethodType.methodType(int.class, int.class);
        return MethodHandles.lookup().findStatic(type, name, ofInt);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @BeforeAll
  static void initialize() throws Exception {
    MethodHandles.lookup().ensureInitialized(Library.class);
  }

  @ParameterizedTest
  @CsvSource({
    "FIELD, VALUE, OTHER_FIELD",
    "SHIFT, VALUE, OFFSET",
    "EXACT, VALUE, OTHER_FIELD",
    "ELEMENT, VALUE, OTHER_ELEMENT",
    "OTHER_ELEMENT, VALUE, VIEW",
    "VIEW, VALUE, OTHER_VIEW",
    "OTHER_VIEW, VALUE, VIEW",
    "UPDATER, VALUE, OTHER_FIELD",
    "METHOD, VALUE, OTHER_METHOD",
    "OFFSET, VALUE, OTHER_OFFSET",
    "BASE, VALUE, OFFSET",
    "PASSED_ON, VALUE, OTHER_OFFSET",
    "COPIED_OFFSET, VALUE, OTHER_OFFSET",
    "NATIVE_VIEW, VALUE, VIEW",
    "REFLECTED, VALUE, METHOD",
    "THROUGH_A_HANDLE, VALUE, VIEW",
    "TABLE, SHAPE, SIZED",
    "DIGITS, SHAPE, TABLE",
    "SIDES, SHAPE, TABLE",
    "BY_SIDE, SHAPE, TABLE",
    "LIST, SHAPE, MADE_ELSEWHERE",
    "IN_A_BLOCK, SHAPE, MADE_ELSEWHERE",
    "LAMBDA, SHAPE, LIST",
  })
  void staticThatItsFileFixes_isShown_onlyWithThatValue(String name, Level level, String other) {
    assertThat(levelOf(name, name)).isEqualTo(level);
    assertThat(levelOf(name, other)).isEqualTo(Level.PRIVATE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SETTING",
        "CHOSEN_FIELD",
        "CHOSEN_VIEW",
        "PICKED_FIELD",
        "BY_DEFAULT",
        "PICKED_INSIDE",
        "PICKED_HANDLE",
        "PICKED_ORDER",
        "BOUND",
        "IF_OFFERED",
        "SHIFT_IF_SET",
        "SHIFT_IF_OFFERED",
        "LIKE_AN_OFFSET",
        "OFFSET_IF_SET",
        "DEFAULT_INSIDE",
        "REPLACED_INSIDE",
        "REPLACED_IN_A_BLOCK",
        "EXACT_IF_SET",
        "PICKED_CLASS",
        "NATIVE_VIEW_IF_SET",
        "BY_VARIABLE",
        "CHOSEN_OVERLOAD",
        "CHOSEN_PARAMETER",
        "SHARED_PARAMETERS",
        "SIZED",
        "IF_SET",
        "PICKED",
        "UNLESS_IT_FAILS",
        "MADE_ELSEWHERE"
      })
  void staticThatASettingMayChoose_isPrivate(String name) {
    assertThat(levelOf(name, name)).isEqualTo(Level.PRIVATE);
  }

  @ParameterizedTest
  @CsvSource({
    "IF_OFFERED, call, VALUE",
    "IF_OFFERED, callAndStore, PRIVATE",
    "IF_OFFERED, callAndPass, PRIVATE",
    "UNSAFE_IF_SET, call, VALUE",
    "UNSAFE_IF_SET, callAndStore, PRIVATE",
    "UNSAFE_IF_SET, callAndPass, PRIVATE",
  })
  void meansThatMayBeNull_isShown_onlyIfItIsJustCalled(String name, String user, Level level) {
    VmField field = vm.classOf(Library.class).field(name);
    var code =
        new Parsed(vm.classOf(Library.class).method(user, "()Ljava/lang/Object;"), new BitSet());
    assertThat(statics.ofReference(field, field.read(Library.class), List.of(code)))
        .isEqualTo(level);
    assertThat(statics.ofReference(field, Library.OTHER_FIELD, List.of(code)))
        .isEqualTo(Level.PRIVATE);
  }

  private Level levelOf(String name, String withValueOf) {
    VmField field = vm.classOf(Library.class).field(name);
    Object value = vm.classOf(Library.class).field(withValueOf).read(Library.class);
    return value instanceof VmField.Bits bits
        ? statics.ofNumber(field, bits.value())
        : statics.ofReference(field, value, List.of());
  }
}
