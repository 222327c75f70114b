"""Asks over Arrow Flight SQL with the ADBC driver, and prints JSON.

Usage: flight.py URL tables
       flight.py URL frame SQL SUMMARY, where SUMMARY is an expression over the pandas `frame`
       flight.py URL stream SQL PAUSE, which waits PAUSE seconds after the first batch
OPTIONS in the environment is a JSON object of the driver's options.
"""

import json
import os
import sys
import time
import warnings

from adbc_driver_flightsql import dbapi

# The driver wants transactions, and says so.
warnings.filterwarnings("ignore", "Cannot disable autocommit")


def tables(connection):
    [catalog] = connection.adbc_get_objects().read_all().to_pylist()
    [schema] = catalog["catalog_db_schemas"]
    names = [catalog["catalog_name"], schema["db_schema_name"]]
    return {
        "vendor": connection.adbc_get_info()["vendor_name"],
        "types": connection.adbc_get_table_types(),
        "time": str(connection.adbc_get_table_schema("logs").field("time").type),
        "tables": {
            ".".join([*names, table["table_name"]]): [column["column_name"] for column in table["table_columns"]]
            for table in schema["db_schema_tables"]
        },
    }


def frame(connection, sql, summary):
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return eval(summary, {"frame": cursor.fetch_df()})


def stream(connection, sql, pause):
    rows = 0
    try:
        with connection.cursor() as cursor:
            cursor.execute(sql)
            for batch in cursor.fetch_record_batch():
                time.sleep(0 if rows else float(pause))
                rows += batch.num_rows
    except Exception as error:
        return {"rows": rows, "error": str(error)}
    return {"rows": rows}


url, action, *arguments = sys.argv[1:]
with dbapi.connect(url, db_kwargs=json.loads(os.environ.get("OPTIONS", "{}"))) as connection:
    answer = {"tables": tables, "frame": frame, "stream": stream}[action](connection, *arguments)
print(json.dumps(answer, default=lambda number: number.item()))
