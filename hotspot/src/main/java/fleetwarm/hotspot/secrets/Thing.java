package fleetwarm.hotspot.secrets;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stands for objects: all that one step makes, or all of one kind that were made elsewhere. */
abstract sealed class Thing {
  /** Objects of which only their kind is known. */
  static final class Given extends Thing {
    private static final Value[] BY_KIND = new Value[Kind.values().length];

    static {
      for (Kind kind : Kind.values()) {
        BY_KIND[kind.ordinal()] = Value.of(new Given(kind));
      }
    }

    final Kind kind;

    private Given(Kind kind) {
      this.kind = kind;
    }

    /** The kind must not be {@link Kind#PRIVATE}. */
    static Value value(Kind kind) {
      return BY_KIND[kind.ordinal()];
    }
  }

  /** Objects that the initializer makes. */
  abstract static sealed class Made extends Thing {
    /** Private once code that is not analysed may reach them, and so write to them. */
    final Cell exposure = new Cell();
  }

  static final class Instance extends Made {
    final Class<?> type;
    final Map<String, Cell> fields = new HashMap<>();

    /** Private if a constructor was not analysed, so that even final fields may hold anything. */
    final Cell construction = new Cell();

    Instance(Class<?> type) {
      this.type = type;
    }

    Cell field(Class<?> holder, String name, String descriptor) {
      String key = holder.getName() + ";" + name + ";" + descriptor;
      @Nullable Cell cell = fields.get(key);
      if (cell == null) {
        cell = new Cell();
        fields.put(key, cell);
      }
      return cell;
    }
  }

  /** An array, or a string builder. */
  static final class Sequence extends Made {
    final boolean isArray;
    final Cell length = new Cell();
    final Cell elements = new Cell();

    Sequence(boolean isArray) {
      this.isArray = isArray;
    }
  }

  /** A lambda, a handle or an immutable collection, which holds what it was made of. */
  static final class Holder extends Made {
    final Cell held = new Cell();
  }
}
