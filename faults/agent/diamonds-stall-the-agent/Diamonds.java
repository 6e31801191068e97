import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes args[1] levels of two interfaces that extend both of the level below, and a class Leaf on
 * top, which calls a method that only its last interface declares. None has a default method, as
 * the VM would then walk each path too.
 */
public class Diamonds {
  static final int INTERFACE = ClassFile.ACC_INTERFACE | ClassFile.ACC_ABSTRACT;
  static final MethodTypeDesc OPERATOR = MethodTypeDesc.of(CD_int, CD_int);
  static Path folder;

  static ClassDesc write(String name, int flags, List<ClassDesc> faces, Consumer<ClassBuilder> body)
      throws Exception {
    ClassDesc type = ClassDesc.of(name);
    Files.write(
        folder.resolve(name + ".class"),
        ClassFile.of()
            .build(
                type,
                out ->
                    body.accept(
                        out.withFlags(flags | ClassFile.ACC_PUBLIC).withInterfaceSymbols(faces))));
    return type;
  }

  public static void main(String[] args) throws Exception {
    folder = Files.createDirectories(Path.of(args[0]));
    List<ClassDesc> below = List.of();
    for (int level = Integer.parseInt(args[1]); level > 0; level--) {
      below =
          List.of(
              write("Left" + level, INTERFACE, below, out -> {}),
              write("Right" + level, INTERFACE, below, out -> {}));
    }
    ClassDesc step =
        write(
            "Step",
            INTERFACE,
            List.of(),
            out ->
                out.withMethod(
                    "step", OPERATOR, ClassFile.ACC_PUBLIC | ClassFile.ACC_ABSTRACT, method -> {}));
    ClassDesc top = write("Top", INTERFACE, List.of(below.get(0), below.get(1), step), out -> {});
    write(
        "Leaf",
        0,
        List.of(top, ClassDesc.of("java.util.function.IntBinaryOperator")),
        out -> {
          out.withMethodBody(
              "<init>",
              MTD_void,
              ClassFile.ACC_PUBLIC,
              code -> code.aload(0).invokespecial(CD_Object, "<init>", MTD_void).return_());
          out.withMethodBody(
              "step",
              OPERATOR,
              ClassFile.ACC_PUBLIC,
              code -> code.iload(1).iconst_3().imul().ireturn());
          out.withMethodBody(
              "applyAsInt",
              MethodTypeDesc.of(CD_int, CD_int, CD_int),
              ClassFile.ACC_PUBLIC,
              code -> code.aload(0).iload(1).invokeinterface(top, "step", OPERATOR).ireturn());
        });
  }
}
