package fleetwarm.hotspot.code;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.List;

/** A bet on the class hierarchy, by the symbols of its context and subject. HotSpot watches it. */
public record Assumption(Kind kind, int context, int subject) {
  /** JVMCI's kinds, but for the target of a mutable call site, which shared code never assumes. */
  public enum Kind {
    NO_FINALIZER,
    SOLE_SUBTYPE,
    NO_SUBTYPE,
    SOLE_TARGET
  }

  void write(ByteWriter out) {
    out.u8(kind.ordinal()).unsigned(context).unsigned(subject);
  }

  static Assumption read(ByteReader in, int symbols) {
    return new Assumption(
        Kind.values()[in.below(Kind.values().length)], in.below(symbols), in.below(symbols));
  }

  /** In words, given those for each symbol. */
  public String describe(List<String> symbols) {
    String context = symbols.get(this.context);
    String subject = symbols.get(this.subject);
    return switch (kind) {
      case NO_FINALIZER -> "no subclass of " + context + " has a finalizer";
      case SOLE_SUBTYPE -> subject + " is the only kind of " + context;
      case NO_SUBTYPE -> context + " has no subclass";
      case SOLE_TARGET -> "every " + context + " runs " + subject;
    };
  }
}
