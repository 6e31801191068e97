package fleetwarm.runtime.model;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;

/**
 * A module's constant pool, resolved entry by entry on first use. Resolving loads modules but
 * initializes none, and throws {@link LinkException} if something is missing or does not fit.
 *
 * <p>Two kinds of instruction mean more than their entry says: a super call, and a site that makes
 * an object, as each such site has a class of its own. They get an index past the pool's end, made
 * from their offset in the class file.
 */
public final class ConstantPool {
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  static final int CLASS = 7;
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;
  private static final int INVOKE_DYNAMIC = 18;

  /** What decoding as ASCII makes of any other byte. */
  private static final char NOT_ASCII = 0xFFFD;

  public final ClassReader reader;

  final byte[] bytes;

  private final GuestModule module;
  private final @Nullable Object[] resolved;

  /** What the indexes past the pool's end mean. */
  private final Map<Integer, Object> links = new ConcurrentHashMap<>();

  /** Why a class, a site or a site's argument could not be resolved. Under the modules' lock. */
  private final Map<Integer, LinkException> failures = new HashMap<>();

  private final Map<String, Set<String>> classLists = new HashMap<>();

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
    Object entry = known(index);
    return entry != null ? entry : resolve(index);
  }

  private @Nullable Object known(int index) {
    return index < resolved.length ? resolved[index] : links.get(index);
  }

  /** Returns the index for the {@code invokespecial} or {@code invokedynamic} at an offset. */
  int operand(int offset) {
    int index = reader.readUnsignedShort(offset + 1);
    boolean plain =
        reader.readByte(offset) == Opcodes.INVOKESPECIAL
            ? text(nameAndType(index)).equals("<init>")
            : text(nameAndType(index) + 2).endsWith(")Ljava/lang/String;");
    return plain ? index : resolved.length + offset;
  }

  /** Returns the index of the class file's entry that an {@link #operand} stands for. */
  public int entryIndex(int index) {
    return index < resolved.length ? index : reader.readUnsignedShort(index - resolved.length + 1);
  }

  /** Returns an entry only if it has been resolved. */
  public @Nullable Object resolved(int index) {
    return resolved[index];
  }

  /** Does what {@link #get} does, or returns null where that would fail or load a plugin. */
  public @Nullable Object peek(int index) {
    Object entry = known(index);
    return entry != null ? entry : module.modules.peek(this, index);
  }

  /** Returns the index of the class that a field or method reference names. */
  public int ownerIndex(int memberIndex) {
    return reader.readUnsignedShort(reader.getItem(entryIndex(memberIndex)));
  }

  /** Tells whether an index, which may be any number, stands for an {@code invokedynamic} site. */
  public boolean isSite(int index) {
    int offset = index - resolved.length;
    if (index <= 0 || offset > bytes.length - 3) {
      return false;
    }
    int entry = entryIndex(index);
    return (offset < 0 || reader.readByte(offset) == Opcodes.INVOKEDYNAMIC)
        && entry < resolved.length
        && reader.getItem(entry) != 0
        && tag(entry) == INVOKE_DYNAMIC;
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

  /** Returns the names in an attribute that lists classes. There are none if it is absent. */
  synchronized Set<String> classList(String attributeName) {
    Set<String> names = classLists.get(attributeName);
    if (names == null) {
      names = new HashSet<>();
      int at = attribute(attributeName);
      for (int i = at == 0 ? 0 : reader.readUnsignedShort(at); i > 0; i--) {
        names.add(className(reader.readUnsignedShort(at + 2 * i)));
      }
      classLists.put(attributeName, names);
    }
    return names;
  }

  String className(int index) {
    return text(reader.getItem(index));
  }

  /** Returns the descriptor of a field, method or site, without resolving it. */
  String descriptor(int index) {
    return utf8(descriptorIndex(index));
  }

  String memberName(int index) {
    return text(nameAndType(entryIndex(index)));
  }

  int descriptorIndex(int index) {
    return reader.readUnsignedShort(nameAndType(entryIndex(index)) + 2);
  }

  boolean isWide(int index) {
    return tag(index) == LONG || tag(index) == DOUBLE;
  }

  int tag(int index) {
    return reader.readByte(reader.getItem(index) - 1);
  }

  Object resolve(int index) {
    synchronized (module.modules) {
      Object entry = known(index);
      if (entry == null && index < resolved.length) {
        entry = read(index, reader.getItem(index));
        resolved[index] = entry;
      } else if (entry == null) {
        entry = link(index);
        links.put(index, entry);
      }
      return entry;
    }
  }

  private Object link(int index) {
    return isSite(index) ? module.modules.library.linkSite(module, index) : superCall(index);
  }

  private Object read(int index, int offset) {
    return switch (tag(index)) {
      case INTEGER, FLOAT -> new Primitive(reader.readInt(offset), Kinds.NARROW);
      case LONG, DOUBLE -> new Primitive(reader.readLong(offset), Kinds.WIDE);
      case CLASS -> type(index, text(offset));
      case STRING -> new Literal(module.modules, text(offset));
      case FIELD, METHOD, INTERFACE_METHOD -> member(index);
      case INVOKE_DYNAMIC -> module.modules.library.linkSite(module, index);
      default -> throw new LinkException(module + " uses a kind of constant that is not supported");
    };
  }

  private GuestModule type(int index, String name) {
    repeatFailure(index);
    try {
      return Resolver.type(module, name);
    } catch (LinkException e) {
      throw keepFailure(index, name, e);
    }
  }

  /** A reference that has failed fails again, whatever has been put on the plugin path since. */
  public void repeatFailure(int index) {
    LinkException earlier = failures.isEmpty() ? null : failures.get(index);
    if (earlier != null) {
      throw earlier;
    }
  }

  /** Returns the failure, which is final unless it was a peek that asked for the named module. */
  public LinkException keepFailure(int index, String name, LinkException failure) {
    if (module.modules.noteFailure(name, failure)) {
      failures.put(index, failure);
    }
    return failure;
  }

  private Object member(int index) {
    if (tag(ownerIndex(index)) != CLASS) {
      throw new LinkException("the class file of " + module + " is damaged");
    }
    GuestModule owner = (GuestModule) get(ownerIndex(index));
    int nameAndType = nameAndType(index);
    if (tag(index) != FIELD) {
      return Resolver.method(
          module, owner, text(nameAndType), text(nameAndType + 2), tag(index) == INTERFACE_METHOD);
    }
    Field own = owner == module ? module.ownField(reader.readInt(nameAndType)) : null;
    return own != null
        ? own
        : Resolver.field(module, owner, text(nameAndType), text(nameAndType + 2));
  }

  /** The search starts at the direct superclass, whichever class javac found the method in. */
  private Routine superCall(int index) {
    Routine named = (Routine) get(entryIndex(index));
    GuestModule start = (GuestModule) get(ownerIndex(index));
    GuestModule superclass = module.superclass;
    if (superclass != null && !start.isInterface() && superclass.isSubtypeOf(start)) {
      start = superclass;
    }
    return named.isStatic() ? named : start.dispatch.selectSpecial(named);
  }

  private int nameAndType(int index) {
    return reader.getItem(reader.readUnsignedShort(reader.getItem(index) + 2));
  }
}
