package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import fleetwarm.hotspot.secrets.ParsedClass.Member;
import fleetwarm.hotspot.secrets.Publicity.Level;
import fleetwarm.hotspot.secrets.Thing.Given;
import fleetwarm.hotspot.secrets.Thing.Holder;
import fleetwarm.hotspot.secrets.Thing.Instance;
import fleetwarm.hotspot.secrets.Thing.Sequence;
import java.util.HashSet;
import java.util.Set;

/** Reduces one static's value to its kind, when the analysis has come to rest. */
final class Summary {
  private static final int MOST_DEPTH = 32;

  private final Provenance provenance;

  /** The objects that are firm unless one of the others is not. */
  private final Set<Thing> assumedFirm = new HashSet<>();

  private int depth;

  Summary(Provenance provenance) {
    this.provenance = provenance;
  }

  Kind of(Value value, String descriptor) {
    if (value.isPrivate()) {
      return Kind.PRIVATE;
    }
    if (descriptor.length() == 1) {
      return Kind.FIRM;
    }
    // What is only ever null stands in for what the VM or native code will set, as System.out does.
    Kind kind = Kind.PRIVATE;
    for (int i = 0; i < value.things.length; i++) {
      assumedFirm.clear();
      kind = i == 0 ? kindOf(value.things[i]) : kind.or(kindOf(value.things[i]));
    }
    return kind == Kind.FIRM ? Kind.ofFirm(descriptor) : kind;
  }

  private Kind kindOf(Thing thing) {
    if (thing instanceof Given given) {
      return given.kind;
    }
    if (thing instanceof Sequence sequence) {
      if (!sequence.isArray) {
        return Kind.BARE;
      }
      if (sequence.length.value.isPrivate()) {
        return Kind.PRIVATE;
      }
      boolean isTable = !sequence.exposure.value.isPrivate() && holdsFirm(thing);
      return isTable ? Kind.FIRM_TABLE : Kind.ARRAY;
    }
    return holdsFirm(thing) ? Kind.FIRM : Kind.BARE;
  }

  private boolean holdsFirm(Thing thing) {
    if (!assumedFirm.add(thing)) {
      return true;
    }
    boolean isFirm = false;
    if (depth++ < MOST_DEPTH) {
      if (thing instanceof Sequence array) {
        isFirm = isFirm(array.elements.value, true);
      } else if (thing instanceof Holder holder) {
        isFirm = isFirm(holder.held.value, false);
      } else {
        isFirm = hasFirmFields((Instance) thing);
      }
    }
    depth--;
    if (!isFirm) {
      assumedFirm.remove(thing);
    }
    return isFirm;
  }

  private boolean hasFirmFields(Instance instance) {
    if (instance.construction.value.isPrivate()) {
      return false;
    }
    for (Class<?> type = instance.type;
        type != Object.class && type != null;
        type = type.getSuperclass()) {
      for (Member field : provenance.loaded(type).fields()) {
        if (field.is(ACC_STATIC)) {
          continue;
        }
        // The VM heeds the annotation only in the JDK's loaders. An enum's hash is the caller's
        // job.
        boolean isStable = type != Enum.class && field.isStable();
        if (field.is(ACC_FINAL)
            ? !isFirm(instance.field(type, field.name(), field.descriptor()).value, isStable)
            : isStable) {
          return false;
        }
      }
    }
    return true;
  }

  /** C2 folds the length of any array that it knows, and the elements of a stable one. */
  private boolean isFirm(Value value, boolean isStable) {
    for (int i = 0; i < value.things.length && !value.isPrivate(); i++) {
      Kind kind = kindOf(value.things[i]);
      boolean isArray = kind == Kind.ARRAY || kind == Kind.BARE_TABLE;
      if (kind.level != Level.DEEP && (isStable || !isArray)) {
        return false;
      }
    }
    return !value.isPrivate();
  }
}
