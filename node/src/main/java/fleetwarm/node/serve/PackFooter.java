package fleetwarm.node.serve;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.Lists;
import fleetwarm.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/** What follows the frames in the file of a stored pack. It ends with its length and checksum. */
record PackFooter(PackLabel label, List<Frame> frames) {
  private static final int END_BYTES = 2 * Integer.BYTES;

  /** One sealed segment. */
  record Frame(int bytes, long chain, int checksum) {
    private static Frame read(ByteReader in) {
      return new Frame(in.below(Limits.FRAME_BYTES + 1), in.unsigned(), (int) in.signed());
    }

    private void write(ByteWriter out) {
      out.unsigned(bytes).unsigned(chain).signed(checksum);
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    label.write(out);
    Lists.write(out, frames, Frame::write);
    byte[] body = out.toByteArray();
    ByteBuffer whole = ByteBuffer.allocate(body.length + END_BYTES);
    return whole.put(body).putInt(body.length).putInt(SegmentFile.checksum(body)).array();
  }

  /** Throws {@link MalformedException} if it is torn or damaged, or in another form. */
  static PackFooter read(FileChannel file, Spool spool) throws IOException {
    long endsAt = file.size() - END_BYTES;
    if (endsAt < 0) {
      throw new MalformedException("it is cut short");
    }
    ByteBuffer end = ByteBuffer.wrap(spool.read(file, endsAt, END_BYTES));
    int length = end.getInt();
    if (length <= 0 || length > Math.min(endsAt, Limits.FRAME_BYTES)) {
      throw new MalformedException("its end is missing");
    }
    byte[] body = spool.read(file, endsAt - length, length);
    if (SegmentFile.checksum(body) != end.getInt()) {
      throw new MalformedException("its end is damaged");
    }
    ByteReader in = new ByteReader(body);
    return new PackFooter(PackLabel.read(in), Lists.read(in, Frame::read));
  }
}
