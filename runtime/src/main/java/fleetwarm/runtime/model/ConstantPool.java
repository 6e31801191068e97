package fleetwarm.runtime.model;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * A module's constant pool, resolved entry by entry on first use. Resolving loads modules but
 * initializes none, and throws {@link LinkException} if something is missing.
 */
public final class ConstantPool {
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  private static final int CLASS = 7;
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;
  private static final int INVOKE_DYNAMIC = 18;

  /** What decoding as ASCII makes of any other byte. */
  private static final char NOT_ASCII = 0xFFFD;

  public final ClassReader reader;

  private final GuestModule module;
  private final byte[] bytes;
  private final @Nullable Object[] resolved;

  /** The offset of the class's own attributes, after its routines. */
  int attributesOffset;

  /** A primitive constant, in the form that a frame holds. */
  public record Primitive(long bits, char kind) {}

  ConstantPool(GuestModule module, ClassReader reader, byte[] bytes) {
    this.bytes = bytes;
    this.module = module;
    this.reader = reader;
    this.resolved = new Object[reader.getItemCount()];
  }

  /**
   * Returns a {@link GuestModule}, {@link Field}, {@link Routine}, {@link Literal} or {@link
   * Primitive}. Guest thread only, since it may load a plugin.
   */
  public Object get(int index) {
    Object entry = resolved[index];
    return entry != null ? entry : resolve(index);
  }

  /** Returns an entry only if it has been resolved. */
  public @Nullable Object resolved(int index) {
    return resolved[index];
  }

  /** Does what {@link #get} does, or returns null where that would fail or load a plugin. */
  public @Nullable Object peek(int index) {
    Object entry = resolved[index];
    return entry != null ? entry : module.modules.peek(this, index);
  }

  /** Returns the index of the class that a field or method reference names. */
  public int ownerIndex(int memberIndex) {
    return reader.readUnsignedShort(reader.getItem(memberIndex));
  }

  public boolean isSite(int index) {
    return tag(index) == INVOKE_DYNAMIC;
  }

  public int size() {
    return resolved.length;
  }

  /** Returns the offset of the contents of one of the class's own attributes, or zero. */
  public int attribute(String name) {
    return findAttribute(attributesOffset, name);
  }

  /** Looks through the attributes whose count stands at {@code offset}. */
  int findAttribute(int offset, String name) {
    int at = offset + 2;
    for (int left = reader.readUnsignedShort(offset); left > 0; left--) {
      if (name.equals(text(at))) {
        return at + 6;
      }
      at += 6 + reader.readInt(at + 2);
    }
    return 0;
  }

  /** Returns the text whose index in the pool stands at {@code offset}. */
  public String text(int offset) {
    return utf8(reader.readUnsignedShort(offset));
  }

  String utf8(int index) {
    if (resolved[index] instanceof String known) {
      return known;
    }
    // Names and most literals are ASCII, which the host copies much faster than ASM decodes it.
    int item = reader.getItem(index);
    int length = reader.readUnsignedShort(item);
    String text = new String(bytes, item + 2, length, StandardCharsets.US_ASCII);
    if (text.indexOf(NOT_ASCII) >= 0) {
      text = modifiedUtf8(item);
    }
    resolved[index] = text;
    return text;
  }

  private String modifiedUtf8(int item) {
    try {
      return new DataInputStream(new ByteArrayInputStream(bytes, item, bytes.length - item))
          .readUTF();
    } catch (IOException e) {
      throw new LinkException("the class file of " + module + " is damaged");
    }
  }

  /** Returns an entry in ASM's form, without resolving it. */
  public Object constant(int index) {
    synchronized (module.modules) {
      return reader.readConst(index, module.modules.textBuffer);
    }
  }

  /** Returns the name of the class with which this one shares its private members. */
  public String nestHost() {
    int attribute = attribute("NestHost");
    return attribute == 0 ? module.name : className(reader.readUnsignedShort(attribute));
  }

  String className(int index) {
    return text(reader.getItem(index));
  }

  private int tag(int index) {
    return reader.readByte(reader.getItem(index) - 1);
  }

  Object resolve(int index) {
    synchronized (module.modules) {
      Object entry = resolved[index];
      if (entry == null) {
        entry = read(index, reader.getItem(index));
        resolved[index] = entry;
      }
      return entry;
    }
  }

  private Object read(int index, int offset) {
    return switch (tag(index)) {
      case INTEGER, FLOAT -> new Primitive(reader.readInt(offset), Kinds.NARROW);
      case LONG, DOUBLE -> new Primitive(reader.readLong(offset), Kinds.WIDE);
      case CLASS -> module.modules.require(text(offset));
      case STRING -> new Literal(module.modules, text(offset));
      case FIELD, METHOD, INTERFACE_METHOD -> member(index, offset);
      case INVOKE_DYNAMIC -> module.modules.library.linkSite(module, index);
      default -> throw new LinkException(module + " uses a kind of constant that is not supported");
    };
  }

  private Object member(int index, int offset) {
    if (tag(ownerIndex(index)) != CLASS) {
      throw new LinkException("the class file of " + module + " is damaged");
    }
    GuestModule owner = (GuestModule) get(ownerIndex(index));
    int nameAndType = reader.getItem(reader.readUnsignedShort(offset + 2));
    Field own =
        owner == module && tag(index) == FIELD
            ? module.ownField(reader.readInt(nameAndType))
            : null;
    if (own != null) {
      return own;
    }
    String name = text(nameAndType);
    String descriptor = text(nameAndType + 2);
    boolean field = tag(index) == FIELD;
    Object member =
        field
            ? findField(owner, name, descriptor)
            : owner.dispatch.resolve(
                module.modules.library.linkedName(owner, name, module), descriptor);
    if (member == null) {
      String what =
          field ? "field " + owner + "." + name : "method " + owner + "." + name + descriptor;
      throw new LinkException(
          "the " + what + (owner.isLibrary() ? " is not supported" : " is missing"));
    }
    return member;
  }

  private static @Nullable Field findField(GuestModule owner, String name, String descriptor) {
    Field field = owner.declaredField(name);
    if (field != null && field.descriptor.equals(descriptor)) {
      return field;
    }
    for (GuestModule implemented : owner.interfaces) {
      field = findField(implemented, name, descriptor);
      if (field != null) {
        return field;
      }
    }
    return owner.superclass == null ? null : findField(owner.superclass, name, descriptor);
  }
}
