import static java.lang.constant.ConstantDescs.BSM_INVOKE;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Path;

/** Writes what javac cannot: a method that gives a variable's value as a computed constant. */
public class ComputedMaker {
  public static void main(String[] arguments) throws Exception {
    MethodHandleDesc variable =
        MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC,
            ClassDesc.of("java.lang.System"),
            "getenv",
            MethodTypeDesc.of(CD_String, CD_String));
    var constant = DynamicConstantDesc.ofNamed(BSM_INVOKE, "other", CD_String, variable, "OTHER");
    // Without the nop it would be too simple for C2 to be asked.
    ClassFile.of()
        .buildTo(
            Path.of(arguments[0], "Computed.class"),
            ClassDesc.of("Computed"),
            type ->
                type.withMethodBody(
                    "other",
                    MethodTypeDesc.of(CD_String, CD_int),
                    ClassFile.ACC_STATIC,
                    code -> code.nop().ldc(constant).areturn()));
  }
}
