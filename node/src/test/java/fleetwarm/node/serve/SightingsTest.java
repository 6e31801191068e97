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
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SightingsTest {
  private static final Hash BUILD = Hash.of(new byte[1]);
  private static final Request.Follow POLL =
      new Request.Follow(BUILD, "", Cursor.START, 0, Census.WARM);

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

  private static List<Contact> contacts(Sightings of, long nowMs) {
    return of.roll(new Member(1, 1, 0), BUILD, /* isRevoked= */ true, nowMs).instances().stream()
        .map(Roll.Instance::contact)
        .toList();
  }

  private static final class Caller implements Reply {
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
      return 7;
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
