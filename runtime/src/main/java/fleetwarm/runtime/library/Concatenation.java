package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/** The string concatenation of one site. */
final class Concatenation implements Native {
  private static final char ARGUMENT = '\1';
  private static final char CONSTANT = '\2';

  /** The first letter of each argument's descriptor. */
  private final char[] types;

  /** The text before each argument, and after the last. */
  private final String[] texts;

  private final Callback valueOf;
  private final int capacity;

  private Concatenation(Site site, Machine machine) {
    types = argumentTypes(site.descriptor);
    texts = new String[types.length + 1];
    valueOf =
        new Callback(
            machine, "java/lang/String", "valueOf", "(Ljava/lang/Object;)Ljava/lang/String;");
    String recipe =
        site.argumentCount() > 0 ? site.text(0) : String.valueOf(ARGUMENT).repeat(types.length);
    capacity = recipe.length() + 12 * types.length;
    StringBuilder text = new StringBuilder();
    int argument = 0;
    int constant = 1;
    for (int i = 0; i < recipe.length(); i++) {
      char next = recipe.charAt(i);
      switch (next) {
        case ARGUMENT -> {
          texts[argument++] = text.toString();
          text.setLength(0);
        }
        case CONSTANT -> text.append(site.text(constant++));
        default -> text.append(next);
      }
    }
    texts[types.length] = text.toString();
  }

  /** The routine belongs to {@code String}, so that calling it never waits for an initializer. */
  static Routine link(Site site, Machine machine) {
    GuestModule owner = machine.modules.require("java/lang/String");
    return new Routine(owner, ACC_STATIC, site.name, site.descriptor)
        .implementedBy(new Concatenation(site, machine));
  }

  private static char[] argumentTypes(String descriptor) {
    StringBuilder letters = new StringBuilder();
    for (int at = 1; descriptor.charAt(at) != ')'; at = Routine.afterType(descriptor, at)) {
      letters.append(descriptor.charAt(at));
    }
    return letters.toString().toCharArray();
  }

  @Override
  public long call(Frame frame) {
    StringBuilder text = new StringBuilder(capacity).append(texts[0]);
    int slot = 0;
    for (int i = 0; i < types.length; i++) {
      long bits = frame.prims[slot];
      switch (types[i]) {
        case 'L', '[' ->
            text.append(frame.refs[slot] instanceof String part ? part : describe(frame, slot));
        case 'Z' -> text.append(bits != 0);
        case 'C' -> text.append((char) bits);
        case 'F' -> text.append(Arithmetic.asFloat(bits));
        case 'D' -> text.append(Arithmetic.asDouble(bits));
        default -> text.append(bits);
      }
      slot += Kinds.slots(Kinds.of(types[i]));
      text.append(texts[i + 1]);
    }
    // Concatenation always makes a new string, where an empty builder may answer the literal.
    return frame.answer(text.length() == 0 ? String.valueOf(new char[0]) : text.toString());
  }

  /** Leaves the text in the object's place, so that a second attempt calls no guest code twice. */
  private @Nullable String describe(Frame frame, int slot) {
    Object value = frame.refs[slot];
    String text =
        value == null || value instanceof Number
            ? String.valueOf(value)
            : (String) valueOf.apply(frame, value);
    frame.refs[slot] = text;
    frame.repeatable = true;
    return text;
  }
}
