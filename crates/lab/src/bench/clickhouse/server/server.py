"""ClickHouse, embedded by chdb, behind as much of Stratum's command line and HTTP interface as the benchmark needs.

POST /v1/logs and /v1/traces take blocks in ClickHouse's Native format, and answer once they are in the bucket.
POST /sql takes a query and answers in JSONCompact. GET /ready and /api/v1/status are as Stratum's.
"""

import argparse
import json
import os
import queue
import signal
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import chdb

HERE = Path(__file__).parent
CORES = len(os.sched_getaffinity(0))

SETTINGS = {
    # A thread waits for each read from S3. The next three save round trips, which matter more there than bytes.
    "max_threads": 32,
    "optimize_move_to_prewhere": 0,
    "use_skip_indexes_on_data_read": 0,
    "query_plan_optimize_lazy_materialization": 0,
    "enable_filesystem_cache_on_write_operations": 1,
    "parallel_view_processing": 1,
    # Inserter gathers requests already.
    "async_insert": 0,
    "date_time_output_format": "iso",
    "output_format_json_quote_64bit_integers": 0,
}

# ClickHouse advises about one insert a second, of tens of thousands of rows or more.
INSERT_INTERVAL_SECONDS = 1
INSERT_BYTES_MAX = 128 << 20
INSERTS_IN_FLIGHT_MAX = 6
# Enough to keep every core busy while most wait for S3. The rest queue: a query holds up to hundreds of files and
# sockets, and with more at once some failed for want of them.
QUERIES_IN_FLIGHT_MAX = 8 * CORES
# ClickHouse refuses a cache that holds too few segments.
CACHE_BYTES_MIN = 16 << 20
WHOLE_ROWS = "SETTINGS asterisk_include_materialized_columns = 1"

# While history is loaded, a partition is settled when it is one part. Later, when no merge runs.
BACKLOGS = {True: "files - uniqExact(table, partition)", False: "(SELECT count() FROM system.merges)"}
STATUS = """
SELECT 0 AS snapshot, count() AS files, sum(bytes_on_disk) AS bytes,
       sumIf(rows, table IN ('otel_logs', 'otel_traces')) AS records,
       {backlog} AS compaction_backlog
FROM system.parts WHERE active AND database = 'otel'
"""


class Engine:
    """Connections to the one ClickHouse in this process. Python's lock is released while a query runs."""

    def __init__(self, args):
        self.is_new = not args.state_dir.exists()
        config = (HERE / "config.xml").read_text().format(
            **os.environ,
            endpoint=f"{os.environ['AWS_ENDPOINT_URL']}/{args.store.removeprefix('s3://')}/data/",
            memory=args.memory,
            half_of_memory=args.memory // 2,
            cache_dir=args.cache_dir.resolve(),
            cache_size=max(args.cache_size, CACHE_BYTES_MIN),
            force_merge_after=10 if self.is_new else 0,
            disk="cached_bucket" if args.cache_size else "bucket",
        )
        args.state_dir.mkdir(parents=True, exist_ok=True)
        (args.state_dir / "config.xml").write_text(config)
        self.address = f"file:{args.state_dir.resolve()}?config-file={args.state_dir.resolve()}/config.xml"
        self.settings = ", ".join([f"{name} = {value!r}" for name, value in SETTINGS.items()] + args.set)
        self.first = chdb.connect(self.address)
        self.first.query("CREATE DATABASE IF NOT EXISTS otel")
        self.first.query((HERE / "schema.sql").read_text())
        # A connection runs one query at a time. There is one for each query, insert and status call in flight.
        self.idle: queue.LifoQueue = queue.LifoQueue()
        for _ in range(QUERIES_IN_FLIGHT_MAX + 2 * INSERTS_IN_FLIGHT_MAX + 1):
            self.idle.put(self.connect())
        self.readers = ThreadPoolExecutor(QUERIES_IN_FLIGHT_MAX)

    def connect(self):
        connection = chdb.connect(self.address)
        connection.query(f"USE otel; SET {self.settings}")
        return connection

    @contextmanager
    def connection(self):
        connection = self.idle.get()
        try:
            yield connection
        except Exception:
            # What a failed query had written would come before the next one's answer.
            connection.close()
            connection = self.connect()
            raise
        finally:
            self.idle.put(connection)

    def query(self, sql, form="JSONCompact"):
        with self.connection() as connection:
            return connection.query(sql, form).bytes()

    def preload(self) -> None:
        """Reads every column of every table, which leaves them in a cache that is large enough."""
        tables = self.query("SELECT DISTINCT table FROM system.parts WHERE database = 'otel'", "TSV").decode().split()
        list(self.readers.map(lambda table: self.query(f"SELECT sum(ignore(*)) FROM `{table}` {WHOLE_ROWS}"), tables))

    def status(self):
        status = json.loads(self.query(STATUS.format(backlog=BACKLOGS[self.is_new]), "JSONEachRow"))
        return json.dumps({**status, "rows": status["records"], "nodes": []}).encode()

    def close(self):
        while not self.idle.empty():
            self.idle.get().close()
        self.first.close()


class Inserter:
    """Gathers a table's requests into large inserts, as a Collector's batching or a server's async_insert would."""

    def __init__(self, engine, table):
        self.engine, self.table = engine, table
        self.waiting: queue.SimpleQueue[tuple[bytes, Future[None]]] = queue.SimpleQueue()
        self.slots = threading.Semaphore(INSERTS_IN_FLIGHT_MAX)
        self.writers = ThreadPoolExecutor(INSERTS_IN_FLIGHT_MAX)
        threading.Thread(target=self.gather, daemon=True).start()

    def insert(self, block):
        stored: Future[None] = Future()
        self.waiting.put((block, stored))
        stored.result()
        return b""

    def gather(self):
        while True:
            self.slots.acquire()
            batch = [self.waiting.get()]
            size, due = len(batch[0][0]), time.monotonic() + INSERT_INTERVAL_SECONDS
            while size < INSERT_BYTES_MAX:
                try:
                    batch.append(self.waiting.get(timeout=max(due - time.monotonic(), 0)))
                except queue.Empty:
                    break
                size += len(batch[-1][0])
            self.writers.submit(self.write, batch)

    def write(self, batch):
        try:
            with self.engine.connection() as connection:
                with connection.send_insert(f"INSERT INTO {self.table}", "Native") as insert:
                    for block, _ in batch:
                        insert.append(block)
                    insert.finish()
            for _, stored in batch:
                stored.set_result(None)
        except Exception as error:
            for _, stored in batch:
                stored.set_exception(error)
        finally:
            self.slots.release()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Server"

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        try:
            status, reply = 200, self.server.routes[self.path](body)
        except Exception as error:
            # A Collector sends a refused insert again.
            status, reply = 503, repr(error).encode()
        try:
            self.wfile.write(b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n%b" % (status, len(reply), reply))
        except ConnectionError:
            self.close_connection = True

    do_GET = do_POST = answer


class Server(ThreadingHTTPServer):
    request_queue_size = 4096
    routes: dict


def main():
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--store", required=True)
    parser.add_argument("--http", required=True)
    parser.add_argument("--state-dir", type=Path, required=True, help="says which objects hold which parts")
    parser.add_argument("--cache-dir", type=Path, required=True)
    parser.add_argument("--cache-size", type=int, default=0)
    parser.add_argument("--memory", type=int, required=True)
    parser.add_argument("--set", action="append", default=[], help="a setting for every query, like max_threads=16")
    parser.add_argument("--preload", action="store_true", help="read all tables into the cache before serving")
    args, _only_for_stratum = parser.parse_known_args()

    engine = Engine(args)
    if args.preload and args.cache_size:
        engine.preload()
    host, port = args.http.rsplit(":", 1)
    server = Server((host, int(port)), Handler)
    server.routes = {
        "/ready": lambda _: b"",
        "/api/v1/status": lambda _: engine.status(),
        "/sql": lambda sql: engine.readers.submit(engine.query, sql.decode()).result(),
        "/v1/logs": Inserter(engine, "otel_logs").insert,
        "/v1/traces": Inserter(engine, "otel_traces").insert,
    }
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=server.shutdown).start())
    server.serve_forever()
    engine.close()


if __name__ == "__main__":
    main()
