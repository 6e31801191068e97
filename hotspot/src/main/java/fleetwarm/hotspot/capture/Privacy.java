package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.Compilation.Constant;
import fleetwarm.hotspot.record.Compilation.Parsed;
import fleetwarm.hotspot.record.Compilation.Read;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.secrets.CleanValues;
import fleetwarm.hotspot.secrets.Publicity;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import fleetwarm.hotspot.vm.VmStrings;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says how much of what a field holds may be published, given how much of its object may. It judges
 * the value that C2 has read, and never how that came about: a service can overwrite any final.
 */
final class Privacy {
  /** As class and field. */
  private static final String[][] NEVER_FOLDED = {
    // Each process draws these for itself.
    {"java.lang.Enum", "hash"},
    {"java.lang.ThreadLocal", "threadLocalHashCode"},
    {"java.lang.ClassValue", "hashCodeForCache"},
    {"java.lang.ScopedValue", "hash"},
    {"java.util.ImmutableCollections", "SALT32L"},
    {"java.util.ImmutableCollections", "REVERSE"},
    // An instance may have a larger cache of boxes than its seeder.
    {"java.lang.Integer$IntegerCache", "high"},
    {"java.lang.Integer$IntegerCache", "cache"},
    // The service can overwrite these unseen, and literals and its own enums lead to them.
    {"java.lang.Enum", "name"},
    {"java.lang.Enum", "ordinal"},
    {"java.lang.String", "value"},
    {"java.lang.String", "coder"},
    {"java.lang.String", "hash"}
  };

  /** The arrays of handles and call sites have an element for each parameter, mode or label. */
  private static final int MOST_ELEMENTS = 256;

  /** An object is searched so deep for a handle, through arrays that are so short. */
  private static final int MOST_HOLDERS = 6;

  private static final int FEW_ELEMENTS = 16;

  private static final String JOINER = "java.lang.StringConcatHelper$StringConcatBase";

  private final Vm vm;
  private final Publicity publicity;
  private final Layouts layouts;
  private final Statics statics;

  Privacy(Vm vm, Publicity publicity) {
    this.vm = vm;
    this.publicity = publicity;
    layouts = new Layouts(vm);
    statics = new Statics(publicity, layouts);
  }

  void hideAhead() {
    for (String[] field : NEVER_FOLDED) {
      Steering.hide(Objects.requireNonNull(vm.classOf(Jdk.type(field[0])).field(field[1])));
    }
  }

  /** Hides the private statics that a method has loaded, each of which would cost a compile. */
  void hideAhead(VmMethod method) {
    for (VmSite site : method.bytecode().sites()) {
      Class<?> type =
          site.opcode == Bytecode.GETSTATIC && site.isResolved() ? site.resolvedClass() : null;
      VmField field = null;
      for (; type != null && field == null && mayReadStatics(type); type = type.getSuperclass()) {
        field = vm.classOf(type).field(site.memberName(), site.descriptor());
      }
      if (field != null && field.isStatic() && isBoundToBeHidden(field)) {
        hideAgain(field);
      }
    }
  }

  /** What a generated class holds is judged by the path that leads to it. */
  private static boolean mayReadStatics(Class<?> type) {
    return !type.isHidden() && VmClass.isInitialized(type);
  }

  private boolean isBoundToBeHidden(VmField field) {
    Object value = field.isFinal() || field.isStable() ? field.read(field.holder.mirror()) : null;
    if (value instanceof VmField.Bits number) {
      return !statics.isKnown(field, number.value());
    }
    return value == VmField.NULL
        || (value != null
            && !mayLeadToMeans(value, field, MOST_HOLDERS)
            && !mayBeConstant(value, statics.atBest(field, value, List.of()), new Recipes()));
  }

  /** Whether such an object is hidden, folded or left to each JVM goes by what a compile reads. */
  private boolean mayLeadToMeans(Object value, VmField field, int depth) {
    Class<?> type = value.getClass();
    if (value instanceof VmField.Bits || value instanceof Class || value instanceof String) {
      return false;
    } else if (type.isArray()) {
      return field.isStable()
          && value instanceof Object[] all
          && anyMayLeadToMeans(all, field, depth);
    } else if (isHandle(value) || Statics.isMeans(value)) {
      return true;
    }
    // C2 folds the finals of records, lambdas and some classes of the JDK's, and all stable fields.
    boolean foldsFinals = value instanceof Record || type.isHidden() || isOfTheJdksCore(type);
    for (; type != null; type = type.getSuperclass()) {
      for (VmField part : vm.classOf(type).fields()) {
        boolean isFolded = part.isStable() || (part.isFinal() && foldsFinals);
        Object next = isFolded && !part.isStatic() ? part.read(value) : null;
        if (next != null && (depth == 0 || mayLeadToMeans(next, part, depth - 1))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean anyMayLeadToMeans(Object[] elements, VmField field, int depth) {
    boolean may = depth == 0 || elements.length > FEW_ELEMENTS;
    for (int i = 0; !may && i < elements.length; i++) {
      Object next = elements[i];
      may = next != null && mayLeadToMeans(next, field, depth - 1);
    }
    return may;
  }

  private static boolean isOfTheJdksCore(Class<?> type) {
    String name = type.getName();
    return Origins.isOfTheJdk(type) && (name.startsWith("java.lang.") || !name.startsWith("java."));
  }

  /** For a static that an earlier seeder had to hide. A handle's users would suffer too much. */
  void hideAgain(VmField field) {
    Class<?> type = field.holder.mirror();
    if (!publicity.isDeclared(type, field.name()) && !Statics.isForAccessors(field)) {
      Steering.hide(field);
    }
  }

  static boolean isNeverFolded(VmField field) {
    for (String[] known : NEVER_FOLDED) {
      if (known[0].equals(field.holder.mirror().getName()) && known[1].equals(field.name())) {
        return true;
      }
    }
    return false;
  }

  /** Tells whether C2 was allowed to read a field of a string. */
  static boolean isPieceOfASite(String text, VmField field, Level level) {
    return level == Level.LINKED
        && (field.name().equals("value") || field.name().equals("coder"))
        && !VmStrings.mayBeLiteral(text);
  }

  /** Tells whether an object is a concatenation with this very string among its pieces. */
  boolean listsPiece(Object joiner, Object text) {
    Class<?> base = joiner.getClass().getSuperclass();
    for (Object piece : base == null ? new String[0] : piecesOf(joiner, base)) {
      if (piece == text) {
        return true;
      }
    }
    return false;
  }

  private String[] piecesOf(Object joiner, Class<?> base) {
    VmField texts = base.getName().equals(JOINER) ? vm.classOf(base).field("constants") : null;
    return texts != null && Raw.UNSAFE.getReference(joiner, texts.offset) instanceof String[] pieces
        ? pieces
        : new String[0];
  }

  /** How much may be published of a value that C2 has read from a field of an object or class. */
  Level of(
      VmField field, Object holder, Level ofHolder, Read read, Recipes recipes, List<Parsed> code) {
    Class<?> type = field.holder.mirror();
    if (field.isStatic()) {
      return ofStatic(field, ofHolder, read, code);
    }
    if (ofHolder == Level.DEEP && type != Class.class) {
      // No hook sees a store into an object. A handle is of no use unless it is folded.
      return isMachinery(type) || holdsArguments(type) ? Level.DEEP : Level.PRIVATE;
    }
    if (!Origins.isOfTheJdk(type)) {
      return Level.PRIVATE;
    }
    String clean = CleanValues.of(field.toString());
    if (clean != null) {
      return shownIf(isAmong(clean, read));
    }
    if (!read.isReference()) {
      return shownIf(
          layouts.agreesWith(holder, field, read.bits())
              || (ofHolder == Level.LINKED && isOfItsSite(field, holder, read.bits(), recipes)));
    }
    Object value = objectOf(read);
    if (type == Class.class) {
      return shownIf(value == null || !value.getClass().isArray());
    }
    return ofHolder == Level.LINKED ? Level.LINKED : shownIf(saysWhatIsCalled(type, value));
  }

  private Level ofStatic(VmField field, Level ofHolder, Read read, List<Parsed> code) {
    Class<?> type = field.holder.mirror();
    Object value = objectOf(read);
    if (publicity.isDeclared(type, field.name())) {
      return Level.DEEP;
    }
    if (Origins.isLambdaForm(type) && value != null) {
      // A form may hold its handle, so it is as public as the path that led to it.
      return ofHolder == Level.LINKED || ofHolder == Level.DEEP
          ? ofHolder
          : shownIf(value instanceof Class || isHandle(value));
    }
    return read.isReference()
        ? statics.ofReference(field, value, code)
        : statics.ofNumber(field, read.bits());
  }

  /** A concatenation keeps the length of its texts. */
  private boolean isOfItsSite(VmField field, Object holder, long number, Recipes recipes) {
    if (field.toString().equals(JOINER + ".length")) {
      return recipes.spell(piecesOf(holder, field.holder.mirror()), number);
    }
    return holdsArguments(field.holder.mirror()) && recipes.bind(number);
  }

  private static boolean isAmong(String cleanValues, Read read) {
    Object value = objectOf(read);
    return read.isReference()
        ? value != null && CleanValues.hasObject(cleanValues, value)
        : CleanValues.hasNumber(cleanValues, read.bits());
  }

  private static @Nullable Object objectOf(Read read) {
    return read.value() == null ? null : read.value().object;
  }

  private static Level shownIf(boolean isKnown) {
    return isKnown ? Level.VALUE : Level.PRIVATE;
  }

  /**
   * A handle's references tell which member it reaches and how, and no more than a profile would.
   * Any other object or text that one holds is the service's.
   */
  private static boolean saysWhatIsCalled(Class<?> holder, @Nullable Object value) {
    if (value == null) {
      return isMachinery(holder);
    }
    Class<?> type = value.getClass();
    return (isMachinery(holder) || holdsArguments(holder))
        && (value instanceof Class
            || isHandle(value)
            || (isMachinery(holder) && type.isArray() && isMachinery(type.getComponentType()))
            || (isMachinery(holder) && type == Class[].class));
  }

  static Level ofElement(Level ofArray, Read read) {
    Object value = objectOf(read);
    if (ofArray == Level.DEEP || (ofArray == Level.LINKED && value != null)) {
      return ofArray;
    }
    return shownIf(
        ofArray == Level.VALUE && value != null && (value instanceof Class || isHandle(value)));
  }

  /**
   * Tells whether an object may be a constant. Its class then shows, and an array's length, a
   * string's text and a box's number.
   */
  static boolean mayBeConstant(Object object, Level level, Recipes recipes) {
    if (level == Level.DEEP || level == Level.PRIVATE) {
      return level == Level.DEEP;
    }
    if (object instanceof String text) {
      return level == Level.LINKED && recipes.spell(text);
    }
    return object.getClass().isArray()
        ? level == Level.SHAPE || Array.getLength(object) <= MOST_ELEMENTS
        : !isBox(object);
  }

  /** Tells whether an object is a handle on a member, or a part of one. */
  static boolean isHandle(Object object) {
    return object instanceof MethodHandle
        || object instanceof VarHandle
        || object instanceof CallSite
        || isMachinery(object.getClass());
  }

  /** Tells whether C2 has seen through a handle that a constant is or holds. */
  static boolean leadsToHandle(Constant constant) {
    List<Constant> found = new ArrayList<>(List.of(constant));
    Set<Constant> seen = new HashSet<>(found);
    for (int i = 0; i < found.size(); i++) {
      Constant next = found.get(i);
      for (Read read : next.object instanceof Class ? List.<Read>of() : next.reads) {
        if (Statics.isAccessor(next.object)) {
          // A call through a variable method handle costs less than its caller's own compile.
          return i == 0 || !(next.object instanceof MethodHandle);
        }
        if (read.value() != null && seen.add(read.value())) {
          found.add(read.value());
        }
      }
    }
    return false;
  }

  static boolean isBox(Object object) {
    return object instanceof Boolean
        || object instanceof Character
        || (object instanceof Number && object.getClass().getPackageName().equals("java.lang"));
  }

  /** Tells whether a class keeps the arguments that were bound to a method handle. */
  static boolean holdsArguments(Class<?> type) {
    return type.getName().startsWith("java.lang.invoke.BoundMethodHandle$Species_");
  }

  /**
   * The fields of these classes describe members of the build: types, offsets, counts and modes.
   */
  private static boolean isMachinery(Class<?> type) {
    return switch (type.getClassLoader() == null ? type.getPackageName() : "") {
      case "java.lang.invoke" -> !holdsArguments(type) && !type.isHidden();
      case "java.lang.reflect", "jdk.internal.reflect" -> true;
      case "java.util.concurrent.atomic" -> type.getName().contains("FieldUpdater");
      default -> false;
    };
  }
}
