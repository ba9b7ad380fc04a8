"""LightGBM trees over two feature stores: a dictionary of cards and a data frame of devices.

All data is synthetic, so the scores mean nothing. Each store takes about half of the memory.
"""

import zlib
from dataclasses import dataclass

import lightgbm
import numpy as np
import pandas as pd

from schema import CardPayment

CARDS_PER_MIB = 1400
DEVICES_PER_MIB = 1200
DEVICE_FEATURES = [f"signal_{index}" for index in range(40)]
FEATURE_COUNT = len(DEVICE_FEATURES) + 3
TRAINING_ROW_COUNT = 16_384
SEED = 1


@dataclass
class CardHistory:
    payment_count: int
    mean_amount_minor: float
    currencies: list[str]


class FraudScorer:
    def __init__(self, size_mib: int) -> None:
        if size_mib < 1:
            raise ValueError(f"MODEL_MIB is {size_mib}, expected a positive integer")
        generator = np.random.default_rng(SEED)
        self._trees = train_trees(generator)
        self._cards = {
            f"card:{index}": CardHistory(index % 1000, 500.0 + index % 90_000, ["EUR", "USD"])
            for index in range(size_mib * CARDS_PER_MIB)
        }
        device_ids = [f"device:{index}" for index in range(size_mib * DEVICES_PER_MIB)]
        signals = generator.standard_normal((len(device_ids), len(DEVICE_FEATURES)))
        self._devices = pd.DataFrame(signals, device_ids, DEVICE_FEATURES)

    def score_payment(self, payment: CardPayment) -> float:
        """Return a score between 0 and 1."""
        card_hash = zlib.crc32(payment.pan.encode())
        device_hash = zlib.crc32(payment.merchant_id.encode(), card_hash)
        history = self._cards[f"card:{card_hash % len(self._cards)}"]
        signals = self._devices.loc[f"device:{device_hash % len(self._devices)}"]
        card_features = [
            history.payment_count / 500 - 1,
            np.log(payment.amount_minor / history.mean_amount_minor),
            payment.currency not in history.currencies,
        ]
        features = np.append(signals.to_numpy(), card_features)
        return float(self._trees.predict(features[np.newaxis])[0])


def train_trees(generator: np.random.Generator) -> lightgbm.Booster:
    features = generator.standard_normal((TRAINING_ROW_COUNT, FEATURE_COUNT))
    risks = features @ generator.standard_normal(FEATURE_COUNT)
    dataset = lightgbm.Dataset(features, risks > generator.logistic(3, size=len(risks)))
    parameters = {"objective": "binary", "num_leaves": 64, "seed": SEED, "verbosity": -1}
    return lightgbm.train(parameters, dataset, num_boost_round=200)
