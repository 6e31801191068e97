package fleetwarm.hotspot.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.secrets.Publicity.Level;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cases are in the resources {@code Leaks.java} and {@code Constants.java}. They stand in for
 * the JDK's classes, but where a test asks {@code ofAService}.
 */
class PublicityTest {
  private static final Map<String, URLClassLoader> BY_CONCATENATION = new TreeMap<>();

  @TempDir private static Path folder;

  private final KnownFiles files = new KnownFiles().takingAllForTheJdk().cover(folder);
  private final Publicity publicity = new Publicity(files, List.of());
  private final Publicity ofAService = new Publicity(new KnownFiles().cover(folder), List.of());

  @BeforeAll
  static void compile() throws Exception {
    Path sources = Path.of(PublicityTest.class.getResource("/secrets").toURI());
    for (String concatenation : List.of("inline", "indyWithConstants")) {
      Path classes = folder.resolve(concatenation);
      ByteArrayOutputStream messages = new ByteArrayOutputStream();
      int status =
          ToolProvider.getSystemJavaCompiler()
              .run(
                  null,
                  null,
                  messages,
                  "--add-exports=java.base/jdk.internal.vm.annotation=ALL-UNNAMED",
                  "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                  "-XDstringConcat=" + concatenation,
                  "-d",
                  classes.toString(),
                  sources.resolve("Leaks.java").toString(),
                  sources.resolve("Constants.java").toString());
      assertThat(status).as(messages.toString(UTF_8)).isZero();
      BY_CONCATENATION.put(concatenation, new URLClassLoader(new URL[] {classes.toUri().toURL()}));
    }
  }

  @AfterAll
  static void close() throws IOException {
    for (URLClassLoader loader : BY_CONCATENATION.values()) {
      loader.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Leaks", "Constants"})
  void of_anyStaticOutsideTheJdk_isPrivate(String cases) throws Exception {
    List<Field> fields =
        Stream.concat(Stream.of(load(cases)), Stream.of(load(cases).getDeclaredClasses()))
            .flatMap(holder -> Stream.of(holder.getDeclaredFields()))
            .filter(field -> Modifier.isStatic(field.getModifiers()))
            .toList();

    assertThat(fields)
        .hasSizeGreaterThan(50)
        .allMatch(
            field -> ofAService.of(field.getDeclaringClass(), field.getName()) == Level.PRIVATE);
  }

  @Test
  void of_enumConstant_showsOnlyWhichItIs() {
    assertThat(ofAService.of(Mode.class, "SLOW", Mode.SLOW)).isEqualTo(Level.VALUE);
    assertThat(ofAService.of(Mode.class, "FAST", Mode.FAST)).isEqualTo(Level.VALUE);
    assertThat(ofAService.of(Mode.class, "CHOSEN", Mode.CHOSEN)).isEqualTo(Level.PRIVATE);
  }

  @Test
  void of_enumConstantThatHoldsAnotherObject_isPrivate() {
    assertThat(ofAService.of(Mode.class, "SLOW", Mode.FAST)).isEqualTo(Level.PRIVATE);
    assertThat(ofAService.of(Mode.class, "SLOW", null)).isEqualTo(Level.PRIVATE);
    assertThat(ofAService.of(Mode.class, "NEW", Thread.State.NEW)).isEqualTo(Level.PRIVATE);
  }

  enum Mode {
    SLOW,
    FAST {};

    static final Mode CHOSEN = FAST;
  }

  @Test
  void of_staticOfTheJdkThatIsKnownByName_isPrivateOnceOverwritten() {
    assertThat(publicity.of(Boolean.class, "TRUE")).isEqualTo(Level.DEEP);

    files.overwritten.add(Boolean.class);

    assertThat(publicity.of(Boolean.class, "TRUE")).isEqualTo(Level.PRIVATE);
  }

  @Test
  void of_classThatIsOverwrittenAfterItsVerdict_isPrivateWithWhatFollowsFromIt() {
    assertThat(publicity.of(Source.class, "NUMBER")).isEqualTo(Level.DEEP);
    assertThat(new Publicity(files, List.of()).of(Copy.class, "READ")).isEqualTo(Level.DEEP);

    files.overwritten.add(Source.class);

    assertThat(publicity.of(Source.class, "NUMBER")).isEqualTo(Level.PRIVATE);
    assertThat(publicity.of(Copy.class, "READ")).isEqualTo(Level.PRIVATE);
    assertThat(publicity.of(Copy.class, "CALLED")).isEqualTo(Level.DEEP);
  }

  @Test
  void of_whatARedefinedClassComputed_isPrivate() {
    files.redefined.add(Source.class);

    assertThat(publicity.of(Source.class, "NUMBER")).isEqualTo(Level.PRIVATE);
    assertThat(publicity.of(Copy.class, "READ")).isEqualTo(Level.PRIVATE);
    assertThat(publicity.of(Copy.class, "CALLED")).isEqualTo(Level.PRIVATE);
  }

  static final class Source {
    static final int NUMBER = number();

    private Source() {}

    static int number() {
      return 7;
    }
  }

  static final class Copy {
    static final int READ = Source.NUMBER;
    static final int CALLED = Source.number();

    private Copy() {}
  }

  private static Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name, false, BY_CONCATENATION.get("inline"));
  }

  @ParameterizedTest
  @CsvSource({
    "Leaks, inline",
    "Leaks, indyWithConstants",
    "Constants, inline",
    "Constants, indyWithConstants"
  })
  void of_eachCase_isTheLevelInItsName(String cases, String concatenation) throws Exception {
    List<String> wrong = new ArrayList<>();
    int checked = 0;
    for (Class<?> holder :
        BY_CONCATENATION.get(concatenation).loadClass(cases).getDeclaredClasses()) {
      for (Field field : holder.getDeclaredFields()) {
        if (field.getName().matches("(PRIVATE|LENGTH|VALUE|DEEP)_.*")) {
          Level level = publicity.of(holder, field.getName());
          if (!field.getName().startsWith(level.name())) {
            wrong.add(holder.getName() + "." + field.getName() + " is " + level);
          }
          checked++;
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(checked).isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({
    "Constants, $assertionsDisabled, DEEP",
    "Constants$Feature, $VALUES, DEEP",
    "Leaks$Tariff, $VALUES, VALUE",
    "Constants$1, $SwitchMap$java$util$concurrent$TimeUnit, LENGTH",
    "Constants, absent, PRIVATE",
    "java.lang.String, COMPACT_STRINGS, DEEP",
    "java.lang.Integer$IntegerCache, cache, DEEP",
    "java.lang.Integer$IntegerCache, high, DEEP",
    "java.lang.Long$LongCache, cache, DEEP",
    "java.lang.Boolean, TRUE, DEEP",
    "java.lang.CharacterDataLatin1, A, DEEP",
    "java.lang.CharacterDataLatin1, instance, DEEP",
    "java.lang.StringUTF16, HI_BYTE_SHIFT, DEEP",
    "java.lang.invoke.MethodHandleStatics, CUSTOMIZE_THRESHOLD, DEEP",
    "java.lang.invoke.MethodHandleImpl, HANDLES, DEEP",
    "java.nio.ByteOrder, NATIVE_ORDER, DEEP",
    "java.util.ArrayList, DEFAULTCAPACITY_EMPTY_ELEMENTDATA, LENGTH",
    "java.util.HashSet, PRESENT, DEEP",
    "java.util.Optional, EMPTY, DEEP",
    "java.util.concurrent.ConcurrentHashMap, ASHIFT, DEEP",
    "java.util.concurrent.ConcurrentHashMap, SIZECTL, DEEP",
    "java.util.concurrent.FutureTask, STATE, DEEP",
    "java.util.concurrent.TimeUnit, SECONDS, DEEP",
    "java.util.concurrent.atomic.AtomicReference, VALUE, DEEP",
    "jdk.internal.misc.Unsafe, ARRAY_BYTE_BASE_OFFSET, DEEP",
    "jdk.internal.util.ByteArray, LONG, DEEP",
    "jdk.internal.util.DecimalDigits, DIGITS, DEEP",
    "java.io.File, separator, PRIVATE",
    "java.lang.System, out, PRIVATE",
    "java.lang.Thread$ThreadIdentifiers, NEXT_TID_OFFSET, PRIVATE",
    "java.util.ImmutableCollections, SALT32L, PRIVATE",
    "java.util.ImmutableCollections, REVERSE, PRIVATE",
    "java.util.concurrent.ConcurrentHashMap, NCPU, PRIVATE",
  })
  void of_staticOfJavacOrTheJdk_hasItsLevel(String holder, String field, Level level)
      throws Exception {
    assertThat(publicity.of(load(holder), field)).isEqualTo(level);
  }

  @Test
  void of_namedByTheOperator_isPublicButNotWhatFollowsFromIt() throws Exception {
    Publicity told =
        new Publicity(
            new KnownFiles().cover(folder), List.of("Leaks$Sources.*_SETTING", "L*$Control"));

    assertThat(told.of(load("Leaks$Sources"), "PRIVATE_SETTING")).isEqualTo(Level.DEEP);
    assertThat(told.of(load("Leaks$Derived"), "PRIVATE_PRODUCT")).isEqualTo(Level.PRIVATE);
    assertThat(told.of(load("Leaks$Control"), "PRIVATE_EITHER")).isEqualTo(Level.DEEP);
    assertThat(told.of(load("Leaks$Sources"), "PRIVATE_CLOCK")).isEqualTo(Level.PRIVATE);
  }
}
