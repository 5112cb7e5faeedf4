"""BLAKE3 and Ed25519 for requests to the member API, with the standard library only."""

import hashlib
import struct
import zlib

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
DERIVE_KEY_CONTEXT, DERIVE_KEY_MATERIAL = 32, 64


def hash_blake3(data, key=None, flags=0):
    """Supports one chunk, which is at most 1,024 bytes."""
    assert 0 < len(data) <= 1024
    initial = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    lanes = [
        (0, 4, 8, 12),
        (1, 5, 9, 13),
        (2, 6, 10, 14),
        (3, 7, 11, 15),
        (0, 5, 10, 15),
        (1, 6, 11, 12),
        (2, 7, 8, 13),
        (3, 4, 9, 14),
    ]
    chaining_value = list(struct.unpack("<8I", key)) if key else initial
    for offset in range(0, len(data), 64):
        block = data[offset : offset + 64]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        state = (
            chaining_value + initial[:4] + [0, 0, len(block), flags + (offset == 0) + 10 * (offset + 64 >= len(data))]
        )
        for _ in range(7):
            for index, (a, b, c, d) in enumerate(lanes):
                for word, first_shift, second_shift in [(words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)]:
                    state[a] = (state[a] + state[b] + word) % 2**32
                    state[d] = ((state[d] ^ state[a]) * (2**32 + 1) >> first_shift) % 2**32
                    state[c] = (state[c] + state[d]) % 2**32
                    state[b] = ((state[b] ^ state[c]) * (2**32 + 1) >> second_shift) % 2**32
            words = [words[index] for index in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        chaining_value = [state[index] ^ state[index + 8] for index in range(8)]
    return struct.pack("<8I", *chaining_value)


def multiply_base_point(scalar):
    """Returns the encoded Ed25519 point."""
    prime = 2**255 - 19

    def add_points(left, right):
        (x1, y1), (x2, y2) = left, right
        product = -121665 * pow(121666, -1, prime) * x1 * x2 * y1 * y2 % prime
        return (x1 * y2 + x2 * y1) * pow(1 + product, -1, prime) % prime, (y1 * y2 + x1 * x2) * pow(
            1 - product, -1, prime
        ) % prime

    result = (0, 1)
    point = (0x216936D3CD6E53FEC0A4E231FDD6DC5C692CC7609525A7B2C9562D608F25D51A, 4 * pow(5, -1, prime) % prime)
    for bit_index in range(256):
        result = add_points(result, point) if scalar >> bit_index & 1 else result
        point = add_points(point, point)
    return (result[1] | (result[0] & 1) << 255).to_bytes(32, "little")


def derive_scalar(seed):
    """Returns the Ed25519 scalar of a wallet's `seed`."""
    context_key = hash_blake3(b"cowbridge signing key v1", flags=DERIVE_KEY_CONTEXT)
    digest = hashlib.sha512(hash_blake3(seed, context_key, DERIVE_KEY_MATERIAL)).digest()
    return int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254


def sign_file(kind, domain, network, scalar, value):
    """Returns the file of a `Signed<T>` whose encoded value is `value`."""

    def hash_to_scalar(data):
        return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER

    digest = hash_blake3(bytes([len(domain)]) + domain + network + value)
    nonce = hash_to_scalar(scalar.to_bytes(32, "little") + digest)
    commitment = multiply_base_point(nonce)
    response = (nonce + hash_to_scalar(commitment + multiply_base_point(scalar) + digest) * scalar) % GROUP_ORDER
    payload = value + commitment + response.to_bytes(32, "little")
    length = struct.pack("<I", len(payload))
    return b"cowbridge " + kind + b" 1\n" + length + struct.pack("<I", zlib.crc32(length + payload)) + payload
