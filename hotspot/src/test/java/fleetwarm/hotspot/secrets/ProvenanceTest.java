package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.StackWalker.Option;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

class ProvenanceTest {
  /** What the generated classes are named after, and extend. */
  public static class Host {
    public static String run() {
      return "a literal of the build";
    }
  }

  /** Computed, since this class's literals would vouch for those of classes named after it. */
  private static final String SECRET =
      "2retnuh".transform(text -> new StringBuilder(text).reverse().toString());

  private static final String HOST = Type.getInternalName(Host.class);
  private static final String PROXY = HOST + "$$SpringCGLIB$$0";
  private static final byte[] PLUGIN = new Rule("plug/In").loading("run", "the plugin's").bytes();

  @TempDir Path folder;
  private final KnownFiles files = new KnownFiles();
  private final Publicity publicity = new Publicity(files, List.of());
  private final Provenance provenance = publicity.provenance();

  private static byte[] zip(Map<String, byte[]> entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> content : entries.entrySet()) {
        ZipEntry entry = new ZipEntry(content.getKey());
        if (content.getKey().endsWith(".jar")) {
          CRC32 checksum = new CRC32();
          checksum.update(content.getValue());
          entry.setMethod(ZipEntry.STORED);
          entry.setSize(content.getValue().length);
          entry.setCrc(checksum.getValue());
        }
        zip.putNextEntry(entry);
        zip.write(content.getValue());
      }
    }
    return bytes.toByteArray();
  }

  private URL jar(Map<String, byte[]> entries) throws IOException {
    Path jar = Files.write(folder.resolve("my plugin+1.jar"), zip(entries));
    files.cover(jar);
    return jar.toUri().toURL();
  }

  private boolean runTravels(Class<?> type) {
    return provenance.mayTravel(type, "run", "()V");
  }

  @Test
  void mayTravel_ofTheJdkOrTheClassPath_isTrue() {
    assertThat(List.of(String.class, java.sql.Date.class, int[][].class, Host.class, Test.class))
        .allMatch(provenance::mayTravel);
    assertThat(provenance.mayTravel(HashMap.class, "resize", "()[Ljava/util/HashMap$Node;"))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plug/In.class", "META-INF/versions/21/plug/In.class"})
  void mayTravel_inAPluginsJar_isTrue(String entry) throws IOException {
    assertThat(runTravels(files.define(PLUGIN, jar(Map.of(entry, PLUGIN))))).isTrue();
  }

  @Test
  void mayTravel_inAJarWithMoreThan65535Entries_isTrue() throws IOException {
    Map<String, byte[]> entries = new HashMap<>(Map.of("plug/In.class", PLUGIN));
    for (int i = 0; i < 66_000; i++) {
      entries.put(i + "/", new byte[0]);
    }
    assertThat(runTravels(files.define(PLUGIN, jar(entries)))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jar:nested:JAR/!BOOT-INF/lib/in.jar!/",
        "jar:nested:JAR/!BOOT-INF/classes/!/",
        "jar:file:JAR!/BOOT-INF/lib/in.jar!/",
        "jar:file:JAR!/BOOT-INF/classes!/"
      })
  void mayTravel_inAnExecutableBootJar_isTrueWithoutItsHandler(String location) throws IOException {
    Path jar = Files.writeString(folder.resolve("app.jar"), "#!/bin/sh\nexit\n");
    Map<String, byte[]> entries =
        location.contains("/lib/")
            ? Map.of("BOOT-INF/lib/in.jar", zip(Map.of("plug/In.class", PLUGIN)))
            : Map.of("BOOT-INF/classes/plug/In.class", PLUGIN);
    Files.write(jar, zip(entries), StandardOpenOption.APPEND);
    files.cover(jar);
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            throw new AssertionError("the service's handler was called");
          }
        };
    URL url = URL.of(URI.create(location.replace("JAR", jar.toString())), handler);

    assertThat(runTravels(files.define(PLUGIN, url))).isTrue();
  }

  @Test
  void mayTravel_inAFolder_onlyIfTheFingerprintCoveredTheFile() throws IOException {
    Path file =
        Files.write(Files.createDirectory(folder.resolve("plug")).resolve("In.class"), PLUGIN);
    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    assertThat(runTravels(files.define(PLUGIN, folder.toUri().toURL()))).isFalse();

    files.cover(folder);
    assertThat(runTravels(files.define(PLUGIN, folder.toUri().toURL()))).isTrue();

    byte[] later = new Rule("plug/In").loading("run", SECRET).bytes();
    Files.setLastModifiedTime(Files.write(file, later), FileTime.fromMillis(1_000_000));
    assertThat(runTravels(files.define(later, folder.toUri().toURL()))).isFalse();
  }

  @Test
  void mayTravel_inAJarOutsideTheBuild_onlyIfCalledPublic() throws IOException {
    Path jar = Files.write(folder.resolve("in.jar"), zip(Map.of("plug/In.class", PLUGIN)));
    Class<?> type = files.define(PLUGIN, jar.toUri().toURL());

    assertThat(provenance.mayTravel(type)).isFalse();
    assertThat(new Publicity(files, List.of("plug.*")).provenance().mayTravel(type, "run", "()V"))
        .isTrue();
  }

  @Test
  void mayTravel_inAJarOnThePluginPath_isTrue() throws IOException {
    Path jar = Files.write(folder.resolve("in.jar"), zip(Map.of("plug/In.class", PLUGIN)));
    files.plugins.add(folder.toFile());

    assertThat(runTravels(files.define(PLUGIN, jar.toUri().toURL()))).isTrue();
  }

  @Test
  void mayTravel_inALibraryUnpackedFromACoveredWar_isTrue() throws IOException {
    byte[] library = zip(Map.of("plug/In.class", PLUGIN));
    files.cover(Files.write(folder.resolve("a.war"), zip(Map.of("WEB-INF/lib/in.jar", library))));
    Path unpacked = Files.write(folder.resolve("in.jar"), library);

    assertThat(runTravels(files.define(PLUGIN, unpacked.toUri().toURL()))).isTrue();
  }

  @Test
  void mayTravel_whereTheCodeSourceLacksItOrIsDamaged_isFalse() throws IOException {
    URL jar = jar(Map.of("plug/Other.class", PLUGIN));
    assertThat(provenance.mayTravel(files.define(PLUGIN, jar))).isFalse();
    assertThat(provenance.mayTravel(files.define(PLUGIN, null))).isFalse();

    byte[] whole = zip(Map.of("plug/In.class", PLUGIN));
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) 0xc1;
      Path file = Files.write(folder.resolve(at + ".jar"), damaged);
      byte[] loaded = new Rule("plug/In").loading("run", SECRET).bytes();
      assertThat(runTravels(files.define(loaded, file.toUri().toURL()))).isFalse();
    }
  }

  static Stream<Named<Consumer<MethodVisitor>>> secrets() {
    Label end = new Label();
    return Stream.of(
        Named.of("a string", code -> code.visitLdcInsn(SECRET)),
        Named.of("a long", code -> code.visitLdcInsn(0x5ec2e7L)),
        Named.of("a double", code -> code.visitLdcInsn(0.19)),
        Named.of("a short", code -> code.visitIntInsn(Opcodes.SIPUSH, 4711)),
        Named.of("a byte", code -> code.visitIntInsn(Opcodes.BIPUSH, 42)),
        Named.of("a digit", code -> code.visitInsn(Opcodes.ICONST_4)),
        Named.of("a class", code -> code.visitLdcInsn(Type.getObjectType(SECRET))),
        Named.of("an array", code -> code.visitLdcInsn(Type.getType("[L" + SECRET + ";"))),
        Named.of("a field", code -> code.visitFieldInsn(Opcodes.GETSTATIC, HOST, SECRET, "I")),
        Named.of(
            "a key of a switch",
            code -> {
              code.visitInsn(Opcodes.ICONST_0);
              code.visitLookupSwitchInsn(end, new int[] {4711}, new Label[] {end});
              code.visitLabel(end);
            }));
  }

  @ParameterizedTest
  @MethodSource("secrets")
  void mayTravel_generatedMethod_isFalseWithOrWithoutASecret(Consumer<MethodVisitor> secret) {
    Rule proxy = new Rule(PROXY, HOST, Opcodes.V17).method("run", secret);
    Class<?> type =
        files.define(proxy.loading("CGLIB$run$0", "a literal of the build").bytes(), null);

    assertThat(runTravels(type)).isFalse();
    assertThat(provenance.mayTravel(type, "CGLIB$run$0", "()V")).isFalse();
    assertThat(provenance.mayTravel(type)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("secrets")
  void mayTravel_lambdasMethodWithASecret_isFalseForItAlone(Consumer<MethodVisitor> secret)
      throws IllegalAccessException {
    Rule lambda = new Rule(HOST + "$$Lambda").method("run", secret);
    Class<?> type = files.defineHidden(lambda.loading("get", "a literal of the build").bytes());

    assertThat(runTravels(type)).isFalse();
    assertThat(provenance.mayTravel(type, "get", "()V")).isTrue();
  }

  @Test
  void mayTravel_wovenMethodWithOtherOpcodesAlone_isFalse() throws IOException {
    byte[] original = new Rule("plug/In").method("run", code -> {}).bytes();
    byte[] woven = new Rule("plug/In").method("run", code -> code.visitInsn(Opcodes.NOP)).bytes();

    assertThat(runTravels(files.define(woven, jar(Map.of("plug/In.class", original))))).isFalse();
  }

  @ParameterizedTest
  @MethodSource("secrets")
  void mayTravel_wovenMethodWithASecret_isFalseForItAlone(Consumer<MethodVisitor> secret)
      throws IOException {
    Consumer<MethodVisitor> kept = code -> code.visitIntInsn(Opcodes.SIPUSH, 999);
    byte[] original = new Rule("plug/In").method("kept", kept).loading("run", 1).bytes();
    byte[] woven = new Rule("plug/In").method("kept", kept).method("run", secret).bytes();
    Class<?> type = files.define(woven, jar(Map.of("plug/In.class", original)));

    assertThat(runTravels(type)).isFalse();
    assertThat(provenance.mayTravel(type, "kept", "()V")).isTrue();
  }

  @Test
  void mayTravel_afterARedefinition_judgesAnew() throws IOException {
    Class<?> type = files.define(PLUGIN, jar(Map.of("plug/In.class", PLUGIN)));
    assertThat(runTravels(type)).isTrue();

    files.redefine(type, new Rule("plug/In").loading("run", SECRET).bytes());
    provenance.forget(type);
    assertThat(runTravels(type)).isFalse();
  }

  @Test
  void mayTravel_withASecretInAName_isFalse() throws IllegalAccessException {
    assertThat(
            List.of(
                files.define(new Rule(SECRET).bytes(), null),
                files.define(new Rule(HOST + "$" + SECRET).bytes(), null),
                files.define(new Rule(HOST + "$4711").bytes(), null),
                files.define(new Rule(PROXY).constant(SECRET, 0).bytes(), null),
                files.defineHidden(new Rule(HOST + "$$Lambda").loading(SECRET, 0).bytes())))
        .noneMatch(provenance::mayTravel);
  }

  @Test
  void mayTravel_namedAfterAnEntitysProperties_isTrueIfItHasThem() {
    String optimizer = HOST + "$HibernateAccessOptimizer5run";

    assertThat(provenance.mayTravel(files.define(new Rule(optimizer + "arun").bytes(), null)))
        .isTrue();
    assertThat(provenance.mayTravel(files.define(new Rule(optimizer + 5 + SECRET).bytes(), null)))
        .isFalse();
  }

  @Test
  void mayTravel_hiddenClassNamedLikeALambda_isJudgedByItsLiterals() throws IllegalAccessException {
    Rule lambda = new Rule(HOST + "$$Lambda").loading("run", SECRET).loading("get", 1);
    Class<?> type = files.defineHidden(lambda.bytes());

    assertThat(runTravels(type)).isFalse();
    assertThat(provenance.mayTravel(type, "get", "()V")).isTrue();
  }

  @Test
  void mayTravel_lambdaWithAnAgentsMessage_isTrueIfThatNamesOnlyTheLambda()
      throws IllegalAccessException {
    String message = String.join(" ", "Failed to handle exception", "in instrumentation for ");
    Rule lambda = new Rule(HOST + "$$Lambda").loading("get", message + SECRET);
    Class<?> type =
        files.defineHidden(
            lambda.loading("run", message + Host.class.getName() + "$$Lambda").bytes());

    assertThat(runTravels(type)).isTrue();
    assertThat(provenance.mayTravel(type, "get", "()V")).isFalse();
  }

  @Test
  void mayTravel_proxyOfTheJdk_isTrue() {
    Object proxy =
        Proxy.newProxyInstance(
            null, new Class<?>[] {Supplier.class}, (self, method, arguments) -> null);

    assertThat(provenance.mayTravel(proxy.getClass(), "get", "()Ljava/lang/Object;")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inst/", "trace/"})
  void mayTravel_whatAnAgentInjects_isTrueIfItsJarIsKnownButNotWhatItWeaves(String hidingPlace)
      throws IOException {
    byte[] helper = new Rule("agent/Helper").loading("run", 4711).bytes();
    byte[] advice = new Rule("agent/RunAdvice").loading("enter", "the agent's").bytes();
    Map<String, byte[]> agent =
        Map.of(hidingPlace + "agent/Helper.classdata", helper, "agent/RunAdvice.class", advice);
    byte[] woven = new Rule("plug/In").loading("run", "the agent's").bytes();
    List<Class<?>> types =
        List.of(
            files.define(helper, null), files.define(woven, jar(Map.of("plug/In.class", PLUGIN))));
    assertThat(types).noneMatch(this::runTravels);

    files.agents.add(Files.write(folder.resolve("agent.jar"), zip(agent)).toFile());
    files.cover(folder.resolve("agent.jar"));
    Provenance told = new Provenance(files, new Patterns(List.of()));
    assertThat(types).map(type -> told.mayTravel(type, "run", "()V")).containsExactly(true, false);
  }

  @Test
  void mayTravel_ofTheClassPathWithoutACodeSource_isTrue() {
    assertThat(provenance.mayTravel(files.define(files.bytesOf(Rule.class), null))).isTrue();
  }

  @Test
  void mayTravel_namedByTheOperator_isTrue() {
    Class<?> type = files.define(new Rule("rules/R17").loading("run", SECRET).bytes(), null);

    assertThat(new Publicity(files, List.of("rules.*")).provenance().mayTravel(type, "run", "()V"))
        .isTrue();
  }

  private static Class<?> callingLambdaForm() {
    return StackWalker.getInstance(Set.of(Option.SHOW_HIDDEN_FRAMES, Option.RETAIN_CLASS_REFERENCE))
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(type -> type.getName().startsWith("java.lang.invoke.LambdaForm$"))
                    .findFirst())
        .orElseThrow();
  }

  @Test
  void mayTravel_aLambdaForm_does() {
    assertThat(runTravels(callingLambdaForm())).isTrue();
  }

  @Test
  void verdicts_keepNoClassFromBeingUnloaded() throws IOException {
    WeakReference<Class<?>> type = judgedPlugin();
    for (int i = 0; i < 10 && type.get() != null; i++) {
      System.gc();
    }

    assertThat(type.get()).isNull();
    assertThat(provenance.mayTravel(Host.class)).isTrue();
  }

  private WeakReference<Class<?>> judgedPlugin() throws IOException {
    byte[] bytes = new Rule("plug/In").loading("run", 1).bytes();
    Class<?> type = files.define(bytes, jar(Map.of("plug/In.class", bytes)));
    assertThat(runTravels(type)).isTrue();
    return new WeakReference<>(type);
  }
}
