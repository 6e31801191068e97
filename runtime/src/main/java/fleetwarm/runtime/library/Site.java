package fleetwarm.runtime.library;

import fleetwarm.runtime.model.Access;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Resolver;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** One {@code invokedynamic} site, with its bootstrap method's arguments. */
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
    int item = reader.getItem(pool.entryIndex(index));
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

  /**
   * Resolves the methods and types that the site names, so that a method reference fails where it
   * is made and not where it is called. Returns the modules among them.
   */
  List<GuestModule> resolve() {
    List<GuestModule> named = new ArrayList<>();
    // In the stock JVM's order, since other sites may share the argument that fails.
    resolveTypes(Type.getType(descriptor), named);
    for (int i = 0; i < argumentCount(); i++) {
      int constant = reader.readUnsignedShort(entry + 4 + 2 * i);
      pool.repeatFailure(constant);
      try {
        resolveArgument(constant, named);
      } catch (LinkException e) {
        throw pool.keepFailure(constant, className(), e);
      }
    }
    // This depends on the site, and so is no failure of the argument.
    for (int i = 0; i < argumentCount(); i++) {
      if (argument(i) instanceof Handle handle && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
        checkUse(handle.getTag(), method(i));
      }
    }
    return named;
  }

  /** See {@link StandardLibrary#siteTarget}. */
  GuestModule target() {
    return bootstrap.startsWith("java/lang/invoke/LambdaMetafactory.") ? method(1).module : module;
  }

  private Routine method(int position) {
    return (Routine) pool.get(reader.readUnsignedShort(follow(entry + 4 + 2 * position) + 1));
  }

  private void resolveArgument(int constant, List<GuestModule> named) {
    Object argument = pool.constant(constant);
    if (argument instanceof Handle handle && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
      int method = reader.readUnsignedShort(reader.getItem(constant) + 1);
      var unused = pool.get(method);
      named.add((GuestModule) pool.get(pool.ownerIndex(method)));
      resolveTypes(Type.getType(handle.getDesc()), named);
    } else if (argument instanceof Type type) {
      resolveTypes(type, named);
    }
  }

  /** A reference to another package's protected method works only on the host's own instances. */
  private void checkUse(int kind, Routine target) {
    if (target.isStatic() != (kind == Opcodes.H_INVOKESTATIC)) {
      throw new LinkException("IncompatibleClassChangeError", target.toString());
    } else if (target.isStatic()
        || !target.is(Opcodes.ACC_PROTECTED)
        || Access.samePackage(module, target.module)) {
      return;
    } else if (kind == Opcodes.H_NEWINVOKESPECIAL) {
      throw new LinkException("IllegalAccessError", module + " cannot access " + target);
    }
    Type[] captured = Type.getArgumentTypes(descriptor);
    Type receiver = captured.length > 0 ? captured[0] : ((Type) argument(2)).getArgumentTypes()[0];
    if (!module.modules.require(receiver.getInternalName()).isSubtypeOf(module)) {
      throw LinkException.unfitLambda(module + " cannot access " + target);
    }
  }

  /** Leaves out the library's types: one that it lacks does no harm until it is used. */
  private void resolveTypes(Type type, List<GuestModule> named) {
    if (type.getSort() == Type.METHOD) {
      for (Type parameter : type.getArgumentTypes()) {
        resolveTypes(parameter, named);
      }
      resolveTypes(type.getReturnType(), named);
    } else if (type.getSort() == Type.ARRAY) {
      resolveTypes(type.getElementType(), named);
    } else if (isOfTheGuest(type)) {
      named.add(Resolver.type(module, type.getInternalName()));
    }
  }

  /** The stock library and guests both have packages under {@code javax}. */
  static boolean isOfTheGuest(Type type) {
    String name = type.getInternalName();
    return type.getSort() == Type.OBJECT
        && !name.startsWith("java/")
        && !(name.startsWith("javax/") && StockLibrary.hasClass(name));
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
