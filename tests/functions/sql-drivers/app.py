"""One payment as each driver's manual writes it, with default pools from initialization.

A payment locks the account, inserts an item, fails to insert it again in a savepoint, and stores a
balance that it has computed itself. `finish` then returns one more statement for that transaction.
"""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import asyncpg
import django
import psycopg
import psycopg2.pool
import psycopg_pool
import sqlalchemy
from django import db
from django.conf import settings
from django.db import models, transaction
from sqlalchemy import orm

LOCK_SQL = "SELECT balance FROM accounts FOR UPDATE"
INSERT_SQL = "INSERT INTO items VALUES (%s)"
UPDATE_SQL = "UPDATE accounts SET balance = %s"
CONCURRENCY = 4

Finish = Callable[[], str]

database = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
settings.configure(
    USE_TZ=False,
    TIME_ZONE="Asia/Tbilisi",
    DATABASES={"default": database, "pooled": {**database, "OPTIONS": {"pool": True}}},
)
django.setup()


class DjangoAccount(models.Model):
    balance = models.IntegerField()

    class Meta:
        app_label, db_table = "payments", "accounts"


class DjangoItem(models.Model):
    name = models.TextField(primary_key=True)

    class Meta:
        app_label, db_table = "payments", "items"


class Base(orm.DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    balance: orm.Mapped[int]


class Item(Base):
    __tablename__ = "items"
    name: orm.Mapped[str] = orm.mapped_column(primary_key=True)


psycopg2_pool = psycopg2.pool.ThreadedConnectionPool(1, CONCURRENCY, "")
psycopg3_pool = psycopg_pool.ConnectionPool(open=True)
psycopg3_pool.wait()
engine = sqlalchemy.create_engine(os.environ["DATABASE_URL"])
engine.connect().close()
loop = asyncio.new_event_loop()
asyncpg_pool = loop.run_until_complete(asyncpg.create_pool(loop=loop))
for alias in db.connections:
    DjangoAccount.objects.using(alias).count()
db.connections["pooled"].close()
db.connections["pooled"].pool.wait()


def pay_with_psycopg2(name: str, finish: Finish) -> None:
    connection = psycopg2_pool.getconn()
    with connection, connection.cursor() as cursor:
        cursor.execute(LOCK_SQL)
        (balance,) = cursor.fetchone()
        cursor.execute(f"{INSERT_SQL}; SAVEPOINT duplicate", [name])
        with suppress(psycopg2.IntegrityError):
            cursor.execute(INSERT_SQL, [name])
        cursor.execute(f"ROLLBACK TO duplicate; {UPDATE_SQL}", [balance + 1])
        cursor.execute(finish())
    psycopg2_pool.putconn(connection)


def pay_with_psycopg(name: str, finish: Finish) -> None:
    with psycopg3_pool.connection() as connection:
        (balance,) = connection.execute(LOCK_SQL).fetchone()
        connection.execute(INSERT_SQL, [name])
        with suppress(psycopg.IntegrityError), connection.transaction():
            connection.execute(INSERT_SQL, [name])
        with connection.pipeline():
            connection.execute(UPDATE_SQL, [balance + 1])
            connection.execute(finish())


def pay_with_sqlalchemy(name: str, finish: Finish) -> None:
    # The outer session has only read, so its block yields to the inner one.
    with orm.Session(engine) as reader, orm.Session(engine) as session, session.begin():
        account_id = reader.scalar(sqlalchemy.select(Account.id))
        account = session.get(Account, account_id, with_for_update=True)
        session.add(Item(name=name))
        with suppress(sqlalchemy.exc.IntegrityError), session.begin_nested():
            session.execute(sqlalchemy.insert(Item).values(name=name))
        account.balance += 1
        session.execute(sqlalchemy.text(finish()))


def pay_with_django(name: str, finish: Finish, alias: str = "default") -> None:
    accounts, items = DjangoAccount.objects.using(alias), DjangoItem.objects.using(alias)
    for account_id in accounts.values_list("id", flat=True).iterator():
        with db.connections[alias].cursor() as cursor:
            cursor.execute("SELECT current_setting('timezone'), %s", [account_id])
            assert cursor.fetchone() == (settings.TIME_ZONE, 1)
    with transaction.atomic(alias), db.connections[alias].cursor() as cursor:
        account = accounts.select_for_update().get()
        items.get_or_create(name=name)
        with suppress(db.IntegrityError), transaction.atomic(alias):
            items.create(name=name)
        account.balance += 1
        account.save()
        cursor.execute(finish())
    if alias == "pooled":
        db.connections[alias].close()


async def pay_with_asyncpg(name: str, finish: Finish) -> None:
    async with asyncpg_pool.acquire() as connection, connection.transaction():
        # The driver looks these types up on their first use.
        row = await connection.fetchrow("SELECT 'paid'::payment_state, $1::integer[]", [1, 2])
        assert tuple(row) == ("paid", [1, 2])
        balance = await connection.fetchval(LOCK_SQL)
        await connection.execute(INSERT_SQL % "$1", name)
        with suppress(asyncpg.UniqueViolationError):
            async with connection.transaction():
                await connection.execute(INSERT_SQL % "$1", name)
        await connection.execute(UPDATE_SQL % "$1", balance + 1)
        await connection.execute(finish())


DRIVERS: dict[str, Callable[[str, Finish], None]] = {
    "psycopg2": pay_with_psycopg2,
    "psycopg": pay_with_psycopg,
    "sqlalchemy": pay_with_sqlalchemy,
    "django": pay_with_django,
    "django-pool": lambda name, finish: pay_with_django(name, finish, "pooled"),
    "asyncpg": lambda name, finish: loop.run_until_complete(pay_with_asyncpg(name, finish)),
}


def get_query() -> str:
    return "SELECT 1"


def pay_concurrently(driver: str, names: list[str]) -> None:
    if driver == "asyncpg":
        tasks = [loop.create_task(pay_with_asyncpg(name, get_query)) for name in names]
        loop.run_until_complete(asyncio.gather(*tasks))
        return
    with ThreadPoolExecutor(CONCURRENCY) as executor:
        list(executor.map(lambda name: DRIVERS[driver](name, get_query), names))


def handler(event: dict[str, Any], context: Any) -> None:
    name, pay = event["name"], DRIVERS[event["driver"]]
    if event["action"] == "nest":
        pay(f"{name}-committed", get_query)
        with suppress(Exception):
            pay(name, lambda: pay_with_psycopg2(f"{name}-nested", get_query) or get_query())
        return
    pay(f"{name}-0", get_query)
    pay_concurrently(event["driver"], [f"{name}-{1 + index}" for index in range(CONCURRENCY)])
    pay(f"{name}-5", lambda: f"INSERT INTO deposits VALUES ('{name}-6')")
