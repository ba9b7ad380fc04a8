"""ECDSA P-256 signatures with a key from the configuration."""

import os
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature

DEMONSTRATION_KEY_PATH = Path(__file__).with_name("demonstration-key.pem")
ALGORITHM = ec.ECDSA(hashes.SHA256())


class Signer:
    def __init__(self, private_key: ec.EllipticCurvePrivateKey) -> None:
        self._private_key = private_key
        self.public_key = private_key.public_key().public_bytes(
            serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        )

    @classmethod
    def load(cls) -> Self:
        """Load the key in `SIGNING_KEY_PEM`, or else the demonstration key."""
        pem = os.environb.get(b"SIGNING_KEY_PEM") or DEMONSTRATION_KEY_PATH.read_bytes()
        try:
            key = serialization.load_pem_private_key(pem, password=None)
        except (TypeError, ValueError):
            key = None
        if not isinstance(key, ec.EllipticCurvePrivateKey) or key.curve.name != "secp256r1":
            raise ValueError("SIGNING_KEY_PEM must hold an unencrypted P-256 key in PEM format")
        return cls(key)

    def sign_message(self, message: bytes) -> bytes:
        """Return `r` followed by `s`."""
        r, s = decode_dss_signature(self._private_key.sign(message, ALGORITHM))
        return r.to_bytes(32) + s.to_bytes(32)

    def check_signature(self, message: bytes) -> None:
        """Sign `message` and verify the result."""
        signature = self._private_key.sign(message, ALGORITHM)
        self._private_key.public_key().verify(signature, message, ALGORITHM)
