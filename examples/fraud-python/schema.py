"""The request, and the row that is stored for it."""

from typing import Annotated
from uuid import UUID

from pydantic import BaseModel, ConfigDict, Field, StringConstraints
from sqlalchemy import BigInteger
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column


class CardPayment(BaseModel):
    # A validation error would otherwise quote the card number.
    model_config = ConfigDict(strict=True, hide_input_in_errors=True)

    pan: Annotated[str, StringConstraints(pattern="^[0-9]{12,19}$"), Field(repr=False)]
    expiry: Annotated[str, StringConstraints(pattern="^(0[1-9]|1[0-2])/[0-9]{2}$")]
    amount_minor: Annotated[int, Field(ge=1, lt=2**63)]
    currency: Annotated[str, StringConstraints(pattern="^[A-Z]{3}$")]
    merchant_id: Annotated[str, StringConstraints(pattern="^[!-~]{1,64}$")]


class Table(DeclarativeBase):
    pass


class Authorization(Table):
    __tablename__ = "authorizations"

    payment_id: Mapped[UUID] = mapped_column(primary_key=True)
    token: Mapped[str]
    merchant_id: Mapped[str]
    amount_minor: Mapped[int] = mapped_column(BigInteger)
    currency: Mapped[str]
    fraud_score: Mapped[float]
