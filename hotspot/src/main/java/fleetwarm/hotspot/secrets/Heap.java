package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;

import fleetwarm.hotspot.secrets.Thing.Given;
import fleetwarm.hotspot.secrets.Thing.Holder;
import fleetwarm.hotspot.secrets.Thing.Instance;
import fleetwarm.hotspot.secrets.Thing.Made;
import fleetwarm.hotspot.secrets.Thing.Sequence;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one analysis. It knows no order of events: a cell holds all that is ever stored in
 * it, and a thing that ever escapes counts as escaped from the start. It notes which step read
 * what, and lines those up again whose cells have grown.
 */
final class Heap {
  private static final int MOST_THINGS = 64;
  private static final Value SHARED = Value.privateBy("state that other code can write");
  private static final Value CROWDED = Value.privateBy("too many objects in one place");

  private final ArrayDeque<Step> stale = new ArrayDeque<>();
  private final ArrayDeque<Made> escaping = new ArrayDeque<>();

  /** The step that is being taken. */
  @Nullable Step reader;

  @Nullable Step nextStale() {
    Step step = stale.poll();
    if (step != null) {
      step.isStale = false;
    }
    return step;
  }

  Value read(Cell cell) {
    if (reader != null) {
      cell.addReader(reader);
    }
    return cell.value;
  }

  void add(Cell cell, Value value) {
    Value grown = cell.value.or(value);
    if (grown.things.length > MOST_THINGS) {
      escape(value);
      grown = cell.value.given(CROWDED);
    }
    if (grown != cell.value) {
      cell.value = grown;
      for (Step step : cell.takeReaders()) {
        if (!step.isStale) {
          step.isStale = true;
          stale.add(step);
        }
      }
    }
  }

  /** Code that is not analysed may now reach these things, and all that they hold. */
  void escape(Value value) {
    expose(value);
    for (Made thing = escaping.poll(); thing != null; thing = escaping.poll()) {
      if (thing instanceof Sequence sequence) {
        expose(sequence.elements.value);
      } else if (thing instanceof Holder holder) {
        expose(holder.held.value);
      } else {
        for (Cell field : ((Instance) thing).fields.values()) {
          expose(field.value);
        }
      }
    }
  }

  private void expose(Value value) {
    for (Thing thing : value.things) {
      if (thing instanceof Made made && !made.exposure.value.isPrivate()) {
        add(made.exposure, SHARED);
        escaping.add(made);
      }
    }
  }

  /** Stores into a cell of a thing. */
  void store(Made owner, Cell cell, Value value) {
    add(cell, value);
    if (owner.exposure.value.isPrivate()) {
      escape(value);
    }
  }

  Value lengthOf(Value array) {
    Value length = Value.PUBLIC.given(array);
    for (Thing thing : array.things) {
      if (thing instanceof Sequence sequence) {
        length = length.given(read(sequence.length));
      }
    }
    return length;
  }

  Value elementsOf(Value array) {
    Value elements = Value.PUBLIC.given(array);
    for (Thing thing : array.things) {
      if (thing instanceof Sequence sequence) {
        elements = elements.or(read(sequence.elements)).given(read(sequence.exposure));
      } else if (thing instanceof Given given && given.kind == Kind.FIRM_TABLE) {
        elements = elements.or(Given.value(Kind.FIRM));
      } else if (thing instanceof Given given && given.kind == Kind.BARE_TABLE) {
        elements = elements.or(Given.value(Kind.BARE));
      } else {
        elements = elements.given(SHARED);
      }
    }
    return elements;
  }

  void storeElement(Value array, Value element) {
    boolean mayBeShared = array.isPrivate();
    for (Thing thing : array.things) {
      if (thing instanceof Sequence sequence) {
        store(sequence, sequence.elements, element.given(array));
      } else {
        mayBeShared = true;
      }
    }
    if (mayBeShared) {
      escape(element);
    }
  }

  Value fieldOf(Value object, Declared field) {
    Value result = Value.PUBLIC.given(object);
    for (Thing thing : object.things) {
      if (thing instanceof Instance instance) {
        result = result.or(read(field.cellIn(instance))).given(read(instance.construction));
        result = field.member.is(ACC_FINAL) ? result : result.given(read(instance.exposure));
      } else if (thing instanceof Given given && isPublicIn(given.kind, field)) {
        result = result.or(Given.value(Kind.ofFirm(field.member.descriptor())));
      } else {
        escapeIfUnmodelled(thing);
        result = result.given(SHARED);
      }
    }
    return result;
  }

  private static boolean isPublicIn(Kind kind, Declared field) {
    boolean isKnown = kind == Kind.FIRM ? field.holder != Class.class : field.holder == Enum.class;
    return isKnown && field.member.is(ACC_FINAL);
  }

  void storeField(Value object, Declared field, Value value) {
    boolean mayBeShared = object.isPrivate();
    for (Thing thing : object.things) {
      if (thing instanceof Instance instance) {
        store(instance, field.cellIn(instance), value.given(object));
      } else {
        escapeIfUnmodelled(thing);
        mayBeShared = true;
      }
    }
    if (mayBeShared) {
      escape(value);
    }
  }

  /** A builder has no cells for its fields, so code that uses them can change it unseen. */
  private void escapeIfUnmodelled(Thing thing) {
    if (thing instanceof Made) {
      escape(Value.of(thing));
    }
  }

  /** Code that is not analysed may write even the final fields of these things. */
  void spoil(Value object, Value cause) {
    escape(object);
    for (Thing thing : object.things) {
      if (thing instanceof Instance instance) {
        add(instance.construction, cause);
      }
    }
  }
}
