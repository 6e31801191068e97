package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** A class file with an index of its members. It decodes only what is asked for. */
final class ParsedClass {
  private static final int UTF8 = 1;

  private final byte[] bytes;
  private final ClassReader reader;
  private final char[] buffer;
  private final Member[] fields;
  private final Member[] methods;
  private int position;

  ParsedClass(byte[] bytes) {
    this.bytes = bytes;
    reader = new ClassReader(bytes);
    buffer = new char[reader.getMaxStringLength()];
    position = reader.header + 8 + 2 * u2(reader.header + 6);
    fields = readMembers();
    methods = readMembers();
  }

  private Member[] readMembers() {
    Member[] members = new Member[u2(position)];
    position += 2;
    for (int i = 0; i < members.length; i++) {
      members[i] = new Member(position);
      int attributes = u2(position + 6);
      for (position += 8; attributes > 0; attributes--) {
        position += 6 + reader.readInt(position + 2);
      }
    }
    return members;
  }

  /** A field or a method. */
  final class Member {
    private final int start;

    private Member(int start) {
      this.start = start;
    }

    /** Tells whether all of these access flags are set. */
    boolean is(int flags) {
      return (u2(start) & flags) == flags;
    }

    String name() {
      return reader.readUTF8(start + 2, buffer);
    }

    String descriptor() {
      return reader.readUTF8(start + 4, buffer);
    }

    /** How many bytes of instructions a method has. */
    int codeLength() {
      int at = attribute(start + 6, "Code");
      return at < 0 ? 0 : reader.readInt(at + 4);
    }

    /** Tells whether a method returns at once, with nothing or with false. */
    boolean doesNothing() {
      return (codeLength() == 1 && reader.readByte(codeStart()) == Opcodes.RETURN)
          || (codeLength() == 2 && reader.readByte(codeStart()) == Opcodes.ICONST_0);
    }

    private int codeStart() {
      return attribute(start + 6, "Code") + 8;
    }

    /** The indexes of the name and the descriptor. */
    private int key() {
      return reader.readInt(start + 2);
    }

    /** Tells whether two methods do the same, however their constant pools are numbered. */
    boolean hasInstructionsOf(Member other) {
      return Arrays.equals(alone(), other.alone());
    }

    /** A class file with nothing but this method's instructions and handlers. */
    private byte[] alone() {
      MethodNode node = decode();
      ClassWriter writer = new ClassWriter(0);
      writer.visit(Opcodes.V17, 0, "Alone", null, null, null);
      MethodVisitor copy = writer.visitMethod(0, node.name, node.desc, null, null);
      for (TryCatchBlockNode handler : node.tryCatchBlocks) {
        handler.accept(copy);
      }
      node.instructions.accept(copy);
      return writer.toByteArray();
    }

    MethodNode decode() {
      MethodNode node = new MethodNode(u2(start), name(), descriptor(), null, null);
      reader.accept(
          new ClassVisitor(Opcodes.ASM9) {
            @Override
            public @Nullable MethodVisitor visitMethod(
                int access, String name, String descriptor, String signature, String[] thrown) {
              return name.equals(node.name) && descriptor.equals(node.desc) ? node : null;
            }
          },
          ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return node;
    }
  }

  /** All its methods, without their frames and what only a debugger needs. */
  List<MethodNode> decode() {
    ClassNode node = new ClassNode();
    reader.accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return node.methods;
  }

  int size() {
    return bytes.length;
  }

  String name() {
    return reader.getClassName();
  }

  List<Member> fields() {
    return Arrays.asList(fields);
  }

  List<Member> methods() {
    return Arrays.asList(methods);
  }

  @Nullable Member field(String name, String descriptor) {
    return find(fields, name, descriptor);
  }

  @Nullable Member method(String name, String descriptor) {
    return find(methods, name, descriptor);
  }

  private @Nullable Member find(Member[] members, String name, String descriptor) {
    for (Member member : members) {
      if (spells(member.start + 2, name) && spells(member.start + 4, descriptor)) {
        return member;
      }
    }
    return null;
  }

  /** Tells whether the constant pool has exactly this text, as a name or as a literal. */
  boolean mentions(String text) {
    return indexOf(text) != 0;
  }

  /** Every text in the constant pool. */
  List<String> texts() {
    List<String> texts = new ArrayList<>();
    for (int i = 1; i < reader.getItemCount(); i++) {
      if (tag(i) == UTF8) {
        texts.add(text(i));
      }
    }
    return texts;
  }

  /**
   * Tells whether this file has no literal, name or instruction that the original lacks. The VM
   * reorders methods, drops attributes and may append to the constant pool. Any other difference,
   * even a harmless one, gives false.
   */
  boolean isCopyOf(ParsedClass original) {
    int poolEnd = original.reader.header;
    int interfaces = 6 + 2 * u2(reader.header + 6);
    if (reader.header < poolEnd
        || !same(10, original, 10, poolEnd - 10)
        || !same(reader.header + 2, original, poolEnd + 2, interfaces)
        || fields.length != original.fields.length
        || !sameAttribute(position, original, original.position, "BootstrapMethods")) {
      return false;
    }
    for (int i = 0; i < fields.length; i++) {
      Member theirs = original.fields[i];
      if (fields[i].key() != theirs.key()
          || (fields[i].is(ACC_STATIC | ACC_FINAL)
              && !sameAttribute(
                  fields[i].start + 6, original, theirs.start + 6, "ConstantValue"))) {
        return false;
      }
    }
    Map<Integer, Member> byKey = new HashMap<>();
    for (Member theirs : original.methods) {
      byKey.put(theirs.key(), theirs);
    }
    for (Member ours : methods) {
      Member theirs = byKey.get(ours.key());
      int length = ours.codeLength();
      if (theirs == null
          || length != theirs.codeLength()
          || !same(ours.codeStart(), original, theirs.codeStart(), length)) {
        return false;
      }
    }
    return true;
  }

  private boolean sameAttribute(int table, ParsedClass other, int otherTable, String name) {
    int ours = attribute(table, name);
    int theirs = other.attribute(otherTable, name);
    return ours < 0
        || (theirs >= 0 && same(ours - 4, other, theirs - 4, 4 + reader.readInt(ours - 4)));
  }

  private boolean same(int from, ParsedClass other, int otherFrom, int length) {
    return otherFrom + length <= other.bytes.length
        && Arrays.equals(bytes, from, from + length, other.bytes, otherFrom, otherFrom + length);
  }

  /** Where the content of an attribute begins, or -1. */
  private int attribute(int table, String name) {
    int at = table + 2;
    for (int left = u2(table); left > 0; left--) {
      if (spells(at, name)) {
        return at + 6;
      }
      at += 6 + reader.readInt(at + 2);
    }
    return -1;
  }

  private int indexOf(String text) {
    for (int i = 1; i < reader.getItemCount(); i++) {
      if (tag(i) == UTF8 && holds(i, text)) {
        return i;
      }
    }
    return 0;
  }

  private boolean spells(int reference, String text) {
    return holds(u2(reference), text);
  }

  private boolean holds(int index, String text) {
    int at = reader.getItem(index) + 2;
    int length = u2(at - 2);
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == 0 || c > 127) {
        return text.equals(text(index));
      }
      if (i == length || bytes[at + i] != c) {
        return false;
      }
    }
    return length == text.length();
  }

  /** ASM reads a text only through a reference to it. */
  private String text(int index) {
    int at = reader.getItem(index);
    try {
      return new DataInputStream(new ByteArrayInputStream(bytes, at, u2(at) + 2)).readUTF();
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed text in " + name(), e);
    }
  }

  private int tag(int index) {
    int at = index < reader.getItemCount() ? reader.getItem(index) : 0;
    return at == 0 ? 0 : bytes[at - 1];
  }

  private int u2(int at) {
    return reader.readUnsignedShort(at);
  }
}
