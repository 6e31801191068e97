"""Reads HTTP for the stand-ins of proxies."""
import re


def message(stream):
    """A head, and its body if that has a Content-Length."""
    head = b""
    while (line := stream.readline()).strip():
        head += line
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return head and head + b"\r\n" + stream.read(int(length[1]) if length else 0)


def answer(stream, pass_on):
    """Returns the last piece of an answer. Interim responses and earlier chunks go to `pass_on` as they come."""
    while (piece := message(stream)).startswith(b"HTTP/1.1 1"):
        pass_on(piece)
    is_last = b"transfer-encoding: chunked" not in piece.partition(b"\r\n\r\n")[0].lower()
    while not is_last:
        pass_on(piece)
        if not (size := stream.readline()):
            return b""
        piece, is_last = size + stream.read(int(size, 16) + 2), int(size, 16) == 0
    return piece
