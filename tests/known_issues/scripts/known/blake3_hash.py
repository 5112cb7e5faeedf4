"""BLAKE3 with the standard library only."""

import struct


def hash_blake3(data):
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
    chaining_value = initial
    for offset in range(0, len(data), 64):
        block = data[offset : offset + 64]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        state = chaining_value + initial[:4] + [0, 0, len(block), (offset == 0) + 10 * (offset + 64 >= len(data))]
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
