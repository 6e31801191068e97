package fleetwarm.hotspot.packaging;

import org.objectweb.asm.Attribute;
import org.objectweb.asm.ByteVector;
import org.objectweb.asm.ClassWriter;

/**
 * Keeps the flight recorder from timing or tracing a method, for which it would rewrite the class.
 * The access flag would not do, as the VM drops that from an initializer.
 */
final class SyntheticMark extends Attribute {
  SyntheticMark() {
    super("Synthetic");
  }

  @Override
  protected ByteVector write(
      ClassWriter writer, byte[] code, int length, int maxStack, int maxLocals) {
    return new ByteVector();
  }
}
