package fleetwarm.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Roll.Contact;
import fleetwarm.protocol.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SightingsTest {
  private static final Hash BUILD = Hash.of(new byte[1]);
  private static final Request.Follow POLL =
      new Request.Follow(BUILD, "", Cursor.START, 0, Census.WARM);
  private static final Request.Follow GOODBYE =
      new Request.Follow(BUILD, "", Cursor.lookingBack(0, 0), 0, Census.ENDING);

  private final Sightings sightings = new Sightings(0);
  private final Caller caller = new Caller();

  /** A failed write closes the socket before its cause is told. */
  @Test
  void roll_resetIsKnownAfterTheClose_hasTheInstanceGone() {
    sightings.note(POLL, caller, 0);
    caller.isClosed = true;
    sightings.forgetThoseGone(1);
    caller.wasReset = true;

    assertThat(contacts(sightings, 1 + Roll.RETURN_MS)).containsExactly(Contact.GONE);
  }

  @Test
  void roll_closeWithoutAReset_hasTheInstanceLost() {
    sightings.note(POLL, caller, 0);
    caller.isClosed = true;
    sightings.forgetThoseGone(1);

    assertThat(contacts(sightings, 1 + Roll.RETURN_MS)).containsExactly(Contact.LOST);
  }

  @Test
  void roll_aCrowdHasEndedSince_keepsOnlyTheLostInstance() {
    for (int id = 0; id < 40_000; id++) {
      Caller proxied = new Caller();
      proxied.id = id;
      proxied.isClosed = true;
      sightings.note(POLL, proxied, 0);
      proxied.number++;
      if (id > 0) {
        sightings.note(GOODBYE, proxied, 0);
      } else {
        sightings.forgetThoseGone(0);
        sightings.forgetThoseGone(Roll.RETURN_MS);
      }
    }
    sightings.forgetThoseGone(Roll.RETURN_MS);
    sightings.forgetThoseGone(2 * Roll.RETURN_MS);

    Roll roll = sightings.roll(new Member(1, 1, 0), BUILD, /* isRevoked= */ true, 9_000);
    Set<Long> unended = new HashSet<>();
    roll.instances().forEach(each -> unended.add(each.id()));
    roll.instances().stream()
        .filter(each -> each.contact() == Contact.GONE)
        .forEach(each -> unended.remove(each.id()));
    assertThat(unended).containsExactly(0L);
  }

  private static List<Contact> contacts(Sightings of, long nowMs) {
    return of.roll(new Member(1, 1, 0), BUILD, /* isRevoked= */ true, nowMs).instances().stream()
        .map(Roll.Instance::contact)
        .toList();
  }

  private static final class Caller implements Reply {
    long id;
    long number;
    boolean isClosed;
    boolean wasReset;

    @Override
    public boolean isAbandoned() {
      return isClosed;
    }

    @Override
    public boolean wasReset() {
      return wasReset;
    }

    @Override
    public String host() {
      return "10.0.0.7";
    }

    @Override
    public long caller() {
      return id;
    }

    @Override
    public long number() {
      return number;
    }

    @Override
    public int key() {
      return 0;
    }

    @Override
    public Scope scope() {
      return Scope.ALL;
    }

    @Override
    public boolean isReader() {
      return false;
    }

    @Override
    public void countIn(AtomicInteger open) {}

    @Override
    public <T> void listIn(Map<Object, T> open, T value) {}

    @Override
    public void heartbeat() {}

    @Override
    public void answer(Answer answer) {}

    @Override
    public void send(Answer.Segments head, Stretch stretch) {}
  }
}
