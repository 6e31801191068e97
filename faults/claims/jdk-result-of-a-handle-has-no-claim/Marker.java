import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;

/**
 * With the option "on", this agent gives a class of the JDK's one more interface, as tracers do.
 */
public class Marker implements ClassFileTransformer {
  public static void premain(String option, Instrumentation instrumentation) {
    if (option.equals("on")) {
      instrumentation.addTransformer(new Marker());
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    if (!"java/time/Period".equals(name)) {
      return null;
    }
    ClassFile files = ClassFile.of();
    ClassModel model = files.parse(bytes);
    List<ClassDesc> interfaces = new ArrayList<>(List.of(ClassDesc.of("java.util.EventListener")));
    for (ClassEntry known : model.interfaces()) {
      interfaces.add(known.asSymbol());
    }
    return files.transformClass(
        model, ClassTransform.endHandler(type -> type.withInterfaceSymbols(interfaces)));
  }
}
