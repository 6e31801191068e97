package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;

/**
 * The static finals whose kind is known without their initializers: the VM sets them, they come
 * from its archive of classes, or they are the JDK's own machinery.
 */
final class JdkStatics {
  private static final int MOST_SHARED_SLOTS = 250;

  /** Every static final of these is public. The caches of boxes differ only by a flag of the VM. */
  private static final Set<String> PUBLIC_CLASSES =
      Set.of(
          "java.lang.Byte$ByteCache",
          "java.lang.Character$CharacterCache",
          "java.lang.Integer$IntegerCache",
          "java.lang.Long$LongCache",
          "java.lang.Short$ShortCache",
          "java.nio.charset.StandardCharsets",
          "jdk.internal.math.FDBigInteger",
          "jdk.internal.misc.UnsafeConstants",
          "sun.invoke.util.Wrapper");

  /** Every static final of these that has its own class as its type is public. */
  private static final Set<String> PUBLIC_INSTANCES =
      Set.of(
          "java.lang.Boolean",
          "java.math.BigDecimal",
          "java.math.BigInteger",
          "java.util.Locale",
          "sun.nio.cs.ISO_8859_1",
          "sun.nio.cs.US_ASCII",
          "sun.nio.cs.UTF_8");

  /** Every primitive static final of these is public, though the analysis cannot tell. */
  private static final Set<String> PUBLIC_NUMBERS =
      Set.of("java.math.BigDecimal", "java.util.stream.StreamOpFlag", "sun.nio.ch.EPoll");

  private JdkStatics() {}

  /** Null where the initializer must tell. */
  static @Nullable Kind kindOf(Class<?> holder, ParsedClass file, Member field) {
    String descriptor = field.descriptor();
    if (!isJdk(holder)) {
      return null;
    }
    if (Library.isUnsafe(descriptor)) {
      return Kind.SEALED;
    }
    String name = holder.getName();
    if (name.startsWith("java.lang.invoke.")) {
      return holder.isHidden() ? ofLambdaForm(file, field) : deep(descriptor);
    }
    if (descriptor.startsWith("Ljdk/internal/access/")) {
      return Kind.SEALED;
    }
    if (PUBLIC_CLASSES.contains(name)) {
      return descriptor.equals("Ljava/nio/charset/Charset;") ? Kind.SEALED : deep(descriptor);
    }
    if (PUBLIC_INSTANCES.contains(name) && descriptor.equals(holder.descriptorString())) {
      return Library.isText(descriptor) ? Kind.TEXT : Kind.SEALED;
    }
    if (PUBLIC_NUMBERS.contains(name) && descriptor.length() == 1) {
      return Kind.FIRM;
    }
    if (name.equals("java.util.ImmutableCollections") && field.name().startsWith("EMPTY")) {
      return Kind.FIRM;
    }
    return null;
  }

  private static Kind ofLambdaForm(ParsedClass file, Member field) {
    return switch (field.descriptor()) {
      case "Ljava/lang/Class;" -> Kind.SEALED;
      case "Ljava/lang/invoke/MethodHandle;" -> isCustomized(file) ? Kind.BARE : Kind.FIRM;
      case "Ljava/lang/invoke/LambdaForm;" -> Kind.BARE;
      default -> Kind.PRIVATE;
    };
  }

  /**
   * A shared form holds only the JDK's own handles. One that was made for a single handle holds
   * that, with all that is bound to it. It then begins by putting it in its receiver's place, or
   * has too many parameters to be shared.
   */
  private static boolean isCustomized(ParsedClass form) {
    for (Member method : form.methods()) {
      InsnList code = method.decode().instructions;
      boolean replacesReceiver =
          code.size() > 1
              && code.get(0).getOpcode() == Opcodes.GETSTATIC
              && (code.get(1).getOpcode() == Opcodes.ASTORE
                  || code.get(1).getOpcode() == Opcodes.DUP);
      if (replacesReceiver
          || Type.getArgumentsAndReturnSizes(method.descriptor()) >> 2 > MOST_SHARED_SLOTS) {
        return true;
      }
    }
    return false;
  }

  /** The kind of a value that is public through and through. */
  static Kind deep(String descriptor) {
    return descriptor.startsWith("[") ? Kind.FIRM_TABLE : Kind.ofFirm(descriptor);
  }

  /** Tells whether a class is in one of the JDK's own modules, which reflection may not enter. */
  static boolean isJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return type.getModule().getLayer() == ModuleLayer.boot()
        && (loader == null || loader == ClassLoader.getPlatformClassLoader());
  }
}
