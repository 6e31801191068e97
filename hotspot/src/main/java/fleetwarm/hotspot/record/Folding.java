package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.Prefixes;
import java.lang.reflect.Modifier;

/**
 * The hook that keeps the compilers from folding what lies behind the JDK's statics. Nothing sees a
 * store into a table, a string or a box, so shared code loads what these hold. The JDK's internals
 * are exempt, as an access through an unknown handle is many times slower. Of all that C2 may still
 * fold, a seeder later hides each static whose value it does not know to be that of a clean JVM.
 */
final class Folding {
  private static final String[] INTERNAL_PACKAGES = {
    "java/lang/invoke/",
    "java/lang/foreign/",
    "jdk/internal/foreign/",
    "jdk/internal/misc/",
    "jdk/internal/reflect/",
    "jdk/internal/util/",
    "jdk/internal/vm/",
    "jdk/incubator/vector/"
  };

  /** The JDK makes some handles on their first use. */
  private static final String[] HANDLES = {"Ljava/lang/invoke/", "Ljava/lang/foreign/"};

  /** These are never published, so to fold one would only cost a second compile. */
  private static final String[] PRIVATE_KINDS = {"Ljava/lang/String;", "Ljava/lang/Boolean;"};

  private Folding() {}

  /** It changes each view of a field that a compiler makes from now on. */
  static void restrict() {
    restrict(Hook.FIELD_OF_INSTRUCTION);
    restrict(Hook.FIELD_OF_CLASS);
  }

  private static void restrict(String constructor) {
    long original = Detours.callee(constructor);
    Procedure p = new Procedure();
    Label done = p.label();
    Label ofTheJdk = p.label();
    Label hide = p.label();
    Word field = p.argument(0);
    p.call(original, field, p.argument(1), p.argument(2), p.argument(3));
    p.jumpIfZero(p.load(field, Unpublished.CI_FIELD_IS_CONSTANT, 1), done);
    p.jumpIfZero(p.and(p.load(field, Unpublished.CI_FIELD_ACCESS, 2), Modifier.STATIC), done);
    Word holder = p.load(p.load(field, Unpublished.CI_FIELD_HOLDER), Unpublished.CI_SUBJECT);
    Word loader = p.load(holder, "Klass::_class_loader_data");
    p.jumpIfZero(p.load(loader, "ClassLoaderData::_class_loader"), ofTheJdk);
    long isPlatform = Libjvm.symbol(Unexported.CLASS_LOADER_DATA_IS_PLATFORM_CLASS_LOADER_DATA);
    p.jumpIfZero(p.low(p.call(isPlatform, loader), 1), done);
    p.mark(ofTheJdk);

    Word name = p.load(holder, "Klass::_name");
    Word descriptor =
        p.load(p.load(field, Unpublished.CI_FIELD_DESCRIPTOR), Unpublished.CI_SUBJECT);
    Prefixes.jumpIfStarts(p, name, done, INTERNAL_PACKAGES);
    Prefixes.jumpIfStarts(p, descriptor, done, HANDLES);
    p.store(field, Unpublished.CI_FIELD_IS_STABLE, Word.ZERO, 1);
    Prefixes.jumpIfStarts(p, descriptor, hide, PRIVATE_KINDS);
    p.jumpUnlessZero(p.and(p.load(field, Unpublished.CI_FIELD_ACCESS, 2), Modifier.FINAL), done);
    p.mark(hide);
    p.store(field, Unpublished.CI_FIELD_IS_CONSTANT, Word.ZERO, 1);
    p.mark(done);
    p.give(Word.ZERO);
    new Detours().redirect(constructor, p.finish());
  }
}
