package fleetwarm.hotspot.graal;

import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.code.Assumption;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Template;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.CompilerHooks;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jdk.vm.ci.code.CompiledCode;

/** Turns what Graal would hand to the VM into an image, with a symbol for every address. */
final class Capture {
  /** The labels that JVMCI's serializer gives to pointers. */
  private static final Set<String> POINTERS =
      Set.of(
          "method",
          "target",
          "impl",
          "patch:method",
          "type",
          "receiverType",
          "context",
          "subtype",
          "patch:klass");

  private static final Set<String> TEXTS = Set.of("name", "comment:text");
  private static final Set<String> OTHER_LONGS = Set.of("primitive", "primitive8", "compileState");

  /** Names the pointers in a description. */
  interface Namer {
    /** {@code foreign} is true for the target of a call that is not to a Java method. */
    Name pointer(long address, boolean foreign);

    Name object(Object object);
  }

  private final Machine machine;
  private final Namer namer;
  private final List<Name> symbols = new ArrayList<>();
  private final Map<Name, Integer> indexes = new HashMap<>();
  private final List<Assumption> assumptions = new ArrayList<>();
  private final Set<Long> pointers = new HashSet<>();

  Capture(Machine machine, Namer namer) {
    this.machine = machine;
    this.namer = namer;
  }

  List<Name> symbols() {
    return symbols;
  }

  Image of(CompiledCode compiled, int speculationBytes) {
    CompilerHooks.Parts parts = CompilerHooks.partsOf(compiled);
    Template description =
        describe(ByteBuffer.wrap(parts.labelled()).order(ByteOrder.LITTLE_ENDIAN));
    Template code = cutMarkers(parts.code());
    Template data = cutMarkers(parts.data());
    int[] objects =
        Arrays.stream(parts.objects()).mapToInt(object -> symbol(namer.object(object))).toArray();
    Image image =
        new Image(
            symbols.stream().mapToLong(Name::id).toArray(),
            assumptions,
            objects,
            speculationBytes,
            code,
            data,
            description);
    AddressCheck.require(image, pointers);
    return image;
  }

  /** Drops the labels of a description, and leaves a hole for each pointer. */
  private Template describe(ByteBuffer in) {
    ByteWriter out = new ByteWriter();
    List<Template.Hole> holes = new ArrayList<>();
    int tag = -1;
    while (in.hasRemaining()) {
      int size = in.get();
      String label = new String(take(in, in.get() & 0xFF), StandardCharsets.US_ASCII);
      if (size == Long.BYTES && POINTERS.contains(label)) {
        long address = in.getLong();
        boolean foreign = label.equals("target") && tag != CompilerHooks.tag("SITE_CALL");
        pointers.add(address);
        holes.add(new Template.Hole(out.size(), symbol(namer.pointer(address, foreign)), 0));
        out.raw(new byte[Long.BYTES]);
        noteAssumption(label, tag, holes);
      } else if (size == Long.BYTES
          && (!OTHER_LONGS.contains(label)
              || machine.markerIn(in.getLong(in.position())) != null)) {
        throw new Unnameable("address", "in a frame state, as " + label);
      } else {
        tag = label.equals("tag") ? in.get(in.position()) : tag;
        if (tag == CompilerHooks.tag("CALLSITE_TARGET_VALUE")) {
          throw new Unnameable("constant", "the target of a mutable call site");
        }
        int length = TEXTS.contains(label) ? in.getInt(in.position()) + 1 : 0;
        out.raw(take(in, size + length));
      }
    }
    return new Template(out.toByteArray(), holes);
  }

  private void noteAssumption(String label, int tag, List<Template.Hole> holes) {
    int last = holes.getLast().symbol();
    switch (label) {
      case "receiverType" ->
          assumptions.add(new Assumption(Assumption.Kind.NO_FINALIZER, last, last));
      case "subtype", "impl" ->
          assumptions.add(
              new Assumption(
                  label.equals("impl") ? Assumption.Kind.SOLE_TARGET : Assumption.Kind.SOLE_SUBTYPE,
                  holes.get(holes.size() - 2).symbol(),
                  last));
      default -> {
        if (label.equals("context") && tag == CompilerHooks.tag("LEAF_TYPE")) {
          assumptions.add(new Assumption(Assumption.Kind.NO_SUBTYPE, last, last));
        }
      }
    }
  }

  private Template cutMarkers(byte[] bytes) {
    ByteBuffer words = ByteBuffer.wrap(bytes.clone()).order(ByteOrder.LITTLE_ENDIAN);
    List<Template.Hole> holes = new ArrayList<>();
    for (int at = 0; at + Long.BYTES <= bytes.length; at++) {
      long word = words.getLong(at);
      Name marked = machine.markerIn(word);
      if (marked != null) {
        holes.add(new Template.Hole(at, symbol(marked), Machine.addendOf(word)));
        words.putLong(at, 0);
        at += Long.BYTES - 1;
      } else if (machine.markerIn(-word) != null) {
        throw new Unnameable("address", "one that is subtracted");
      }
    }
    return new Template(words.array(), holes);
  }

  private int symbol(Name name) {
    return indexes.computeIfAbsent(
        name,
        added -> {
          symbols.add(added);
          return symbols.size() - 1;
        });
  }

  private static byte[] take(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
