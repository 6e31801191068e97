package fleetwarm.runtime.library;

import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import org.objectweb.asm.ClassReader;

/** One {@code invokedynamic} entry of a constant pool, with its bootstrap method's arguments. */
final class Site {
  /** The static routine that a site calls in the class written for it. */
  static final String ENTRY = "site$";

  final GuestModule module;
  final String name;
  final String descriptor;

  /** The bootstrap method, as owner.name. */
  final String bootstrap;

  private final int index;
  private final ConstantPool pool;
  private final ClassReader reader;
  private final int entry;

  Site(GuestModule module, int index) {
    this.module = module;
    this.index = index;
    this.pool = module.pool();
    this.reader = pool.reader;
    int item = reader.getItem(index);
    this.name = pool.text(follow(item + 2));
    this.descriptor = pool.text(follow(item + 2) + 2);
    int at = pool.attribute("BootstrapMethods") + 2;
    for (int skip = reader.readUnsignedShort(item); skip > 0; skip--) {
      at += 4 + 2 * reader.readUnsignedShort(at + 2);
    }
    this.entry = at;
    int method = follow(follow(at) + 1);
    this.bootstrap = pool.text(follow(method)) + "." + pool.text(follow(method + 2));
  }

  /** Returns the offset of the pool entry whose index stands at {@code offset}. */
  private int follow(int offset) {
    return reader.getItem(reader.readUnsignedShort(offset));
  }

  boolean isConcatenation() {
    return bootstrap.startsWith("java/lang/invoke/StringConcatFactory.");
  }

  String className() {
    return Modules.siteModuleName(module, index);
  }

  int argumentCount() {
    return reader.readUnsignedShort(entry + 2);
  }

  /** Returns an argument that is a string. Unlike {@link #argument}, it loads no more of ASM. */
  String text(int position) {
    return pool.text(follow(entry + 4 + 2 * position));
  }

  /** Returns an argument in ASM's form: a number, a {@code Type} or a {@code Handle}. */
  Object argument(int position) {
    return pool.constant(reader.readUnsignedShort(entry + 4 + 2 * position));
  }
}
