package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Writes the class of a lambda or method reference: its captured values and a forwarding method.
 */
final class LambdaWriter {
  // The flags of altMetafactory.
  private static final int SERIALIZABLE = 1;
  private static final int MARKERS = 2;
  private static final int BRIDGES = 4;

  private final Site site;
  private final Type[] captured;
  private final Handle target;
  private final Type[] instantiated;
  private final Set<String> interfaces = new LinkedHashSet<>();
  private final Set<Type> signatures = new LinkedHashSet<>();
  private final SiteWriter writer;

  private LambdaWriter(Site site) {
    this.site = site;
    captured = Type.getArgumentTypes(site.descriptor);
    target = (Handle) site.argument(1);
    instantiated = ((Type) site.argument(2)).getArgumentTypes();
    interfaces.add(Type.getReturnType(site.descriptor).getInternalName());
    signatures.add((Type) site.argument(0));
    if (site.argumentCount() > 3) {
      readExtras((Integer) site.argument(3));
    }
    for (String name : interfaces) {
      if (!site.module.modules.require(name).isInterface()) {
        throw LinkException.unfitLambda(
            "a lambda implements " + name.replace('/', '.') + ", which is a class");
      }
    }
    writer = new SiteWriter(site, interfaces.toArray(new String[0]));
  }

  static byte[] write(Site site) {
    LambdaWriter lambda = new LambdaWriter(site);
    if (lambda.captured.length == 0) {
      lambda.writeSharedInstance();
    } else {
      lambda.writeFactory();
    }
    for (Type signature : lambda.signatures) {
      lambda.writeForwarder(signature);
    }
    return lambda.writer.toByteArray();
  }

  private void readExtras(int flags) {
    int at = 4;
    for (int left = (flags & MARKERS) == 0 ? 0 : (Integer) site.argument(at++); left > 0; left--) {
      interfaces.add(((Type) site.argument(at++)).getInternalName());
    }
    for (int left = (flags & BRIDGES) == 0 ? 0 : (Integer) site.argument(at++); left > 0; left--) {
      signatures.add((Type) site.argument(at++));
    }
    if ((flags & SERIALIZABLE) != 0) {
      interfaces.add("java/io/Serializable");
    }
  }

  private void writeSharedInstance() {
    Type type = Type.getReturnType(site.descriptor);
    writer.field(ACC_STATIC | ACC_FINAL, "instance", type.getDescriptor());
    MethodVisitor code = writer.method(ACC_STATIC, "<clinit>", "()V");
    code.visitTypeInsn(NEW, writer.name);
    code.visitFieldInsn(PUTSTATIC, writer.name, "instance", type.getDescriptor());
    SiteWriter.end(code, Type.VOID_TYPE);
    code = writer.method(ACC_STATIC, Site.ENTRY, site.descriptor);
    code.visitFieldInsn(GETSTATIC, writer.name, "instance", type.getDescriptor());
    SiteWriter.end(code, type);
  }

  /** The factory sets the fields itself, which saves a constructor and its call. */
  private void writeFactory() {
    MethodVisitor code = writer.method(ACC_STATIC, Site.ENTRY, site.descriptor);
    code.visitTypeInsn(NEW, writer.name);
    for (int i = 0, slot = 0; i < captured.length; slot += captured[i++].getSize()) {
      writer.field(ACC_PRIVATE, "captured" + i, captured[i].getDescriptor());
      code.visitInsn(DUP);
      code.visitVarInsn(captured[i].getOpcode(ILOAD), slot);
      code.visitFieldInsn(PUTFIELD, writer.name, "captured" + i, captured[i].getDescriptor());
    }
    SiteWriter.end(code, Type.getReturnType(site.descriptor));
  }

  private void writeForwarder(Type signature) {
    MethodVisitor code = writer.method(ACC_PUBLIC, site.name, signature.getDescriptor());
    Type owner = Type.getObjectType(target.getOwner());
    List<Type> wanted = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    Type result = Type.getReturnType(target.getDesc());
    if (target.getTag() == H_NEWINVOKESPECIAL) {
      code.visitTypeInsn(NEW, target.getOwner());
      code.visitInsn(DUP);
      result = owner;
    } else if (target.getTag() != H_INVOKESTATIC) {
      wanted.add(0, owner);
    }
    for (int i = 0; i < captured.length; i++) {
      checkFit(captured[i], wanted.get(i));
      code.visitVarInsn(ALOAD, 0);
      code.visitFieldInsn(GETFIELD, writer.name, "captured" + i, captured[i].getDescriptor());
    }
    Type[] given = signature.getArgumentTypes();
    for (int i = 0, slot = 1; i < given.length; slot += given[i++].getSize()) {
      code.visitVarInsn(given[i].getOpcode(ILOAD), slot);
      checkFit(instantiated[i], given[i]);
      checkFit(instantiated[i], wanted.get(captured.length + i));
      Conversions.cast(code, given[i], instantiated[i]);
      Conversions.convert(code, instantiated[i], wanted.get(captured.length + i));
    }
    code.visitMethodInsn(
        callOpcode(), target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    if (signature.getReturnType().getSort() != Type.VOID) {
      checkFit(((Type) site.argument(2)).getReturnType(), signature.getReturnType());
      Conversions.convert(code, result, signature.getReturnType());
      Conversions.cast(code, result, signature.getReturnType());
    }
    SiteWriter.end(code, signature.getReturnType());
  }

  /** Only a class of the guest's can have lost a supertype since the site was compiled. */
  private void checkFit(Type given, Type wanted) {
    if (given.getSort() == Type.ARRAY && wanted.getSort() == Type.ARRAY) {
      checkFit(
          Type.getType(given.getDescriptor().substring(1)),
          Type.getType(wanted.getDescriptor().substring(1)));
    } else if (Site.isOfTheGuest(given) && wanted.getSort() == Type.OBJECT) {
      Modules modules = site.module.modules;
      // The site has resolved it, unless it is one that the library lacks.
      GuestModule supertype = modules.peek(wanted.getInternalName());
      if (supertype != null && !modules.require(given.getInternalName()).isSubtypeOf(supertype)) {
        throw LinkException.unfitLambda(
            "a method reference takes " + given.getClassName() + " for " + wanted.getClassName());
      }
    }
  }

  private int callOpcode() {
    return switch (target.getTag()) {
      case H_INVOKESTATIC -> INVOKESTATIC;
      case H_INVOKEVIRTUAL -> INVOKEVIRTUAL;
      case H_INVOKEINTERFACE -> INVOKEINTERFACE;
      default -> INVOKESPECIAL;
    };
  }
}
