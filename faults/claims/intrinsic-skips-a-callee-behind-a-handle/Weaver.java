import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.util.function.Consumer;

/** An agent that puts advice before a method's instructions. */
public class Weaver {
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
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
    String file = "/" + type.getName().replace('.', '/') + ".class";
    byte[] changed =
        files.transformClass(
            files.parse(type.getResourceAsStream(file).readAllBytes()),
            ClassTransform.transformingMethodBodies(
                method ->
                    method.methodName().equalsString(name)
                        && method.methodType().stringValue().startsWith(parameters),
                advising));
    instrumentation.redefineClasses(new ClassDefinition(type, changed));
  }
}
