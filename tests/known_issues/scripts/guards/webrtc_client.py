"""A minimal stand-in for the app's WebRTC connection (docs/app.md#interfaces). DTLS comes from the system's libssl."""

import ctypes
import ctypes.util
import hmac
import os
import select
import socket
import struct
import subprocess
import threading
import time
import zlib

from helpers import run_command

LIBSSL = ctypes.CDLL(ctypes.util.find_library("ssl"))
Pointer = ctypes.c_void_p
for name in ["DTLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_new", "BIO_s_mem"]:
    getattr(LIBSSL, name).restype = Pointer
CONNECT_TIMEOUT_S = 6  # CONNECT_TIMEOUT_MS in app/src/connection.ts
CRC32C_TABLE = list(range(256))
for _ in range(8):
    CRC32C_TABLE = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in CRC32C_TABLE]


def compute_crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC32C_TABLE[value & 0xFF ^ byte] ^ value >> 8
    return value ^ 0xFFFFFFFF


def pad_bytes(data):
    return data + bytes(-len(data) % 4)


def encode_binding_request(username_fragment):
    encode_attribute = lambda kind, value: pad_bytes(struct.pack(">HH", kind, len(value)) + value)
    body = (
        encode_attribute(6, f"cowbridge:{username_fragment}".encode())
        + encode_attribute(0x802A, os.urandom(8))
        + encode_attribute(0x25, b"")
        + encode_attribute(0x24, struct.pack(">I", 1_845_501_695))
    )
    suffix = struct.pack(">I", 0x2112A442) + os.urandom(12)
    encode_header = lambda extra_length: struct.pack(">HH", 1, len(body) + extra_length) + suffix
    body += encode_attribute(8, hmac.digest(b"cowbridge" * 3, encode_header(24) + body, "sha1"))
    return (
        encode_header(8)
        + body
        + encode_attribute(0x8028, struct.pack(">I", zlib.crc32(encode_header(8) + body) ^ 0x5354554E))
    )


def encode_chunk(kind, flags, value):
    return pad_bytes(struct.pack(">BBH", kind, flags, 4 + len(value)) + value)


class Connection:
    """Connects with STUN, DTLS and SCTP. `round_trip_s` delays each of the handshake's flights, as a radio does."""

    def __init__(self, port, host="127.0.0.1", round_trip_s=0.0):
        self.socket, self.round_trip_s = socket.socket(type=socket.SOCK_DGRAM), round_trip_s
        self.socket.bind((host, 0))
        self.socket.connect(("127.0.0.1", port))
        self.deadline, self.binding_request = (
            time.monotonic() + CONNECT_TIMEOUT_S,
            encode_binding_request(os.urandom(4).hex()),
        )
        self.verification_tag, self.next_tsn, self.sequence_numbers = 0, 1, {}
        self.exchange_datagrams(lambda: self.socket.send(self.binding_request), lambda: self.receive_datagram(0.01))
        self.connect_dtls()
        extensions = struct.pack(">HH", 0xC000, 4) + struct.pack(">HH", 0x8008, 6) + b"\x82\xc0"
        init = encode_chunk(1, 0, struct.pack(">IIHHI", 1, 1 << 20, 65_535, 65_535, self.next_tsn) + extensions)
        answer = self.exchange_datagrams(lambda: self.send_chunks(init), lambda: self.find_chunk(2))
        self.verification_tag, self.peer_tsn = struct.unpack(">I8xI", answer[:16])
        parameters = answer[16:]
        while parameters[:2] != b"\0\7":
            parameters = parameters[-(-int.from_bytes(parameters[2:4]) // 4) * 4 :]
        cookie_echo = encode_chunk(10, 0, parameters[4 : int.from_bytes(parameters[2:4])])
        self.exchange_datagrams(lambda: self.send_chunks(cookie_echo), lambda: self.find_chunk(11))

    def exchange_datagrams(self, send_request, poll_answer):
        """Repeats the request, and a connectivity check, every 0.5 s until `poll_answer` returns a value."""
        while time.monotonic() < self.deadline:
            time.sleep(self.round_trip_s)
            send_request()
            retry_time = time.monotonic() + 0.5
            while time.monotonic() < retry_time:
                if (answer := poll_answer()) is not None:
                    return answer
            self.socket.send(self.binding_request)
        raise TimeoutError(f"no connection within {CONNECT_TIMEOUT_S} s")

    def receive_datagram(self, timeout_s):
        return self.socket.recv(4096) if select.select([self.socket], [], [], timeout_s)[0] else None

    def connect_dtls(self):
        if not os.path.exists("client.pem"):
            subprocess.run(
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=app "
                "-keyout client.key -out client.pem".split(),
                capture_output=True,
                check=True,
            )
        context = Pointer(LIBSSL.SSL_CTX_new(Pointer(LIBSSL.DTLS_client_method())))
        LIBSSL.SSL_CTX_use_certificate_file(context, b"client.pem", 1)
        LIBSSL.SSL_CTX_use_PrivateKey_file(context, b"client.key", 1)
        LIBSSL.SSL_CTX_set_tlsext_use_srtp(context, b"SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80")
        self.ssl = Pointer(LIBSSL.SSL_new(context))
        self.input, self.output = (Pointer(LIBSSL.BIO_new(Pointer(LIBSSL.BIO_s_mem()))) for _ in range(2))
        LIBSSL.SSL_set_bio(self.ssl, self.input, self.output)
        LIBSSL.SSL_set_options(self.ssl, ctypes.c_uint64(0x1000))  # SSL_OP_NO_QUERY_MTU
        LIBSSL.SSL_ctrl(self.ssl, 17, ctypes.c_long(1_400), None)  # SSL_CTRL_SET_MTU
        LIBSSL.SSL_connect(self.ssl)
        flight = self.take_output()

        def poll_next_flight():
            self.push_input(0.01)
            return b"" if LIBSSL.SSL_connect(self.ssl) == 1 else self.take_output() or None

        while flight:
            flight = self.exchange_datagrams(lambda: self.socket.send(flight), poll_next_flight)

    def take_output(self):
        buffer = ctypes.create_string_buffer(4096)
        length = LIBSSL.BIO_read(self.output, buffer, 4096)
        return buffer.raw[: max(0, length)]

    def push_input(self, timeout_s):
        if (datagram := self.receive_datagram(timeout_s)) and datagram[0] >= 20:
            LIBSSL.BIO_write(self.input, datagram, len(datagram))

    def send_chunks(self, *chunks):
        header, body = struct.pack(">HHI", 5000, 5000, self.verification_tag), b"".join(chunks)
        packet = header + struct.pack("<I", compute_crc32c(header + bytes(4) + body)) + body
        LIBSSL.SSL_write(self.ssl, packet, len(packet))
        self.socket.send(self.take_output())

    def receive_chunks(self, timeout_s=0.01):
        """Returns the kind and the value of each chunk in the next packet."""
        self.push_input(timeout_s)
        buffer, chunks = ctypes.create_string_buffer(4096), []
        while (length := LIBSSL.SSL_read(self.ssl, buffer, 4096)) > 0:
            body = buffer.raw[12:length]
            while body:
                length = int.from_bytes(body[2:4])
                chunks.append((body[0], body[4:length]))
                body = body[-(-length // 4) * 4 :]
        return chunks

    def find_chunk(self, kind):
        return next((value for other, value in self.receive_chunks() if other == kind), None)

    def encode_data(self, stream, protocol, payload, flags=3):
        sequence_number = self.sequence_numbers.get(stream, 0)
        self.sequence_numbers[stream], self.next_tsn = (sequence_number + 1) % 65_536, self.next_tsn + 1
        return encode_chunk(
            0, flags, struct.pack(">IHHI", self.next_tsn - 1, stream, sequence_number, protocol) + payload
        )

    def encode_channel_open(self, stream):
        return self.encode_data(stream, 50, struct.pack(">BBHIHH", 3, 0, 0, 0, 7, 0) + b"contact")

    def relay_contact(self, stream):
        """Carries one short contact between the TCP connection `stream` and a data channel. It retransmits nothing."""
        self.send_chunks(self.encode_channel_open(0))
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            if select.select([stream], [], [], 0)[0]:
                if not (payload := stream.recv(1_000)):
                    return
                self.send_chunks(self.encode_data(0, 53, payload))
            for value in [value for kind, value in self.receive_chunks(0.002) if kind == 0]:
                tsn, protocol = struct.unpack(">I4xI", value[:12])
                if tsn == self.peer_tsn:
                    self.peer_tsn = (tsn + 1) % 2**32
                    stream.sendall(value[12:] if protocol == 53 else b"")
                self.send_chunks(encode_chunk(3, 0, struct.pack(">IIHH", (self.peer_tsn - 1) % 2**32, 1 << 20, 0, 0)))


def pay_through_gateway(phone, port, listen_port, **options):
    """Runs `phone plug-in` over a new WebRTC connection. Returns "paid", or the failure."""
    try:
        connection = Connection(port, **options)
    except OSError as error:
        return str(error)
    with socket.create_server(("127.0.0.1", listen_port)) as listener:

        def relay_connection():
            with listener.accept()[0] as stream:
                connection.relay_contact(stream)

        threading.Thread(target=relay_connection, daemon=True).start()
        result = run_command(f"phone -d {phone} plug-in 127.0.0.1:{listen_port} --kwh 1", check=False)
    return "paid" if result.returncode == 0 else result.stderr.strip()
