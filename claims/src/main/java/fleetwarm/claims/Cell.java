package fleetwarm.claims;

import org.jspecify.annotations.Nullable;

/** One distinct claim of a book, with its watches and the parts that wait for it. */
final class Cell<W> implements Watch {
  final Book<W> book;
  final int index;
  Claim<W> claim;

  /** A fact that the claim watches has changed, and the claim has not been checked since. */
  boolean stale;

  /** Whether its last check named a fact. */
  boolean watches;

  /** The first of the parts that wait for this claim, chained by {@link Part#nextWaiter}. */
  @Nullable Part waiters;

  private Fact.@Nullable Link links;

  Cell(Book<W> book, int index, Claim<W> claim) {
    this.book = book;
    this.index = index;
    this.claim = claim;
  }

  Verdict check(W world) {
    watches = false;
    try {
      return claim.check(world, this);
    } catch (RuntimeException e) {
      claim = new MalformedClaim<>(e);
      return Verdict.BROKEN;
    }
  }

  @Override
  public void on(Fact fact) {
    watches = true;
    Fact.Link link = links;
    while (link != null && link.fact != fact) {
      link = link.nextOfCell;
    }
    if (link == null) {
      link = new Fact.Link(fact, this, links);
      links = link;
    }
    link.arm();
  }

  void markStale() {
    if (!stale) {
      book.addStale(this);
      stale = true;
    }
  }
}
