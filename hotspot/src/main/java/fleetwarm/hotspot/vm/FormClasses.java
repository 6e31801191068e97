package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.List;

/**
 * The classes that the JDK makes for method handles' forms and for concatenations, which an archive
 * of classes makes in another way. See journal/across-archives.md.
 *
 * <p>A form's method lies in a hidden class of its own, unless one of four {@code Holder} classes
 * has it. An archive brings those anew, with all forms that its maker used. So which class has a
 * form, and beside which others, differs within a build, and only the form's bytecode counts.
 */
public final class FormClasses {
  /** The one shape of all that {@link #holdsOnlyForms}. */
  static final Hash SHAPE = Hash.of(new byte[0]);

  private static final String PACKAGE = "java/lang/invoke/";
  private static final String CONCATENATION = "java/lang/String$$StringConcat";
  private static final List<Class<?>> KEPT = new ArrayList<>();

  private FormClasses() {}

  /**
   * A hidden one has a field that keeps its form alive. A form that has constants of its own keeps
   * them in more fields, and its class is not one of these.
   */
  static boolean holdsOnlyForms(VmClass type) {
    String name = nameIfOfBootLoader(type);
    return name.startsWith(PACKAGE)
        && (type.mirror().isHidden()
            ? name.startsWith("LambdaForm$", PACKAGE.length())
            : name.endsWith("$Holder"))
        && type.fields().size() <= 1;
  }

  /** Code has such a class among its objects only to keep it loaded. */
  public static boolean isOne(Object constant, Vm vm) {
    return constant instanceof Class<?> type
        && !type.isArray()
        && !type.isPrimitive()
        && vm.classOf(type).holdsOnlyForms();
  }

  /**
   * Keeps a class loaded for good if an archive could have brought it, and tells whether it did.
   * Code that was compiled beside that archive would not keep it. It has none of the service's.
   */
  static synchronized boolean keep(VmClass type) {
    Class<?> mirror = type.mirror();
    if (!mirror.isHidden()
        || !(type.holdsOnlyForms() || nameIfOfBootLoader(type).startsWith(CONCATENATION))) {
      return false;
    }
    if (!KEPT.contains(mirror)) {
      KEPT.add(mirror);
    }
    return true;
  }

  private static String nameIfOfBootLoader(VmClass type) {
    boolean isOfBoot = type.mirror().getClassLoader() == null;
    return isOfBoot ? VmSymbol.text(Raw.word(type.klass + VmClass.NAME)) : "";
  }
}
