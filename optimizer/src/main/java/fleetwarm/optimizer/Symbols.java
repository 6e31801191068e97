package fleetwarm.optimizer;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Routine;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the things that code names their symbols, numbered in the order of first use. */
final class Symbols {
  private final List<Symbol> used = new ArrayList<>();
  private final IdentityHashMap<Object, Symbol> byPoolIndex = new IdentityHashMap<>();
  private final IdentityHashMap<@Nullable Object, Integer> indexes = new IdentityHashMap<>();
  private final IdentityHashMap<@Nullable Object, Integer> valueIndexes = new IdentityHashMap<>();

  /** Names something that has no name of its own by its place in a constant pool. */
  void nameByIndex(Object entry, Symbol.Kind kind, GuestModule module, int index) {
    byPoolIndex.put(entry, new Symbol(kind, module.name, "", "", index));
  }

  /** Returns the index for a module, field, routine or literal. */
  int indexOf(@Nullable Object subject) {
    return index(indexes, subject, Symbol.Kind.FIELD);
  }

  /** Returns the index for a constant object: null, a module, or the value of a static. */
  int indexOfObject(@Nullable Object subject) {
    return subject instanceof Field
        ? index(valueIndexes, subject, Symbol.Kind.STATIC_VALUE)
        : indexOf(subject);
  }

  Symbol[] toArray() {
    return used.toArray(new Symbol[0]);
  }

  private int index(
      IdentityHashMap<@Nullable Object, Integer> known,
      @Nullable Object subject,
      Symbol.Kind fieldKind) {
    Integer index = known.get(subject);
    if (index == null) {
      index = Bailout.unlessBelow(Op.OPERAND_LIMIT, used.size());
      used.add(symbol(subject, fieldKind));
      known.put(subject, index);
    }
    return index;
  }

  private Symbol symbol(@Nullable Object subject, Symbol.Kind fieldKind) {
    Symbol named = byPoolIndex.get(subject);
    if (named != null) {
      return named;
    } else if (subject instanceof GuestModule module) {
      return new Symbol(Symbol.Kind.MODULE, module.name, "", "", 0);
    } else if (subject instanceof Field field) {
      return new Symbol(fieldKind, field.module.name, field.name(), "", 0);
    } else if (subject instanceof Routine routine) {
      return new Symbol(
          Symbol.Kind.ROUTINE, routine.module.name, routine.name, routine.descriptor, 0);
    }
    return new Symbol(Symbol.Kind.NULL, "", "", "", 0);
  }
}
