package fleetwarm.claims;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The candidate ways to cut a recording into parts, side by side so that they can be measured. */
public final class Partitioner {
  private Partitioner() {}

  /** One inlined call: its own claims, and the calls inlined into it. */
  public static final class Call<W> {
    public final List<Claim<W>> own = new ArrayList<>();
    public final List<Call<W>> inlined = new ArrayList<>();
  }

  /** Each largest subtree of up to {@code limit} claims is a part. Parts may overlap. */
  public static <W> List<List<Claim<W>>> bySubtree(Call<W> root, int least, int limit) {
    Set<List<Claim<W>>> parts = new LinkedHashSet<>();
    Set<Claim<W>> rest = gather(root, least, limit, parts);
    if (!rest.isEmpty()) {
      parts.add(new ArrayList<>(rest));
    }
    return new ArrayList<>(parts);
  }

  private static <W> Set<Claim<W>> gather(
      Call<W> call, int least, int limit, Set<List<Claim<W>>> parts) {
    int before = parts.size();
    ArrayDeque<Set<Claim<W>>> children = new ArrayDeque<>();
    Set<Claim<W>> all = new LinkedHashSet<>(call.own);
    for (Call<W> inlined : call.inlined) {
      children.add(gather(inlined, least, limit, parts));
      all.addAll(children.getLast());
    }
    if (all.size() <= limit && parts.size() == before) {
      return all;
    }
    Set<Claim<W>> own = new LinkedHashSet<>(call.own);
    for (Set<Claim<W>> child : children) {
      if (child.size() < least) {
        own.addAll(child);
      } else {
        parts.add(new ArrayList<>(child));
      }
    }
    if (!own.isEmpty()) {
      parts.add(new ArrayList<>(own));
    }
    return Set.of();
  }

  /** Each call that ends with {@code least} claims in no part yet makes them one. */
  public static <W> List<List<Claim<W>>> byCall(Call<W> root, int least, boolean disjoint) {
    List<List<Claim<W>>> parts = new ArrayList<>();
    Set<Claim<W>> rest = cut(root, least, disjoint ? new HashSet<>() : null, parts);
    if (!rest.isEmpty()) {
      parts.add(new ArrayList<>(rest));
    }
    return new ArrayList<>(new LinkedHashSet<>(parts));
  }

  private static <W> Set<Claim<W>> cut(
      Call<W> call, int least, @Nullable Set<Claim<W>> seen, List<List<Claim<W>>> parts) {
    Set<Claim<W>> loose = new LinkedHashSet<>();
    for (Claim<W> claim : call.own) {
      if (seen == null || seen.add(claim)) {
        loose.add(claim);
      }
    }
    for (Call<W> inlined : call.inlined) {
      loose.addAll(cut(inlined, least, seen, parts));
    }
    if (loose.size() < least) {
      return loose;
    }
    parts.add(new ArrayList<>(loose));
    return Set.of();
  }

  /** Cuts the distinct claims, in the order given, before each whose hash says so. */
  public static <W> List<List<Claim<W>>> byContent(List<Claim<W>> recorded, int mean) {
    Set<Claim<W>> seen = new HashSet<>();
    List<List<Claim<W>>> parts = new ArrayList<>();
    for (Claim<W> claim : recorded) {
      if (seen.add(claim)) {
        if (parts.isEmpty() || claim.hashCode() % mean == 0) {
          parts.add(new ArrayList<>());
        }
        parts.get(parts.size() - 1).add(claim);
      }
    }
    return parts;
  }

  /** Sorts by group, and cuts before one group in {@code mean}, chosen by its hash. */
  public static <W> List<List<Claim<W>>> byGroup(List<Claim<W>> recorded, int mean) {
    TreeMap<String, List<Claim<W>>> groups = new TreeMap<>();
    for (Claim<W> claim : new LinkedHashSet<>(recorded)) {
      groups.computeIfAbsent(claim.group(), unused -> new ArrayList<>()).add(claim);
    }
    List<List<Claim<W>>> parts = new ArrayList<>();
    groups.forEach(
        (name, group) -> {
          if (parts.isEmpty() || ((name.hashCode() * 0x9E3779B9) >>> 16) % mean == 0) {
            parts.add(new ArrayList<>());
          }
          group.sort(Comparator.comparingInt(Claim::hashCode));
          parts.get(parts.size() - 1).addAll(group);
        });
    return parts;
  }
}
