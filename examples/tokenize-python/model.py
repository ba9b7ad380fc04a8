"""Gradient-boosted trees over an embedding of hashed features.

The embedding is pseudorandom and the trees are trained on synthetic data, so the scores mean
nothing. The memory is real: it cannot be compressed, and a score reads all over it.
"""

import hashlib
import os
from typing import Self

import numpy as np
import xgboost

from payment import Payment

WEIGHTS_PER_MIB = 1024 * 1024 // 8
FEATURE_COUNT = 16
SEED = 1


class FraudModel:
    def __init__(self, size_mib: int, read_count: int) -> None:
        weight_count = size_mib * WEIGHTS_PER_MIB
        if read_count > weight_count:
            raise ValueError(f"MODEL_READ_COUNT must be at most {weight_count}")
        self._weights = np.random.PCG64(SEED).random_raw(weight_count).view(np.int64)
        self._segment_length = weight_count // read_count
        self._segment_starts = np.arange(read_count) * self._segment_length
        self._feature_indexes = np.arange(read_count) % FEATURE_COUNT
        self._feature_scale = 2.0**-63 * (3 * FEATURE_COUNT / read_count) ** 0.5
        self._trees = train_trees()

    @classmethod
    def compute_from_environment(cls) -> Self:
        """Compute a model of `MODEL_MIB` MiB that reads `MODEL_READ_COUNT` weights for a score."""
        return cls(read_setting("MODEL_MIB", 2048), read_setting("MODEL_READ_COUNT", 256))

    def score_payment(self, payment: Payment) -> float:
        """Return a score between 0 and 1, from one weight in each equal segment of the model."""
        digest = hashlib.shake_128(repr(payment).encode()).digest(8 * len(self._segment_starts))
        offsets = np.frombuffer(digest, np.int64) % self._segment_length
        weights = self._weights[self._segment_starts + offsets] * self._feature_scale
        features = np.bincount(self._feature_indexes, weights, FEATURE_COUNT)
        return float(self._trees.inplace_predict(features[np.newaxis], validate_features=False)[0])


def train_trees() -> xgboost.Booster:
    generator = np.random.default_rng(SEED)
    features = generator.standard_normal((4096, FEATURE_COUNT))
    labels = features @ generator.standard_normal(FEATURE_COUNT) > generator.logistic(size=4096)
    parameters = {"objective": "binary:logistic", "max_depth": 4, "nthread": 1, "seed": SEED}
    return xgboost.train(parameters, xgboost.DMatrix(features, labels), num_boost_round=50)


def read_setting(name: str, default: int) -> int:
    text = os.environ.get(name, str(default)).strip()
    if not text.isdecimal() or int(text) == 0:
        raise ValueError(f"{name} is {text!r}, expected a positive integer")
    return int(text)
