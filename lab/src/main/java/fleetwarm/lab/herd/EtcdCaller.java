package fleetwarm.lab.herd;

import static io.netty.channel.ChannelFutureListener.CLOSE_ON_FAILURE;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.Address;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.net.Caller;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One connection to etcd's gRPC interface, which is its fastest. The two calls needed are short
 * enough to write by hand, and responses are counted and not decoded, as the other servers' are.
 */
final class EtcdCaller {
  /** Larger than any response, so that flow control never holds etcd back. */
  private static final int WINDOW_BYTES = 16 << 20;

  private final Channel channel;

  private EtcdCaller(Channel channel) {
    this.channel = channel;
  }

  static CompletableFuture<EtcdCaller> connect(Address address) {
    Http2Settings settings =
        Http2Settings.defaultSettings().initialWindowSize(WINDOW_BYTES).maxFrameSize(1 << 20);
    return Caller.connect(
            address,
            Http2FrameCodecBuilder.forClient().initialSettings(settings).build(),
            new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()))
        .thenApplyAsync(EtcdCaller::new);
  }

  /** Reads all keys under {@code folder/} from this member alone, without asking the leader. */
  CompletableFuture<Long> readFolder(String folder) {
    ByteWriter range = new ByteWriter();
    field(range, 1, (folder + "/").getBytes(UTF_8));
    field(range, 2, (folder + "0").getBytes(UTF_8));
    range.u8(7 << 3).u8(1); // serializable
    return call("Range", range.toByteArray());
  }

  /** Writes the values in one transaction. */
  CompletableFuture<Long> put(Map<String, byte[]> values) {
    ByteWriter transaction = new ByteWriter();
    values.forEach(
        (key, value) -> {
          byte[] put =
              field(field(new ByteWriter(), 1, key.getBytes(UTF_8)), 2, value).toByteArray();
          field(transaction, 2, field(new ByteWriter(), 2, put).toByteArray());
        });
    return call("Txn", transaction.toByteArray());
  }

  void close() {
    var unused = channel.close();
  }

  private static ByteWriter field(ByteWriter message, int number, byte[] value) {
    return message.u8(number << 3 | 2).bytes(value);
  }

  private CompletableFuture<Long> call(String method, byte[] message) {
    Response response = new Response();
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority("localhost")
            .path("/etcdserverpb.KV/" + method)
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    byte[] prefix = ByteBuffer.allocate(5).putInt(1, message.length).array();
    var unused =
        new Http2StreamChannelBootstrap(channel)
            .handler(response)
            .open()
            .addListener(
                opened -> {
                  if (opened.getNow() instanceof Channel stream) {
                    stream
                        .write(new DefaultHttp2HeadersFrame(headers))
                        .addListener(CLOSE_ON_FAILURE);
                    stream
                        .writeAndFlush(
                            new DefaultHttp2DataFrame(
                                Unpooled.wrappedBuffer(prefix, message), /* endStream= */ true))
                        .addListener(CLOSE_ON_FAILURE);
                  } else {
                    response.done.completeExceptionally(opened.cause());
                  }
                });
    return response.done;
  }

  /** Counts a response's bytes, and completes when its trailers say that it succeeded. */
  private static final class Response extends SimpleChannelInboundHandler<Http2StreamFrame> {
    final CompletableFuture<Long> done = new CompletableFuture<>();
    private long bytes;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      if (frame instanceof Http2DataFrame data) {
        bytes += data.content().readableBytes();
      } else if (frame instanceof Http2HeadersFrame trailers && trailers.isEndStream()) {
        if (trailers.headers().contains("grpc-status", "0")) {
          done.complete(bytes);
        } else {
          done.completeExceptionally(new IOException("etcd says " + trailers.headers()));
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!done.isDone()) {
        done.completeExceptionally(new IOException("etcd closed the stream"));
      }
    }
  }
}
