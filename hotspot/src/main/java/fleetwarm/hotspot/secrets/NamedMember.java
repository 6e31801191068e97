package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * The last class and the last text that an initializer loads before it sets a static, as in {@code
 * STATE = offsetOf(Lock.class, "state")}. It proves nothing. It says what to compare the static's
 * value with, so a wrong guess only keeps that private.
 *
 * @param type an internal name, or an array's descriptor
 * @param name empty if there was no text
 */
public record NamedMember(String type, String name) {
  /** Null if the initializer loads no class before it sets the static, or does not set it. */
  public static @Nullable NamedMember before(Class<?> holder, String field, Provenance provenance) {
    Member initializer = provenance.loaded(holder).method("<clinit>", "()V");
    if (initializer == null) {
      return null;
    }
    String type = null;
    String name = "";
    for (AbstractInsnNode next : initializer.decode().instructions.toArray()) {
      if (next instanceof LdcInsnNode load && load.cst instanceof Type named) {
        type = named.getInternalName();
      } else if (next instanceof LdcInsnNode load && load.cst instanceof String text) {
        name = text;
      } else if (next instanceof FieldInsnNode store
          && store.getOpcode() == Opcodes.PUTSTATIC
          && store.name.equals(field)) {
        return type == null ? null : new NamedMember(type, name);
      }
    }
    return null;
  }
}
