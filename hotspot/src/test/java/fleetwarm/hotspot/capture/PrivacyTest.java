package fleetwarm.hotspot.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.Compilation.Constant;
import fleetwarm.hotspot.record.Compilation.Read;
import fleetwarm.hotspot.secrets.KnownFiles;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle.AccessMode;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Judges this JVM's own values, and what C2 would have read had a service overwritten them. */
class PrivacyTest {
  private static final int PIN = 7391;
  private static final List<Object> SECRETS = List.of("" + PIN, PIN, new Class<?>[PIN]);

  @AutoClose("release")
  private final Vm vm = new Vm(new Loaders());

  private final Privacy privacy =
      new Privacy(vm, new Publicity(new KnownFiles(), List.of("*$Account.OPEN")));
  private final Recipes recipes = new Recipes();

  static class Account {
    static final long OPEN = Long.parseLong("5");
    static final long CLOSED = Long.parseLong("12");
    static int total;
    volatile int balance;
  }

  protected static final class Savings extends Account {}

  @ParameterizedTest
  @CsvSource({
    "java.io.DataInputStream, JLA",
    "java.lang.Byte, TYPE",
    "java.lang.VirtualThread, STATE",
    "java.lang.foreign.ValueLayout, JAVA_LONG",
    "java.nio.Buffer, SCOPED_MEMORY_ACCESS",
    "java.nio.HeapCharBuffer, ARRAY_INDEX_SCALE",
    "java.util.concurrent.ConcurrentHashMap, ABASE",
    "java.util.concurrent.ConcurrentHashMap, ASHIFT",
    "java.util.concurrent.ConcurrentHashMap, CELLVALUE",
    "java.util.concurrent.ConcurrentHashMap, U",
    "java.util.concurrent.ForkJoinPool$WorkQueue, TOP",
    "java.util.concurrent.FutureTask, STATE",
    "java.util.concurrent.ThreadLocalRandom, SEED",
    "jdk.internal.misc.Unsafe, ARRAY_LONG_BASE_OFFSET",
    "jdk.internal.misc.UnsafeConstants, PAGE_SIZE",
    "jdk.internal.util.DecimalDigits, DIGITS",
    "jdk.internal.util.Preconditions, SIOOBE_FORMATTER",
  })
  void staticOfTheJdk_isShown_onlyWithItsCleanValue(String holder, String name) throws Exception {
    assertShownOnlyAsItIs(Class.forName(holder), vm.classOf(Class.forName(holder)).field(name));
  }

  @ParameterizedTest
  @CsvSource({
    "java.io.File, separator",
    "java.lang.System, out",
    "java.lang.Thread$ThreadIdentifiers, NEXT_TID_OFFSET",
    "java.time.Clock, OFFSET_SEED",
    "java.util.concurrent.ConcurrentHashMap, NCPU",
    "sun.nio.ch.Util, MAX_CACHED_BUFFER_SIZE",
    "fleetwarm.hotspot.capture.PrivacyTest$Account, CLOSED",
  })
  void staticFromOutsideTheBuild_isPrivate(String holder, String name) throws Exception {
    assertThat(levelOfStatic(Class.forName(holder), name)).isEqualTo(Level.PRIVATE);
  }

  @Test
  void staticThatTheOperatorNames_isDeep() throws Exception {
    assertThat(levelOfStatic(Class.forName(Account.class.getName()), "OPEN")).isEqualTo(Level.DEEP);
  }

  static Stream<Arguments> partsOfObjects() throws Exception {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    Object ofAField = lookup.findVarHandle(Savings.class, "balance", int.class);
    lookup.ensureInitialized(Account.class);
    return Stream.of(
        arguments(ofAField, "fieldOffset"),
        arguments(ofAField, "exact"),
        arguments(ofAField, "receiverType"),
        arguments(ofAField, "vform"),
        arguments(lookup.findStaticVarHandle(Account.class, "total", int.class), "fieldOffset"),
        arguments(lookup.findGetter(Account.class, "balance", int.class), "fieldOffset"),
        arguments(lookup.findStaticGetter(Account.class, "total", int.class), "staticOffset"),
        arguments(AtomicIntegerFieldUpdater.newUpdater(Account.class, "balance"), "offset"),
        arguments(MethodHandles.arrayElementVarHandle(byte[].class), "ashift"),
        arguments(MethodHandles.arrayElementVarHandle(long[].class), "ashift"),
        arguments(MethodHandles.arrayElementVarHandle(String[].class), "abase"),
        arguments(ValueLayout.JAVA_INT, "byteSize"),
        arguments(Savings.class, "modifiers"),
        arguments(Savings[][].class, "modifiers"),
        arguments(int[].class, "modifiers"),
        arguments(int[].class, "componentType"),
        arguments(int.class, "primitive"));
  }

  @ParameterizedTest
  @MethodSource("partsOfObjects")
  void fieldOfAHandleOrAClass_isShown_onlyAsTheVmHasIt(Object holder, String name) {
    assertShownOnlyAsItIs(holder, fieldOf(holder.getClass(), name));
  }

  @Test
  void textInAnObjectOfTheJdk_isPrivate() {
    VmField name = fieldOf(AccessMode.class, "methodName");

    assertThat(isShown(AccessMode.GET, name, Level.VALUE, "get")).isFalse();
  }

  @Test
  void boundArgument_isShown_onlyAtASiteWhoseRecipeHasIt() {
    MethodHandle handle = MethodHandles.constant(String.class, "");
    VmField argument = fieldOf(handle.getClass(), "argL0");
    recipes.addAll(List.of("shop/Cart$Line", "count;price", "total: \u0001 EUR"));

    assertThat(List.of("Line[count=", ", price=", "]", "total: ", " EUR", ""))
        .allMatch(text -> isShown(handle, argument, Level.LINKED, text))
        .noneMatch(text -> isShown(handle, argument, Level.VALUE, text));
    assertThat(SECRETS).noneMatch(secret -> isShown(handle, argument, Level.LINKED, secret));
  }

  @Test
  void lengthOfAConcatenation_isShown_onlyIfItsTextsHaveIt() throws Exception {
    Object site =
        Raw.UNSAFE.allocateInstance(Class.forName("java.lang.StringConcatHelper$Concat1"));
    VmField length = fieldOf(site.getClass(), "length");
    String[] texts = {"total: ", " EUR"};
    Raw.UNSAFE.putReference(site, fieldOf(site.getClass(), "constants").offset, texts);
    recipes.addAll(List.of("total: \u0001 EUR"));

    assertThat(isShown(site, length, Level.LINKED, new VmField.Bits(11))).isTrue();
    assertThat(isShown(site, length, Level.LINKED, new VmField.Bits(PIN))).isFalse();
  }

  @Test
  void numberInAnArray_isShown_onlyIfTheOperatorSaysSo() {
    Read element = readOf(new VmField.Bits(PIN));

    assertThat(Level.values())
        .filteredOn(array -> Privacy.ofElement(array, element).isShown())
        .containsExactly(Level.DEEP);
  }

  private void assertShownOnlyAsItIs(Object holder, VmField field) {
    Object value = field.read(holder);
    List<Object> secrets = value instanceof VmField.Bits ? List.of(new VmField.Bits(PIN)) : SECRETS;
    for (Level ofHolder : List.of(Level.VALUE, Level.LINKED)) {
      assertThat(isShown(holder, field, ofHolder, value)).isTrue();
      assertThat(secrets).noneMatch(secret -> isShown(holder, field, ofHolder, secret));
    }
  }

  private boolean isShown(Object holder, VmField field, Level ofHolder, Object value) {
    Level level = privacy.of(field, holder, ofHolder, readOf(value), recipes, List.of());
    return value instanceof VmField.Bits
        ? level.isShown()
        : Privacy.mayBeConstant(value, level, recipes);
  }

  private Level levelOfStatic(Class<?> holder, String name) {
    VmField field = vm.classOf(holder).field(name);
    return privacy.of(field, holder, Level.VALUE, readOf(field.read(holder)), recipes, List.of());
  }

  private VmField fieldOf(Class<?> type, String name) {
    VmField field = vm.classOf(type).field(name);
    return field != null ? field : fieldOf(type.getSuperclass(), name);
  }

  private static Read readOf(Object value) {
    return value instanceof VmField.Bits bits
        ? new Read(0, false, bits.value(), null)
        : new Read(0, true, 0, new Constant(value));
  }
}
