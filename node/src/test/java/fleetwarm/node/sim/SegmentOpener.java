package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static fleetwarm.node.sim.SimCanary.BUILD;

import fleetwarm.node.serve.Stretch;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads an answer's segments from the service's files. */
final class SegmentOpener {
  private final Outgoing opener;

  /** Simulated answers are not sealed, so one real exchange brings the pack key. */
  SegmentOpener(Sealer sealer) {
    opener = new Outgoing(sealer, 0, new Request.Follow(BUILD, "", Cursor.START, 0));
    Answer head = new Answer.Segments(new byte[0], 1, 1, List.of(new byte[Sealer.NONCE_BYTES]));
    opener.openAnswer(new Incoming(sealer, opener.body()).answer(head));
  }

  /** The stretch is null unless there are segments. */
  List<Segment> open(Answer.Segments head, Stretch stretch) {
    ByteBuffer body = read(stretch);
    List<Segment> segments = new ArrayList<>();
    for (byte[] nonce : head.nonces()) {
      byte[] frame = new byte[body.getInt(body.position())];
      body.get(frame);
      segments.add(opener.openSegment(nonce, frame));
    }
    return segments;
  }

  private static ByteBuffer read(Stretch stretch) {
    ByteBuffer body = ByteBuffer.allocate(stretch == null ? 0 : (int) stretch.length());
    try {
      for (Stretch.Piece piece : stretch == null ? List.<Stretch.Piece>of() : stretch.pieces()) {
        body.limit(body.position() + (int) piece.length());
        check(
            piece.file().read(body, piece.offset()) == piece.length(),
            () -> "a stretch runs past its file");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.flip();
  }
}
