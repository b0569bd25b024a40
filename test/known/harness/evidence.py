"""Builds duplicate-vote evidence for a test validator, with ed25519 in plain Python."""

import base64
import hashlib
import os
import struct

from harness.process import CHAIN_ID

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME)
BASE_POINT = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, FIELD_PRIME))


def add_points(first, second):
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2
    return ((x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_PRIME) % FIELD_PRIME,
            (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_PRIME) % FIELD_PRIME)


def derive_key_pair(seed):
    """Return the ed25519 scalar of a 32-byte seed, and its encoded point."""
    scalar, point = int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (2**254 - 8) | 2**254, (0, 1)
    for bit in f"{scalar:b}":
        point = add_points(point, point)
        point = add_points(point, BASE_POINT) if bit == "1" else point
    return scalar, (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def sign_message(key_pair, message):
    (secret, public_key), (nonce, commitment) = key_pair, derive_key_pair(os.urandom(32))
    challenge = int.from_bytes(hashlib.sha512(commitment + public_key + message).digest(), "little")
    return base64.b64encode(commitment + ((nonce + challenge * secret) % GROUP_ORDER).to_bytes(32, "little")).decode()


def encode_field(number, content):
    """Encode a length-delimited protobuf field of under 128 bytes."""
    return bytes([number << 3 | 2, len(content)]) + content


def build_prevote(key_pair, height, block_hash):
    block_id = encode_field(1, block_hash) + encode_field(2, b"\x08\x01" + encode_field(2, block_hash))
    body = b"\x08\x01\x11" + struct.pack("<q", height) + encode_field(4, block_id) + encode_field(5, b"\x08\x01") + encode_field(6, CHAIN_ID.encode())
    return {"type": 1, "height": str(height), "round": 0, "timestamp": "1970-01-01T00:00:01Z",
            "block_id": {"hash": block_hash.hex(), "parts": {"total": 1, "hash": block_hash.hex()}},
            "validator_address": hashlib.sha256(key_pair[1]).hexdigest()[:40], "validator_index": 1,
            "signature": sign_message(key_pair, bytes([len(body)]) + body)}


def build_evidence(key_pair, height, timestamp="2023-01-01T00:00:00Z"):
    return {"type": "tendermint/DuplicateVoteEvidence", "value": {
        "vote_a": build_prevote(key_pair, height, b"\x11" * 32), "vote_b": build_prevote(key_pair, height, b"\x22" * 32),
        "TotalVotingPower": "101", "ValidatorPower": "1", "Timestamp": timestamp}}
