"""Databases in /tmp, each with a write transaction open at the checkpoint."""

import os
import sqlite3
import sys
from contextlib import closing
from subprocess import check_output

JOURNAL_MODES = ["delete", "wal"]
# Another interpreter has none of this one's records of open databases.
WRITER_SOURCE = """
import sqlite3, sys
for path in sys.argv[1:]:
    try:
        sqlite3.connect(path, timeout=0).execute("BEGIN IMMEDIATE")
        print("allowed")
    except sqlite3.OperationalError as error:
        print(error)
"""


def connect_database(mode):
    return sqlite3.connect(f"/tmp/{mode}.db", timeout=0, isolation_level=None)


def create_database(mode):
    connection = connect_database(mode)
    connection.executescript(
        f"""
        PRAGMA journal_mode = {mode};
        PRAGMA mmap_size = 1000000;
        CREATE TABLE items (name);
        INSERT INTO items VALUES ('committed');
        BEGIN;
        INSERT INTO items VALUES ('pending');
        """
    )
    # The next database's inode number is then too high for a restore to keep it.
    for _ in range(1000):
        os.close(os.open("/tmp", os.O_TMPFILE | os.O_RDWR))
    return connection


connections = {mode: create_database(mode) for mode in JOURNAL_MODES}


def insert_item(connection, name):
    try:
        connection.execute("INSERT INTO items VALUES (?)", [name])
    except sqlite3.OperationalError as error:
        return str(error)
    return "allowed"


def draw_random_value(_context):
    return connections["wal"].execute("SELECT hex(randomblob(16))").fetchone()


def write_from_child(_context):
    paths = [f"/tmp/{mode}.db" for mode in JOURNAL_MODES]
    return check_output([sys.executable, "-Sc", WRITER_SOURCE, *paths], text=True).splitlines()


def write_from_two_connections(_context):
    results = []
    for mode, connection in connections.items():
        with closing(connect_database(mode)) as new_connection:
            conflict = insert_item(new_connection, "conflicting")
            connection.commit()
            insert_item(new_connection, "new")
        insert_item(connection, "last")
        rows = connect_database(mode).execute("SELECT name FROM items ORDER BY rowid")
        results.append([conflict, *(name for (name,) in rows)])
    return results
