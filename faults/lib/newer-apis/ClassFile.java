import java.io.IOException;
import java.lang.constant.ClassDesc;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import jdk.internal.classfile.ClassBuilder;
import jdk.internal.classfile.ClassModel;
import jdk.internal.classfile.ClassTransform;
import jdk.internal.classfile.Classfile;

/** The entry to the API for class files, on top of JDK 21's internal form of it. */
record ClassFile(Classfile.Option... options) {
  static ClassFile of(Classfile.Option... options) {
    return new ClassFile(options);
  }

  ClassModel parse(byte[] bytes) {
    return Classfile.parse(bytes, options);
  }

  ClassModel parse(Path file) throws IOException {
    return Classfile.parse(file, options);
  }

  byte[] build(ClassDesc name, Consumer<? super ClassBuilder> body) {
    return Classfile.build(name, List.of(options), body);
  }

  byte[] transformClass(ClassModel model, ClassTransform transform) {
    return model.transform(transform);
  }
}
