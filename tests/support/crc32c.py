"""The checksum with which Catena maps names to threads and to markers."""


def build_crc32c_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


CRC32C_TABLE = build_crc32c_table()


def update_crc32c(state, data):
    for byte in data:
        state = CRC32C_TABLE[(state ^ byte) & 0xFF] ^ (state >> 8)
    return state


def compute_crc32c(data):
    return update_crc32c(0xFFFFFFFF, data) ^ 0xFFFFFFFF
