package fleetwarm.runtime.model;

import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;

/** Builds a module from a class file. It lists the members, and leaves their bytecode for later. */
final class ModuleReader {
  private static final int MAGIC = 0xCAFEBABE;

  private final GuestModule module;
  private final ClassReader reader;
  private final ConstantPool pool;
  private int at;

  private ModuleReader(GuestModule module, ClassReader reader, byte[] bytes) {
    this.module = module;
    this.reader = reader;
    this.pool = new ConstantPool(module, reader, bytes);
    this.at = reader.header + 8 + 2 * module.interfaces.length;
    module.pool = pool;
  }

  static GuestModule read(Modules modules, String name, GuestModule.Origin origin, byte[] bytes) {
    String file = "the class file of " + name.replace('/', '.');
    try {
      int version = (bytes[6] & 0xFF) << 8 | (bytes[7] & 0xFF);
      if (bytes[0] == (byte) (MAGIC >> 24) && version > Opcodes.V17) {
        throw new LinkException(
            file + " is too new (version " + version + "); compile it with javac --release 17");
      }
      ClassReader reader = new ClassReader(bytes);
      if (reader.readInt(0) != MAGIC) {
        throw damaged(file, origin);
      }
      String declared = reader.readClass(reader.header + 2, modules.textBuffer);
      if (!declared.equals(name)) {
        throw new LinkException(
            LinkException.NO_CLASS, file + " holds " + declared.replace('/', '.') + " instead");
      }
      GuestModule[] interfaces = new GuestModule[reader.readUnsignedShort(reader.header + 6)];
      for (int i = 0; i < interfaces.length; i++) {
        String named = reader.readClass(reader.header + 8 + 2 * i, modules.textBuffer);
        interfaces[i] = Derivation.checkInterface(name, modules.require(named));
      }
      String parent = reader.readClass(reader.header + 4, modules.textBuffer);
      GuestModule superclass = name.equals("java/lang/Object") ? null : modules.require(parent);
      GuestModule module =
          new GuestModule(modules, name, origin, reader.getAccess(), superclass, interfaces);
      if (new ModuleReader(module, reader, bytes).readMembers() != bytes.length) {
        throw damaged(file, origin);
      }
      Derivation.check(module);
      return module;
    } catch (LinkException e) {
      throw e;
    } catch (RuntimeException e) {
      // ASM documents no particular exception for bad input.
      throw damaged(file, origin);
    }
  }

  /** A damaged build cannot be served. A plugin's file may be one that is still being copied. */
  private static LinkException damaged(String file, GuestModule.Origin origin) {
    return origin == GuestModule.Origin.PLUGIN
        ? new LinkException("ClassFormatError", file + " is damaged")
        : new LinkException(file + " is damaged");
  }

  /** Returns the offset at which the class file should end. */
  private int readMembers() {
    module.fields = new Field[count()];
    for (int i = 0; i < module.fields.length; i++) {
      module.fields[i] = field(i);
    }
    module.routines = new Routine[count()];
    for (int i = 0; i < module.routines.length; i++) {
      int code = pool.findAttribute(at + 6, "Code");
      int access = reader.readUnsignedShort(at);
      module.routines[i] = new Routine(module, access, pool.text(at + 2), pool.text(at + 4), code);
      at = afterAttributes(at + 6);
    }
    pool.attributesOffset = at;
    return afterAttributes(at);
  }

  private Field field(int position) {
    int access = reader.readUnsignedShort(at);
    String descriptor = pool.text(at + 4);
    int index;
    if ((access & Opcodes.ACC_STATIC) != 0) {
      int constant = pool.findAttribute(at + 6, "ConstantValue");
      index = constant == 0 ? 0 : reader.readUnsignedShort(constant);
    } else if (Kinds.of(descriptor.charAt(0)) == Kinds.REFERENCE) {
      index = module.refFields++;
    } else {
      index = module.primFields++;
    }
    Field field = new Field(module, access, position, reader.readInt(at + 2), descriptor, index);
    module.fieldBytes += field.isStatic() ? 0 : Sizes.ofType(descriptor.charAt(0));
    at = afterAttributes(at + 6);
    return field;
  }

  private int count() {
    at += 2;
    return reader.readUnsignedShort(at - 2);
  }

  private int afterAttributes(int offset) {
    int end = offset + 2;
    for (int left = reader.readUnsignedShort(offset); left > 0; left--) {
      end += 6 + reader.readInt(end + 2);
    }
    return end;
  }
}
