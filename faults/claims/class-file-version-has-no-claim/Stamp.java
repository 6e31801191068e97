import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes the fields of a class file final, and sets its version. */
public class Stamp {
  public static void main(String[] args) throws Exception {
    Path file = Path.of(args[0]);
    byte[] bytes =
        ClassFile.of()
            .transformClass(
                ClassFile.of().parse(file),
                ClassTransform.transformingFields(
                    (field, part) -> {
                      if (part instanceof AccessFlags flags) {
                        field.withFlags(flags.flagsMask() | ClassFile.ACC_FINAL);
                      } else {
                        field.with(part);
                      }
                    }));
    bytes[7] = Byte.parseByte(args[1]);
    Files.write(file, bytes);
  }
}
