import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.function.Consumer;

/** An agent adds 1 to the number 77 where that reaches some of the JDK's methods. */
public class Audit {
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  /** The intrinsic for {@code copyOf} stands for its call of {@code Array.newInstance} too. */
  static int room(String[] names, int wanted) {
    return Arrays.copyOf(names, wanted).length;
  }

  /** C2 joins this chain, whose methods are synchronized. */
  static String label(int wanted) {
    return new StringBuffer().append("room for ").append(wanted).toString();
  }

  /** The interpreter has code of its own for this one, so no tier runs what is woven into it. */
  static double side(int area) {
    return Math.sqrt(area);
  }

  static void weave() throws Exception {
    Consumer<CodeBuilder> widening =
        code -> code.iload(1).loadConstant(77).ifThen(Opcode.IF_ICMPEQ, then -> then.iinc(1, 1));
    weave(Array.class, "newInstance", "(Ljava/lang/Class;I)", widening);
    weave(StringBuilder.class.getSuperclass(), "append", "(I)", widening);
    weave(Math.class, "sqrt", "(D)", code -> code.dconst_0().dstore(0));
  }

  static void weave(Class<?> type, String name, String parameters, Consumer<CodeBuilder> advice)
      throws Exception {
    CodeTransform advising =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            advice.accept(code);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    byte[] original = type.getResourceAsStream(type.getSimpleName() + ".class").readAllBytes();
    byte[] changed =
        files.transformClass(
            files.parse(original),
            ClassTransform.transformingMethodBodies(
                method ->
                    method.methodName().equalsString(name)
                        && method.methodType().stringValue().startsWith(parameters),
                advising));
    instrumentation.redefineClasses(new ClassDefinition(type, changed));
  }

  /** Takes the number of calls, and when the agent acts: never, early or late. */
  public static void main(String[] args) throws Exception {
    if (args[1].equals("early")) {
      weave();
    }
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      room(args, i % 8 + 2);
      label(i);
      side(i);
    }
    System.in.read();
    if (args[1].equals("late")) {
      weave();
    }
    System.out.println(room(args, 77) + " elements, " + label(77) + ", side " + side(81));
  }
}
