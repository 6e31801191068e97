package fleetwarm.runtime.model;

import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Optimized code whose symbols are bound to this process. Guest thread only. */
public final class LinkedCode {
  public final Routine routine;
  public final Code code;

  /** What each of the code's symbols means here. */
  public final @Nullable Object[] links;

  /** The statics that the code reads or writes, and those whose objects it has linked. */
  public final List<Field> statics = new ArrayList<>(0);

  // Copies from the code, which save each call some cache misses.
  public final long[] words;
  public final long[] constants;
  public final int registers;
  public final int firstConstant;
  public final int preloaded;
  public final int depth;

  /** Cleared when the code is discarded. Running frames look at it after every call. */
  public boolean valid = true;

  /** How often the code has been entered. It may wrap around. */
  public int entries;

  /** Whatever the tiering policy keeps about this code. */
  public @Nullable Object tieringState;

  /**
   * Links code whose claims all hold. This has no effect that a guest can see.
   *
   * @throws LinkException if a symbol means nothing here, which no well-formed entry causes
   */
  public LinkedCode(Routine routine, Code code) {
    this.routine = routine;
    this.code = code;
    this.words = code.words();
    this.constants = code.constants();
    this.registers = code.registers();
    this.firstConstant = code.firstConstant();
    this.preloaded = code.preloaded();
    this.depth = code.depth();
    Symbol[] symbols = code.symbols();
    this.links = new Object[symbols.length];
    for (int i = 0; i < symbols.length; i++) {
      try {
        links[i] = link(routine.module.modules, symbols[i]);
      } catch (RuntimeException e) {
        // A malformed name or descriptor can make any lookup fail in its own way.
        throw new LinkException("cannot link " + symbols[i]);
      }
    }
  }

  private @Nullable Object link(Modules modules, Symbol symbol) {
    if (symbol.kind() == Symbol.Kind.NULL) {
      return null;
    }
    GuestModule module = Objects.requireNonNull(modules.peek(symbol.module()));
    Object link = Objects.requireNonNull(member(module, symbol));
    if (!(link instanceof Field field)) {
      return link;
    }
    statics.add(field);
    return symbol.kind() == Symbol.Kind.STATIC_VALUE ? field.ref() : field;
  }

  private static @Nullable Object member(GuestModule module, Symbol symbol) {
    return switch (symbol.kind()) {
      case NULL, MODULE -> module;
      case FIELD, STATIC_VALUE -> module.declaredField(symbol.name());
      case ROUTINE -> module.dispatch.resolve(symbol.name(), symbol.descriptor());
      case LITERAL -> poolEntry(module, symbol) instanceof Literal literal ? literal : null;
      case SITE -> poolEntry(module, symbol) instanceof Routine site ? site : null;
    };
  }

  private static @Nullable Object poolEntry(GuestModule module, Symbol symbol) {
    boolean exists = !module.isArray() && symbol.index() < module.pool().size();
    return exists ? module.pool().peek(symbol.index()) : null;
  }
}
