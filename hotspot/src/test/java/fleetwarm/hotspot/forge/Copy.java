package fleetwarm.hotspot.forge;

import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.claims.NameClaim;
import fleetwarm.hotspot.claims.Present;
import fleetwarm.hotspot.code.Assumption;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Template;
import fleetwarm.hotspot.code.Template.Hole;
import fleetwarm.hotspot.names.ClassName;
import fleetwarm.hotspot.names.MethodName;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.Stub;
import fleetwarm.hotspot.names.VmAddress;
import fleetwarm.hotspot.names.World;
import fleetwarm.protocol.Received;
import fleetwarm.sharing.Grade;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** An entry, taken apart so that one safeguard can be left out of it. */
final class Copy {
  private final List<Claim<World>> claims = new ArrayList<>();
  private final Map<Long, Name> names = new HashMap<>();
  private final int grade;
  private final Image image;
  private final List<Assumption> assumptions;
  private final int[] objects;
  private Template code;
  private Template description;

  Copy(Received entry) {
    JvmClaims kinds = new JvmClaims();
    for (int part : entry.parts()) {
      for (int index : entry.catalog().part(part)) {
        claims.add(kinds.read(entry.catalog().claim(index)));
        if (claims.getLast() instanceof NameClaim about) {
          names.put(about.subject().id(), about.subject());
        }
      }
    }
    ByteReader payload = entry.code();
    grade = Grade.read(payload);
    image = Image.decode(payload);
    assumptions = new ArrayList<>(image.assumptions());
    objects = image.objects().clone();
    code = image.code();
    description = image.description();
  }

  byte[] payload() {
    Image altered =
        new Image(
            image.symbols(),
            assumptions,
            objects,
            image.speculationBytes(),
            code,
            image.data(),
            description);
    return new ByteWriter().u8(grade).raw(altered.encode()).toByteArray();
  }

  List<List<byte[]>> parts() {
    return List.of(claims.stream().distinct().map(Claim::encoded).toList());
  }

  /** Drops a kind of claim (by its class), of assumption (by its constant) or of relocation. */
  void drop(String kind) {
    switch (kind) {
      case "class" -> description = unfilled(description, name -> name instanceof ClassName);
      case "method" -> description = unfilled(description, this::isCallee);
      case "foreign" -> description = unfilled(description, name -> name instanceof VmAddress);
      case "stub" -> description = unfilled(description, name -> name instanceof Stub);
      case "marker" -> code = unfilled(code, name -> true);
      case "object" -> Arrays.setAll(objects, i -> image.objects()[0]);
      default -> {
        if (kind.matches("[A-Z_]+")) {
          dropAssumptions(Assumption.Kind.valueOf(kind));
        } else {
          dropClaims(kind);
        }
      }
    }
  }

  /** What a claim names must still be found, or the code could not be linked at all. */
  private void dropClaims(String kind) {
    List<Claim<World>> dropped =
        claims.stream().filter(claim -> claim.getClass().getSimpleName().equals(kind)).toList();
    claims.removeAll(dropped);
    for (Claim<World> claim : dropped) {
      if (claim instanceof NameClaim about && !(claim instanceof Present)) {
        claims.add(new Present(about.subject()));
      }
    }
  }

  /**
   * In a description they follow the method's own pointer: two bytes of count, then for each a tag
   * and its pointers.
   */
  private void dropAssumptions(Assumption.Kind kind) {
    int hole = 1;
    int countAt = description.holes().get(hole).offset() - 3;
    for (Assumption assumption : image.assumptions()) {
      int pointers = assumption.kind().name().startsWith("SOLE") ? 2 : 1;
      if (assumption.kind() == kind) {
        cut(description.holes().get(hole).offset() - 1, 1 + pointers * Long.BYTES);
        description.bytes()[countAt]--;
        assumptions.remove(assumption);
      } else {
        hole += pointers;
      }
    }
  }

  private void cut(int start, int length) {
    byte[] bytes = description.bytes();
    int end = start + length;
    description =
        new Template(
            new ByteWriter().raw(bytes, 0, start).raw(bytes, end, bytes.length - end).toByteArray(),
            description.holes().stream()
                .filter(hole -> hole.offset() < start || hole.offset() >= end)
                .map(
                    hole ->
                        hole.offset() < start
                            ? hole
                            : new Hole(hole.offset() - length, hole.symbol(), hole.addend()))
                .toList());
  }

  private boolean isCallee(Name name) {
    return name instanceof MethodName && name.id() != image.symbols()[0];
  }

  private Template unfilled(Template template, Predicate<Name> left) {
    return new Template(
        template.bytes(),
        template.holes().stream()
            .filter(hole -> !left.test(names.get(image.symbols()[hole.symbol()])))
            .toList());
  }
}
