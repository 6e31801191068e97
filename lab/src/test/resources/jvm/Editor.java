import com.sun.tools.attach.VirtualMachine;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.instrument.ClassDefinition;

/** Redefines methods that its hot ones have inlined, so that each gives one more. */
public class Editor {
  static class Rate {
    static int base() {
      return 7;
    }
  }

  static int spread(int i) {
    return Integer.expand(i, 0xF0F0);
  }

  static int charge(int i) {
    return i + Rate.base();
  }

  static int other(int i) {
    return i * 3;
  }

  static boolean changeIntrinsic(int i) throws Exception {
    return change(Integer.class, "expand");
  }

  static boolean changeInlined(int i) throws Exception {
    return change(Rate.class, "base");
  }

  static boolean changeNothing(int i) throws Exception {
    return change(Handle.class, "");
  }

  static boolean change(Class<?> type, String name) throws Exception {
    if (Handle.instrumentation == null) {
      VirtualMachine.attach("" + ProcessHandle.current().pid()).loadAgent("handle.jar");
    }
    String path = "/" + type.getName().replace('.', '/') + ".class";
    ClassTransform addOne =
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(name),
            (code, element) -> {
              if (element instanceof ReturnInstruction) {
                code.iconst_1().iadd();
              }
              code.with(element);
            });
    ClassFile files = ClassFile.of();
    byte[] file = type.getResourceAsStream(path).readAllBytes();
    Handle.instrumentation.redefineClasses(
        new ClassDefinition(type, files.transformClass(files.parse(file), addOne)));
    return true;
  }
}
