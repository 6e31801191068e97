package fleetwarm.hotspot.graal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jdk.graal.compiler.api.replacements.SnippetReflectionProvider;
import jdk.graal.compiler.core.common.spi.ConstantFieldProvider;
import jdk.graal.compiler.core.common.spi.MetaAccessExtensionProvider;
import jdk.graal.compiler.nodes.graphbuilderconf.ClassInitializationPlugin;
import jdk.graal.compiler.nodes.spi.IdentityHashCodeProvider;
import jdk.graal.compiler.nodes.spi.ProfileProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Holds questions.md against this JDK's JVMCI, Graal's jar and our own providers. */
class QuestionsTest {
  /** Beside JVMCI's own: one that they extend, and Graal's ways to the VM. */
  private static final List<Class<?>> FURTHER_INTERFACES =
      List.of(
          AnnotatedElement.class,
          SnippetReflectionProvider.class,
          ConstantFieldProvider.class,
          MetaAccessExtensionProvider.class,
          IdentityHashCodeProvider.class,
          ProfileProvider.class,
          ClassInitializationPlugin.class);

  /** Graal's parts for other processors, for Truffle, for its native build and for its dumps. */
  private static final Pattern UNUSED_PARTS =
      Pattern.compile(
          "/(aarch64|riscv64|truffle|libgraal|vectorapi|printer|graphio)/"
              + "|/(SnippetResolved|Symbolic|EncodedSnippets|StableProfileProvider)");

  private record Row(String type, String kind, List<String> methods, String by, String why) {}

  private static List<Row> rows;
  private static List<String> notQuestions;

  @BeforeAll
  static void readTable() throws IOException {
    String text = Files.readString(Path.of("src/test/resources/questions.md"));
    rows =
        text.lines()
            .filter(line -> line.startsWith("|"))
            .skip(2)
            .map(line -> line.split(" *\\| *"))
            .map(cell -> new Row(cell[1], cell[2], List.of(cell[3].split(" ")), cell[4], cell[5]))
            .toList();
    notQuestions = List.of(text.split("implements them: ")[1].split("\\.")[0].split(",\\s"));
  }

  @Test
  void table_eachMethodOfEachInterface_hasExactlyOneClass() throws Exception {
    List<String> questions = new ArrayList<>();
    for (Class<?> type : interfaces()) {
      if (!notQuestions.contains(type.getSimpleName())) {
        methodsOf(type).forEach(method -> questions.add(type.getSimpleName() + "." + method));
      }
    }
    assertThat(questions).contains("ConstantReflectionProvider.readFieldValue");
    assertThat(rows.stream().flatMap(row -> row.methods.stream().map(m -> row.type + "." + m)))
        .containsExactlyInAnyOrderElementsOf(questions);
    assertThat(rows).extracting(Row::kind).containsOnly("fixed", "guess", "claim", "unanswered");
  }

  @Test
  void table_methodAnsweredByOurClass_isOverriddenThere() throws Exception {
    for (Row row : rows.stream().filter(row -> !row.by.isEmpty()).toList()) {
      assertThat(methodsOf(load(getClass().getPackageName() + "." + row.by)))
          .as(row.by)
          .containsAll(row.methods);
    }
  }

  @Test
  void table_methodThatIsNeverAsked_hasNoCallerInGraal() throws Exception {
    Path jar =
        Path.of(ProfileProvider.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Set<String> called = new HashSet<>();
    try (FileSystem graal = FileSystems.newFileSystem(jar)) {
      for (Path file : classFilesIn(graal.getPath("/jdk"))) {
        if (!UNUSED_PARTS.matcher(file.toString()).find()) {
          for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
            if (entry instanceof MemberRefEntry member
                && member.owner().asInternalName().startsWith("jdk/vm/ci/")) {
              called.add(member.name().stringValue());
            }
          }
        }
      }
    }
    assertThat(called).contains("readFieldValue");
    assertThat(rows.stream().filter(row -> row.why.equals("Never asked.")))
        .flatMap(Row::methods)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(called);
  }

  private static List<Class<?>> interfaces() throws Exception {
    Path module = Path.of(URI.create("jrt:/jdk.internal.vm.ci"));
    List<Class<?>> found = new ArrayList<>(FURTHER_INTERFACES);
    for (Path file : classFilesIn(module.resolve("jdk"))) {
      Class<?> type =
          load(module.relativize(file).toString().replace(".class", "").replace('/', '.'));
      if (type.isInterface() && !type.isAnnotation() && Modifier.isPublic(type.getModifiers())) {
        found.add(type);
      }
    }
    return found;
  }

  private static List<String> methodsOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(
            method ->
                (method.getModifiers() & (Modifier.PUBLIC | Modifier.STATIC)) == Modifier.PUBLIC)
        .filter(method -> !method.isSynthetic())
        .map(Method::getName)
        .distinct()
        .toList();
  }

  private static List<Path> classFilesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".class")).toList();
    }
  }

  private static Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name, false, QuestionsTest.class.getClassLoader());
  }
}
