package fleetwarm.hotspot.secrets;

import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * A value that the build's class files fix: a literal, or what the JDK makes of such values.
 *
 * @param literal a {@link Type}, a text, or the name of a byte order. Anything else has no name.
 * @param call the class and name of the JDK's method that gives the value, or empty
 * @param mayBeNull whether a setting may put null in the value's place
 */
record Formula(Object literal, String call, List<Formula> operands, boolean mayBeNull) {
  /** Stands for a number, and for all else that is fixed and names no member. */
  static final Formula NAMELESS = of(true);

  static Formula of(Object literal) {
    return new Formula(literal, "", List.of(), false);
  }

  static Formula of(String call, List<Formula> operands) {
    return new Formula(NAMELESS.literal, call, operands, false);
  }

  Formula orNull() {
    return new Formula(literal, call, operands, true);
  }

  /** Adds the internal names of all its classes, and all its texts. */
  void addLiterals(Set<String> classes, Set<String> names) {
    if (literal instanceof Type type) {
      classes.add(type.getInternalName());
    } else if (literal instanceof String text) {
      names.add(text);
    }
    for (Formula operand : operands) {
      operand.addLiterals(classes, names);
    }
  }
}
