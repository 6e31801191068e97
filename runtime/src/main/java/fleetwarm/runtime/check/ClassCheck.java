package fleetwarm.runtime.check;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.ConstantPool;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;

/**
 * Loads, verifies and links one class. It reads the class file for itself, so that a class which
 * cannot be loaded still shows all that it lacks.
 */
public final class ClassCheck extends ClassVisitor {
  final Modules modules;

  private final String className;
  private final BiConsumer<String, String> report;
  private @Nullable GuestModule module;
  private boolean verified;

  private ClassCheck(Modules modules, String name, BiConsumer<String, String> report) {
    super(ASM9);
    this.modules = modules;
    this.className = name.replace('/', '.');
    this.report = report;
  }

  /** Reports each problem, perhaps more than once, with the class or routine that has it. */
  public static void run(
      Modules modules, String name, byte[] classFile, BiConsumer<String, String> report) {
    ClassCheck check = new ClassCheck(modules, name, report);
    try {
      check.module = modules.require(name);
      modules.verify(check.module);
      check.verified = true;
    } catch (LinkException e) {
      report.accept(String.valueOf(e.getMessage()), check.className);
    }
    if (check.module != null && !check.module.is(ACC_ABSTRACT | ACC_INTERFACE)) {
      check.module.dispatch.unimplemented().forEach(why -> report.accept(why, check.className));
    }
    try {
      new ClassReader(classFile).accept(check, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (RuntimeException e) {
      // ASM documents no particular exception for bad input.
      if (check.module != null) {
        report.accept("the class file of " + check.className + " is damaged", check.className);
      }
    }
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    attempt(className, () -> modules.require(parent));
    for (String implemented : interfaces) {
      attempt(className, () -> modules.require(implemented));
    }
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    if (name.equals("$deserializeLambda$")) {
      return null; // Only an object stream calls it.
    }
    String place = className + "." + name + descriptor;
    Routine routine = module == null ? null : module.declaredRoutine(name, descriptor);
    if (routine != null && routine.hasBody()) {
      attempt(place, () -> linkSites(routine, place));
    } else if (routine != null && routine.is(ACC_NATIVE)) {
      attempt(place, routine::nativeCode);
    }
    return new RoutineCheck(this, place);
  }

  private void linkSites(Routine routine, String place) {
    ConstantPool pool = routine.module.pool();
    for (int instruction : routine.body().instructions) {
      if (Body.opcode(instruction) == INVOKESTATIC && pool.isSite(Body.operand(instruction))) {
        attempt(place, () -> pool.get(Body.operand(instruction)));
      }
    }
  }

  /** Returns the module to resolve names for. Any will do for a class that cannot be loaded. */
  GuestModule user() {
    return module != null ? module : modules.require("java/lang/Object");
  }

  /** Of a class that cannot be loaded, and so has no rights, only absent names are reported. */
  void attempt(String place, Runnable link) {
    try {
      link.run();
    } catch (LinkException e) {
      if (!verified && "VerifyError".equals(e.error)) {
        return; // The whole class has been reported for that.
      }
      if (module != null || e.error == null || e.missingClass != null) {
        report.accept(String.valueOf(e.getMessage()), place);
      }
    }
  }
}
