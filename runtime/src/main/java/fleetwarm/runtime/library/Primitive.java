package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Kinds;
import org.jspecify.annotations.Nullable;

/** The primitive types, their boxes, and the form that each has in a frame. */
enum Primitive {
  BOOLEAN('Z', boolean.class, "java/lang/Boolean"),
  BYTE('B', byte.class, "java/lang/Byte"),
  CHAR('C', char.class, "java/lang/Character"),
  SHORT('S', short.class, "java/lang/Short"),
  INT('I', int.class, "java/lang/Integer"),
  LONG('J', long.class, "java/lang/Long"),
  FLOAT('F', float.class, "java/lang/Float"),
  DOUBLE('D', double.class, "java/lang/Double");

  final char letter;
  final Class<?> type;
  final String box;

  Primitive(char letter, Class<?> type, String box) {
    this.letter = letter;
    this.type = type;
    this.box = box;
  }

  /** Returns the type whose descriptor is {@code letter}, or null for references and void. */
  static @Nullable Primitive of(char letter) {
    int index = "ZBCSIJFD".indexOf(letter);
    return index < 0 ? null : values()[index];
  }

  static @Nullable Primitive ofBox(String internalName) {
    for (Primitive primitive : values()) {
      if (primitive.box.equals(internalName)) {
        return primitive;
      }
    }
    return null;
  }

  int slots() {
    return Kinds.slots(Kinds.of(letter));
  }

  Object box(long bits) {
    return switch (letter) {
      case 'Z' -> bits != 0;
      case 'B' -> (byte) bits;
      case 'C' -> (char) bits;
      case 'S' -> (short) bits;
      case 'I' -> (int) bits;
      case 'J' -> bits;
      case 'F' -> Arithmetic.asFloat(bits);
      default -> Arithmetic.asDouble(bits);
    };
  }

  long unbox(Object box) {
    return switch (letter) {
      case 'Z' -> bits((Boolean) box);
      case 'C' -> (char) box;
      case 'F' -> Arithmetic.bits((float) box);
      case 'D' -> Arithmetic.bits((double) box);
      default -> ((Number) box).longValue();
    };
  }

  static long bits(boolean value) {
    return value ? 1 : 0;
  }
}
