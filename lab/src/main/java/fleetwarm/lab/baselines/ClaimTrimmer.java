package fleetwarm.lab.baselines;

import fleetwarm.app.tiering.Payload;
import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteReader;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.code.Symbol;
import fleetwarm.runtime.model.Modules;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * With the hindsight of a finished run, strips entries of every claim that the same run can do
 * without. It always keeps the claims that broke, since they must discard the code again, and those
 * on plugins, since code cannot link before its plugin is loaded.
 */
final class ClaimTrimmer {
  /** The symbols by which code touches a module's statics, or makes its objects. */
  private static final Set<Symbol.Kind> USES =
      EnumSet.of(Symbol.Kind.STATIC_VALUE, Symbol.Kind.FIELD, Symbol.Kind.MODULE);

  private record Judged(Claim<Modules> claim, boolean indispensable) {}

  private final Modules modules;
  private final ClaimKinds kinds = new ClaimKinds();
  private final IdentityHashMap<byte[], Judged> judged = new IdentityHashMap<>();

  ClaimTrimmer(Modules modules) {
    this.modules = modules;
  }

  /** The entry still waits for every initializer that it would wait for in the product. */
  Entry keepingAllWaits(Entry entry) {
    return keeping(entry, claim -> claim instanceof Initialized);
  }

  /**
   * The entry waits only for the modules whose statics it links, reads or writes, or whose class it
   * names. The initializer of a module whose constants were all folded may then never run.
   */
  Entry keepingNeededWaits(Entry entry) {
    Set<Claim<Modules>> needed =
        Arrays.stream(Payload.read(new ByteReader(entry.payload())).code().symbols())
            .filter(symbol -> USES.contains(symbol.kind()))
            .map(symbol -> new Initialized(symbol.module()))
            .collect(Collectors.toSet());
    return keeping(entry, needed::contains);
  }

  private Entry keeping(Entry entry, Predicate<Claim<Modules>> wait) {
    List<byte[]> kept =
        entry.parts().stream()
            .flatMap(List::stream)
            .map(bytes -> judged.computeIfAbsent(bytes, this::judge))
            .filter(one -> one.indispensable() || wait.test(one.claim()))
            .map(one -> one.claim().encoded())
            .toList();
    return new Entry(entry.name(), entry.payload(), kept.isEmpty() ? List.of() : List.of(kept));
  }

  private Judged judge(byte[] bytes) {
    Claim<Modules> claim = kinds.read(new ByteReader(bytes));
    return new Judged(
        claim, claim instanceof PluginDigest || claim.check(modules, fact -> {}) == Verdict.BROKEN);
  }
}
