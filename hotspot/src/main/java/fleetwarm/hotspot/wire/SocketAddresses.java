package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.io.IOException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;

/** Makes the C library's {@code struct sockaddr}s, as arrays of their bytes. */
final class SocketAddresses {
  private static final int AF_UNIX = 1;
  private static final int AF_INET = 2;
  private static final int AI_NUMERICHOST = 4;
  private static final int IPV4_AT = 4;
  private static final int IPV6_AT = 8;
  private static final int PORT_AT = 2;
  private static final int PATH_AT = 2;
  private static final int TEXT_BYTES = 128;

  // struct addrinfo
  private static final int TYPE_AT = 8;
  private static final int LENGTH_AT = 16;
  private static final int ADDRESS_AT = 24;
  private static final int NEXT_AT = 40;
  private static final int INFO_BYTES = 48;

  private SocketAddresses() {}

  /** An IPv6 address may stand in brackets, and may have a scope. */
  static byte[] of(String literal, int port) throws IOException {
    boolean bracketed = literal.startsWith("[") && literal.endsWith("]");
    String bare = bracketed ? literal.substring(1, literal.length() - 1) : literal;
    byte[] address = find(bare, AI_NUMERICHOST).getFirst();
    address[PORT_AT] = (byte) (port >> Byte.SIZE);
    address[PORT_AT + 1] = (byte) port;
    return address;
  }

  static byte[] ofFile(String path) {
    byte[] name = path.getBytes(UTF_8);
    byte[] address = new byte[PATH_AT + name.length + 1];
    address[0] = AF_UNIX;
    System.arraycopy(name, 0, address, PATH_AT, name.length);
    return address;
  }

  static int family(byte[] address) {
    return address[0];
  }

  /** IPv4 addresses come first, as they do from the JVM. */
  static List<String> lookUp(String host) throws IOException {
    List<String> literals = new ArrayList<>();
    int ipv4 = 0;
    for (byte[] address : find(host, 0)) {
      literals.add(family(address) == AF_INET ? ipv4++ : literals.size(), literal(address));
    }
    return literals;
  }

  private static List<byte[]> find(String host, int flags) throws IOException {
    byte[] name = host.getBytes(UTF_8);
    int bytes = INFO_BYTES + Long.BYTES + name.length + 1;
    long hints = UNSAFE.allocateMemory(bytes);
    try {
      long result = hints + INFO_BYTES;
      long text = result + Long.BYTES;
      UNSAFE.setMemory(hints, bytes, (byte) 0);
      UNSAFE.putInt(hints, flags);
      UNSAFE.putInt(hints + TYPE_AT, SystemSocket.STREAM);
      Raw.write(text, name, 0, name.length);
      if (Linux.callAsleep(Native.function("getaddrinfo"), text, 0, hints, result) != 0) {
        throw new UnknownHostException(host);
      }
      return takeAll(Raw.word(result));
    } finally {
      UNSAFE.freeMemory(hints);
    }
  }

  private static List<byte[]> takeAll(long first) {
    try {
      List<byte[]> addresses = new ArrayList<>();
      for (long info = first; info != 0; info = Raw.word(info + NEXT_AT)) {
        byte[] address = new byte[Raw.i4(info + LENGTH_AT)];
        Raw.read(Raw.word(info + ADDRESS_AT), address, 0, address.length);
        addresses.add(address);
      }
      return addresses;
    } finally {
      Native.call(Native.function("freeaddrinfo"), first, 0, 0, 0, 0, 0);
    }
  }

  /** Without a scope, which a name service does not give. */
  private static String literal(byte[] address) {
    long text = UNSAFE.allocateMemory(TEXT_BYTES + address.length);
    try {
      Raw.write(text + TEXT_BYTES, address, 0, address.length);
      long number = text + TEXT_BYTES + (family(address) == AF_INET ? IPV4_AT : IPV6_AT);
      Native.call(Native.function("inet_ntop"), family(address), number, text, TEXT_BYTES, 0, 0);
      return Raw.text(text);
    } finally {
      UNSAFE.freeMemory(text);
    }
  }
}
