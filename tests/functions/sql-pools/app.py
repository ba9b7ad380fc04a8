"""Fills four default pools during initialization, and uses them in workers without any hook."""

import asyncio
import os
from contextlib import AsyncExitStack, ExitStack
from typing import Any

import asyncpg
import sqlalchemy
from psycopg_pool import ConnectionPool

# Initialization cannot commit, but this statement lets it fill the drivers' statement caches.
SELECT_SQL = "SELECT count(*) FROM items WHERE name = {}"
INSERT_SQL = "INSERT INTO items VALUES ({})"

# Each pool finds the endpoint in another way.
engines = {
    "sqlalchemy-psycopg2": sqlalchemy.create_engine("postgresql+psycopg2://any:any@localhost/any"),
    "sqlalchemy-psycopg": sqlalchemy.create_engine(
        os.environ["DATABASE_URL"].replace("postgresql:", "postgresql+psycopg:")
    ),
}
psycopg_pool = ConnectionPool(open=True)
loop = asyncio.new_event_loop()
asyncpg_pool = loop.run_until_complete(asyncpg.create_pool(loop=loop))


def use_engine(engine: sqlalchemy.Engine, names: list[str], is_writing: bool) -> list[Any]:
    """Holds one connection for each of `names`, and returns the driver's connections."""
    with ExitStack() as stack:
        connections = [stack.enter_context(engine.connect()) for _ in names]
        for connection, name in zip(connections, names):
            if is_writing:
                connection.execute(sqlalchemy.text(INSERT_SQL.format(":name")), {"name": name})
            query = sqlalchemy.text(SELECT_SQL.format(":name"))
            assert connection.scalar(query, {"name": name}) == is_writing
            connection.commit()
        return [connection.connection.driver_connection for connection in connections]


def use_psycopg_pool(names: list[str], is_writing: bool) -> list[Any]:
    with ExitStack() as stack:
        connections = [stack.enter_context(psycopg_pool.connection()) for _ in names]
        for connection, name in zip(connections, names):
            if is_writing:
                connection.execute(INSERT_SQL.format("%s"), [name])
            cursor = connection.execute(SELECT_SQL.format("%s"), [name], prepare=True)
            assert cursor.fetchone()[0] == is_writing
            connection.commit()
        return connections


async def use_asyncpg_pool(names: list[str], is_writing: bool) -> list[Any]:
    async with AsyncExitStack() as stack:
        proxies = [await stack.enter_async_context(asyncpg_pool.acquire()) for _ in names]
        for proxy, name in zip(proxies, names):
            async with proxy.transaction():
                if is_writing:
                    await proxy.execute(INSERT_SQL.format("$1"), name)
                assert await proxy.fetchval(SELECT_SQL.format("$1"), name) == is_writing
        # Each connection has one settings object.
        return [proxy.get_settings() for proxy in proxies]


def use_pools(prefix: str, is_writing: bool, engine_connection_count: int) -> dict[str, list[Any]]:
    def list_names(pool_name: str, count: int) -> list[str]:
        return [f"{prefix}-{pool_name}-{index}" for index in range(count)]

    connections = {
        name: use_engine(engine, list_names(name, engine_connection_count), is_writing)
        for name, engine in engines.items()
    }
    connections["psycopg_pool"] = use_psycopg_pool(list_names("psycopg_pool", 4), is_writing)
    connections["asyncpg"] = loop.run_until_complete(
        use_asyncpg_pool(list_names("asyncpg", 10), is_writing)
    )
    return connections


image_connections = use_pools("initialization", is_writing=False, engine_connection_count=5)


def handler(event: dict[str, Any], context: Any) -> dict[str, int]:
    """Returns for each pool how many of the used connections are not from the image."""
    if event.get("is_probe"):
        return {}
    if event.get("opens_connections"):
        with psycopg_pool.connection() as connection:
            connection.close()
        loop.run_until_complete(asyncpg_pool.expire_connections())
    engine_connection_count = 7 if event.get("opens_connections") else 5
    used_connections = use_pools(event["name"], True, engine_connection_count)
    return {
        name: sum(connection not in image_connections[name] for connection in connections)
        for name, connections in used_connections.items()
    }
