package fleetwarm.node.serve;

import fleetwarm.node.replica.Need;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;

/** The names of some chosen entries, then of a build's in a stretch of the log, page by page. */
final class Names implements Iterator<Hash> {
  private static final int RECORDS_PER_PAGE = 256;

  private final Shelf shelf;
  private final BuildId build;
  private final Set<Long> gaps;
  private final long end;
  private Iterator<Hash> names;
  private Iterator<Long> records = Collections.emptyIterator();
  private long listedTo;

  Names(List<Hash> chosen, Shelf shelf, BuildId build, Need need, long end) {
    this.shelf = shelf;
    this.build = build;
    this.end = Math.min(end, shelf.build(build.fingerprint()).lastSequence());
    names = chosen.iterator();
    gaps = need.gaps();
    listedTo = need.after();
  }

  @Override
  public boolean hasNext() {
    while (!names.hasNext() && (records.hasNext() || listedTo < end)) {
      if (records.hasNext()) {
        names = shelf.namesAt(records.next()).iterator();
      } else {
        List<Long> page = shelf.sequences(build, listedTo, end, RECORDS_PER_PAGE);
        listedTo = page.size() < RECORDS_PER_PAGE ? end : page.get(page.size() - 1);
        records = page.stream().filter(record -> !gaps.contains(record)).iterator();
      }
    }
    return names.hasNext();
  }

  @Override
  public Hash next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return names.next();
  }
}
