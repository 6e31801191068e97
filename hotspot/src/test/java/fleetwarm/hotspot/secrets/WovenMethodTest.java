package fleetwarm.hotspot.secrets;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.DynamicType;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Byte Buddy weaves here as it does in the agents of OpenTelemetry and Datadog. */
class WovenMethodTest {
  public static class Till {
    int sales;
    Object owner;

    public int price(int amount, String currency) {
      sales++;
      return currency.equals("EUR") ? amount * 119 : amount;
    }
  }

  @Retention(RetentionPolicy.RUNTIME)
  @interface Setting {}

  static class TimingAdvice {
    @Advice.OnMethodEnter(suppress = Throwable.class)
    static long enter(
        @Advice.Origin("#m") String method,
        @Advice.AllArguments Object[] arguments,
        @Advice.FieldValue("sales") int sales) {
      System.out.println(List.of("span", method, arguments, sales * 1000));
      return System.nanoTime();
    }

    @Advice.OnMethodExit(onThrowable = Throwable.class, suppress = Throwable.class)
    static void exit(@Advice.Enter long start, @Advice.Thrown Throwable thrown) {
      System.out.println(thrown == null ? System.nanoTime() - start : -1);
    }
  }

  static class TaggingAdvice {
    @Advice.OnMethodEnter
    static void enter(@Setting Object tag) {
      System.err.println(tag);
    }
  }

  /** Has the steps of {@link TaggingAdvice}, and so would vouch for it. */
  static class PrintingAdvice {
    @Advice.OnMethodEnter
    static void enter(@Advice.Argument(1) Object currency) {
      System.err.println(currency);
    }
  }

  static class PickingAdvice {
    @Advice.OnMethodEnter
    static void enter(@Setting int place, @Advice.AllArguments Object[] arguments) {
      System.out.println(arguments[place]);
    }
  }

  static class TillInstrumentation {
    static class Skip {
      @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class, suppress = Throwable.class)
      static boolean enter(@Advice.Origin Method method, @Advice.Origin Class<?> type) {
        return method.getDeclaringClass() != type;
      }

      @Advice.OnMethodExit
      static void exit(@Advice.Enter boolean hasSkipped) {
        note(hasSkipped);
      }
    }
  }

  static class LimitingAdvice {
    @Advice.OnMethodEnter
    static void enter(
        @Setting int limit, @Advice.Argument(value = 1, readOnly = false) String currency) {
      currency = new StringBuilder(limit).toString();
    }
  }

  static class CheckingAdvice {
    @Advice.OnMethodEnter
    static void enter(@Setting boolean isOn) {
      note(isOn);
    }

    @Advice.OnMethodExit
    static boolean exit() {
      return true;
    }
  }

  static void note(boolean isOn) {
    System.out.println(isOn);
  }

  @TempDir Path folder;
  private final KnownFiles files = new KnownFiles();

  /** An agent's jar with classes in a folder of its own choice. */
  private void addAgent(Class<?>... classes) throws IOException {
    Path jar = folder.resolve("agent.jar");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : classes) {
        zip.putNextEntry(new ZipEntry("inst/" + Type.getInternalName(type) + ".classdata"));
        zip.write(files.bytesOf(type));
      }
    }
    files.cover(jar).agents.add(jar.toFile());
  }

  private static byte[] woven(Advice... advice) {
    DynamicType.Builder<Till> till = new ByteBuddy().redefine(Till.class);
    for (Advice one : advice) {
      till = till.visit(one.on(named("price")));
    }
    return till.make().getBytes();
  }

  private static Advice timing() {
    return Advice.to(TimingAdvice.class);
  }

  private static Advice tagging(Object setting) {
    return Advice.withCustomMapping().bind(Setting.class, setting).to(TaggingAdvice.class);
  }

  private static byte[] edited(byte[] file, Consumer<ClassNode> edit) {
    ClassNode node = new ClassNode();
    new ClassReader(file).accept(node, 0);
    edit.accept(node);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  private boolean travels(byte[] file, String method, String descriptor) {
    return new Provenance(files, new Patterns(List.of()))
        .mayTravel(files.define(file, null), method, descriptor);
  }

  private boolean priceTravels(byte[] file) {
    return travels(file, "price", "(ILjava/lang/String;)I");
  }

  @Test
  void mayTravel_withTheAgentsAdvice_isTrue() throws IOException {
    addAgent(TimingAdvice.class, PrintingAdvice.class, TillInstrumentation.Skip.class);

    assertThat(priceTravels(woven(timing()))).isTrue();
    assertThat(priceTravels(woven(timing(), Advice.to(PrintingAdvice.class), timing()))).isTrue();
    assertThat(priceTravels(woven(Advice.to(TillInstrumentation.Skip.class)))).isTrue();
  }

  @Test
  void mayTravel_withAdviceThatNoAgentHas_isFalse() throws IOException {
    assertThat(priceTravels(woven(timing()))).isFalse();
    addAgent(TaggingAdvice.class);
    assertThat(priceTravels(woven(timing()))).isFalse();
  }

  /** Some are literals of the advice or of the method too, and some look like wiring. */
  static Stream<Object> settings() {
    return Stream.of(
        "hunter2",
        "span",
        "EUR",
        1000,
        119,
        2,
        1,
        true,
        7L,
        0.19,
        'x',
        0,
        false,
        0L,
        0.0,
        Path.class);
  }

  @ParameterizedTest
  @MethodSource("settings")
  void mayTravel_withASettingWovenIn_isFalse(Object setting) throws IOException {
    addAgent(TimingAdvice.class, TaggingAdvice.class, PrintingAdvice.class);

    assertThat(priceTravels(woven(tagging(setting)))).isFalse();
    assertThat(priceTravels(woven(timing(), tagging(setting), timing()))).isFalse();
  }

  @Test
  void mayTravel_withASettingThatLooksLikeAnIndexOrOtherAdvice_isFalse() throws IOException {
    addAgent(LimitingAdvice.class, CheckingAdvice.class);
    Advice.WithCustomMapping custom = Advice.withCustomMapping();

    assertThat(priceTravels(woven(custom.bind(Setting.class, 2).to(LimitingAdvice.class))))
        .isFalse();
    assertThat(priceTravels(woven(custom.bind(Setting.class, true).to(CheckingAdvice.class))))
        .isFalse();
  }

  @Test
  void mayTravel_withASettingThatPicksAFieldOrAnArgument_isFalse() throws Exception {
    addAgent(TaggingAdvice.class, PrintingAdvice.class, PickingAdvice.class);
    Advice.WithCustomMapping custom = Advice.withCustomMapping();
    Field owner = Till.class.getDeclaredField("owner");

    assertThat(priceTravels(woven(custom.bind(Setting.class, owner).to(TaggingAdvice.class))))
        .isFalse();
    assertThat(priceTravels(woven(custom.bind(Setting.class, 1).to(PickingAdvice.class))))
        .isFalse();
  }

  static Stream<Named<Consumer<InsnList>>> edits() {
    return Stream.of(
        Named.of(
            "another operator in the advice",
            code -> replace(code, Opcodes.LSUB, new InsnNode(Opcodes.LXOR))),
        Named.of(
            "another number in the advice",
            code -> replace(code, Opcodes.SIPUSH, new IntInsnNode(Opcodes.SIPUSH, 4711))),
        Named.of(
            "a step less in the advice",
            code -> replace(code, Opcodes.LSUB, new InsnNode(Opcodes.POP2))),
        Named.of(
            "another operator in the method",
            code -> replace(code, Opcodes.IADD, new InsnNode(Opcodes.ISUB))),
        Named.of(
            "another number in the method",
            code -> replace(code, Opcodes.BIPUSH, new IntInsnNode(Opcodes.BIPUSH, 107))),
        Named.of(
            "a test for a class",
            code -> {
              code.insert(new InsnNode(Opcodes.POP));
              code.insert(new TypeInsnNode(Opcodes.INSTANCEOF, "java/lang/Runnable"));
              code.insert(new InsnNode(Opcodes.ACONST_NULL));
            }),
        Named.of(
            "an operator at the end",
            code -> code.insertBefore(code.getLast().getPrevious(), new InsnNode(Opcodes.INEG))));
  }

  private static void replace(InsnList code, int opcode, AbstractInsnNode other) {
    code.set(
        Stream.of(code.toArray())
            .filter(step -> step.getOpcode() == opcode)
            .findFirst()
            .orElseThrow(),
        other);
  }

  @ParameterizedTest
  @MethodSource("edits")
  void mayTravel_withInstructionsThatNoFileHas_isFalse(Consumer<InsnList> edit) throws IOException {
    addAgent(TimingAdvice.class);

    assertThat(
            priceTravels(
                edited(woven(timing()), till -> edit.accept(till.methods.get(1).instructions))))
        .isFalse();
  }

  @Test
  void mayTravel_accessorOfAnAddedField_isTrueIfItOnlyReachesThat() throws IOException {
    addAgent(TimingAdvice.class);
    // In pieces, since this class's literals would vouch for those of classes named after it.
    String field = String.join("", "__data", "dogContext$8");
    String getter = String.join("", "$get$__d", "d_instrument$");
    for (boolean withNumber : List.of(false, true)) {
      byte[] file =
          edited(
              files.bytesOf(Till.class),
              till -> {
                till.fields.add(new FieldNode(0, field, "I", null, null));
                MethodNode get = new MethodNode(0, getter, "()I", null, null);
                get.visitVarInsn(Opcodes.ALOAD, 0);
                get.visitFieldInsn(Opcodes.GETFIELD, till.name, field, "I");
                if (withNumber) {
                  get.visitIntInsn(Opcodes.SIPUSH, 4711);
                }
                get.visitInsn(Opcodes.IRETURN);
                till.methods.add(get);
              });

      assertThat(priceTravels(file)).isTrue();
      assertThat(travels(file, getter, "()I")).isEqualTo(!withNumber);
    }
  }
}
