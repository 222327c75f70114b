"""Statements that mean the same in Stratum and in PostgreSQL: forms of expression over edge values, and whole queries.

A name in braces stands for any of its `VALUES`. Each expression is put once with constants, which the optimiser folds, and once with
columns. Each query is put as it is, and in a way that forces the plan for little memory.
"""

import random
import re
from dataclasses import dataclass

from random_sql import frugally


def typed(type, *texts):
    return [f"CAST('{text}' AS {type})" for text in texts] + [f"CAST(NULL AS {type})"]


def texts(*all):
    return [f"'{text}'" for text in all]


# Clocks were changed in New York on 2024-03-10 and 2024-11-03, and in Berlin on 2024-03-31 and 2024-10-27.
TIMES = ["2024-01-31 23:59:59.75", "2024-02-29 00:00", "2024-03-10 02:30:00", "2024-03-10 07:30:01.5", "2024-11-03 01:30:00", "2024-11-03 05:30:00",
         "2024-10-27 02:30:00", "2024-03-31 02:30:00", "2024-12-30 12:00:00.000125", "1969-12-31 23:59:58.25"]  # fmt: skip
LENGTHS = ["1 day", "24 hours", "25 hours", "1 month", "30 days", "40 days", "-1 day", "1 day -1 hour", "90 minutes", "1.5 seconds", "5", "01:30", "1 day 02:03:04.5", "1 year 2 months", "0"]
VALUES = {
    "instant": typed("TIMESTAMPTZ", *TIMES),
    "clock": typed("TIMESTAMP", *TIMES),
    "date": typed("DATE", "2024-01-31", "2024-02-29", "2024-03-10", "2024-12-30", "1969-12-31"),
    "interval": typed("INTERVAL", *LENGTHS) + [f"INTERVAL '{text}'" for text in LENGTHS],
    "int": typed("INT", 0, 1, 2, 3, -1, -7, 10, 100),
    "bigint": typed("BIGINT", 0, 1, 7, -7, 100, 1234567891, 1500000, 2500000),
    "huge": typed("BIGINT", 9223372036854775807, -9223372036854775808, 4294967296, 64, -1),
    "bool": typed("BOOLEAN", "true", "false"),
    "hour": typed("TIME", "00:00:00", "12:30:01.5", "23:59:59"),
    "float": typed("FLOAT", 0, 0.5, 1.5, 2.5, -2.5, 0.1, 1234567.891, 100),
    "odd": typed("FLOAT", "NaN", "Infinity", "-Infinity", 0, "-0", 1, -1),
    "decimal": typed("NUMERIC(12, 2)", 0, 0.5, 2, 3, 2.5, -2.5, 0.07, 1234.56),
    "text": typed("TEXT", "", "a", "abc", " a b ", "a,b,,c", "Hello World", "é€x", "one\ntwo", "GET /orders/17", "a%b_c", "12"),
    "part": typed("TEXT", "", "a", "b", ",", " ", "o", "abc"),
    "list": ["ARRAY[1, 2, 2, 3]", "ARRAY[2]", "ARRAY[1, NULL, 2]", "CAST(NULL AS BIGINT[])"],
}
VALUES["time"] = VALUES["instant"] + VALUES["clock"]
VALUES["moment"] = VALUES["time"] + VALUES["date"]
# These are written into the statement even where the others are columns.
WORDS = {
    "zone": texts("UTC", "Asia/Tokyo", "America/New_York", "europe/berlin", "Asia/Kolkata", "PST", "CET", "+09:00") + ["INTERVAL '-08:00'"],
    "field": "year quarter month week day hour minute second milliseconds microseconds dow isodow doy isoyear epoch".split(),
    "span": "year month day hour minute second milliseconds microseconds epoch".split(),
    "unit": texts("year", "quarter", "month", "week", "day", "hour", "minute", "second", "milliseconds"),
    "stride": ["INTERVAL '15 minutes'", "INTERVAL '1 day'", "INTERVAL '7 days'", "'1 hour'"],
    "template": texts("YYYY-MM-DD HH24:MI:SS.MS", "yyyy-mm-dd\"T\"hh24:mi", "Dy, DD Mon YY HH12:MI AM", "FMDay FMDDth FMMonth", "DAY month|", "IYYY-IW ID D DDD Q WW", "US TZ OF"),
    "is": ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"],
    "op": ["+", "-", "*", "/"],
    "regex": texts("a", "^.*$", "e.t", r"(POST )?(/\w+)/(\d+)", r"(\w)(\w)?", r"\s+", "[a-c]+", "o|b", "", r"\d+$"),
    "with": texts("", "x", r"<\1>", r"\&\&", "$1", "$id", r"\\"),
    "flags": texts("g", "i", "gi", "n"),
    "literal": ["0.1", "0.2", "0.3", "0.07", "100", "1e6", "2.5", "3"],
    "like": texts("a%", "%o_t%", r"%\%%", "_", "%", r"a\%b\_c", "H%d"),
}

FORMS = """
{time} AT TIME ZONE {zone}; CAST({time} AT TIME ZONE {zone} AS TEXT); CAST({time} AT TIME ZONE {zone} AS DATE); {time} AT TIME ZONE {zone} AT TIME ZONE {zone}
{time} AT TIME ZONE {zone} {is} {moment}; date_trunc({unit}, {time} AT TIME ZONE {zone}); date_trunc('day', {instant}, 'America/New_York'); timezone({zone}, {moment})
{moment} {is} {moment}; {moment} + {interval}; {moment} - {interval}; {interval} + {moment}; {date} + {int}; {date} - {int}; {date} - {date}; {time} + '1 hour'
CAST({time} - {moment} AS TEXT); {time} - {time} {is} {interval}; {time} - {time} > '1 day'; {time} - {time} BETWEEN {interval} AND {interval}; {moment} + ({time} - {time})
CAST({time} - {time} + {interval} AS TEXT); CAST(({time} - {time}) * -1 AS TEXT); CAST(coalesce({time} - {time}, {interval}) AS TEXT); extract(epoch FROM ({time} - {time}) / 5)
{interval} {is} {interval}; {interval} IN ({interval}, {interval}); CASE {interval} WHEN {interval} THEN 1 ELSE 0 END; CAST(nullif({interval}, {interval}) AS TEXT)
greatest({interval}, {interval}, {interval}) {is} {interval}; least({interval}, {time} - {time}) {is} {interval}
CAST({interval} AS TEXT); CAST({interval} + {interval} AS TEXT); CAST(-{interval} AS TEXT); CAST({int} * {interval} AS TEXT); CAST({interval} * 1.5 AS TEXT); CAST({interval} / 2 AS TEXT)
CAST(justify_hours({interval}) AS TEXT); {time} + {bigint} * INTERVAL '1 microsecond'; {time} - CAST({int} || ' days' AS INTERVAL)
extract({field} FROM {time}); extract({field} FROM {date}); extract({span} FROM {interval}); extract({span} FROM {time} - {time}); date_part('second', {time}); extract(hour FROM {time}) / 6
date_trunc({unit}, {moment}); date_bin({stride}, {instant}, TIMESTAMPTZ '2001-01-01'); date_bin({stride}, {clock}, TIMESTAMP '2030-01-01 00:07')
to_char({moment}, {template}); to_char({time} - {time}, 'DD HH24:MI:SS'); to_timestamp({bigint}); to_timestamp({float}); make_date(2024, 2, {int})
to_timestamp(to_char({time}, 'YYYY-MM-DD HH24:MI:SS'), 'YYYY-MM-DD HH24:MI:SS'); to_date(to_char({date}, 'DD Mon YYYY'), 'DD Mon YYYY')
CAST({moment} AS TEXT); 'at ' || {time}; concat('at ', {time}); CAST({moment} AS DATE); CAST({moment} AS TIMESTAMP); CAST({moment} AS TIMESTAMPTZ); CAST(CAST({time} AS TIME) AS TEXT)
CAST({time} + INTERVAL '1 year' AS TIMESTAMP(0)); CAST(CAST({time} AS TEXT) AS TIMESTAMPTZ); {moment} < DATE '9999-12-31'; {time} BETWEEN '0001-01-01' AND '2024-03-10 02:30'; greatest({moment}, {moment})
{int} {op} {int}; {bigint} {op} {float}; {decimal} {op} {decimal}; {decimal} {op} {int}; {decimal} {op} {float}; {bigint} {op} {literal}; {int} % {int}; {decimal} % {decimal}
{literal} + {literal} {is} {literal}; ceil({int} * {literal}); floor({literal} * {literal}); {decimal} {is} {literal}; {odd} {is} {odd}; {odd} IN ({odd}, 1); greatest({odd}, {odd})
{int} ^ 2; -2 ^ {int}; 2 * 3 ^ {int}; {float} ^ 0.5; {int} & {int} | {int}; {int} | {int} & {int}; 1 << 2 + {int} % 2 + 1; 'n' || {int} + 1; 'n' || {int} * 2
{int} IS DISTINCT FROM 1 AND {int} = 2; {int} IS NOT DISTINCT FROM 1 OR {int} = 2; {int} = 1 IS NULL; {text} LIKE 'a%' = true; NOT {int} BETWEEN 0 AND {int}
({int}, {int}) {is} ({int}, {int}); ({int}, {int}) IN ((1, 2), ({int}, {int})); ({int}, {int}) NOT IN ((1, 2)); ({int}, {int}) IS NULL; ({int}, {int}) IS NOT NULL
CAST({float} + 0.25 AS INT); CAST(CAST({decimal} AS FLOAT) AS INT); CAST({decimal} AS INT); CAST({bigint} / 1e6 AS INT); CAST({literal} AS BIGINT); CAST({float} AS NUMERIC(12, 1)); CAST({decimal} AS NUMERIC(12, 0)); CAST({bigint} AS FLOAT)
CAST({float} AS TEXT); CAST({odd} AS TEXT); CAST({decimal} AS TEXT); CAST({text} AS VARCHAR(3)); CAST({bigint} AS VARCHAR(2)); CAST({text} AS INT); CAST({int} AS BOOLEAN); CAST({int} > 1 AS INT)
CASE WHEN {int} > 1 THEN {int} ELSE '0' END < 9; coalesce({int}, '5') + 1; greatest({int}, '5'); nullif({int}, '1'); {int} IN ('1', '10'); {int} < '9'
round({decimal}); round({decimal}, 1); round({bigint}, -2); round(CAST({float} AS NUMERIC), 2); round({bigint} / 1e6); trunc({float}); trunc({decimal}, 1); ceil({decimal}); floor({decimal}); floor({bigint})
abs({int}); sqrt({float}); cbrt({float}); exp({int}); ln({float}); log({float}); log(2, {decimal}); power({int}, {int}); power({decimal}, 2); gcd({int}, {int}); lcm({int}, {int})
length({text}); octet_length({text}); upper({text}); lower({text}); initcap({text}); reverse({text}); ascii({text}); md5({text}); to_hex({bigint}); chr(64 + {int})
left({text}, {int}); right({text}, {int}); substr({text}, {int}); substr({text}, {int}, {int}); substring({text} FROM {int} FOR {int}); substring({text} FROM {regex}); repeat({part}, {int})
lpad({text}, {int}); rpad({text}, {int}, {part}); lpad({text}, {int}, {part}); trim({text}); btrim({text}, {part}); ltrim({text}, {part}); trim(TRAILING {part} FROM {text})
strpos({text}, {part}); position({part} IN {text}); replace({text}, {part}, {part}); translate({text}, {part}, {part}); split_part({text}, {part}, {int}); starts_with({text}, {part})
overlay({text} PLACING {part} FROM {int} FOR 1); concat({text}, {int}, {decimal}); concat_ws({part}, {text}, {text}); {text} || {int}; {text} {is} {text}; {text} LIKE {like}; {text} NOT ILIKE {like}
{text} ~ {regex}; {text} !~* {regex}; regexp_like({text}, {regex}); regexp_match({text}, {regex}); regexp_count({text}, {regex}); regexp_instr({text}, {regex})
regexp_replace({text}, {regex}, {with}); regexp_replace({text}, {regex}, {with}, {flags}); encode(CAST({part} AS BYTEA), 'base64'); encode(CAST({part} AS BYTEA), 'hex'); encode(decode('YQ==', 'base64'), 'hex')
string_to_array({text}, {part}); array_to_string({list}, {part}); array_remove({list}, {int}); array_replace({list}, {int}, 9); array_position({list}, {int}); array_positions({list}, {int})
array_length({list}, 1); cardinality({list}); array_length(string_to_array({text}, ','), 1) / 2; ({list})[abs({int})]; ({list})[2:3]; array_append({list}, {int}); array_cat({list}, {list})
{int} = ANY({list}); {int} <> ALL({list}); {int} > ANY({list}); {int} <> ANY({list}); {int} <= ALL({list}); NOT {int} = ANY(ARRAY[{int}, {int}]); {list} = {list}
array_has({list}, {int}); NOT array_has(ARRAY[{int}, {int}], {int}); array_ndims({list}); date_part({unit}, {time})
"""

COUNTS = "SELECT service, count(*) AS n FROM logs GROUP BY 1"
HOURLY = "(SELECT date_trunc('hour', time) AS h, count(*) AS n FROM logs GROUP BY 1) AS hourly"
LETTERS = "(SELECT body, unnest(string_to_array(body, ' ')) AS word FROM (SELECT body FROM logs GROUP BY 1) AS bodies) AS words"
GAPS = "(SELECT i, CAST(t AS INTERVAL) AS gap FROM (VALUES (1, '1 day'), (2, '25 hours'), (3, '23 hours'), (4, '24 hours'), (5, '1 month'), (6, '40 days'), (7, NULL)) AS v(i, t)) AS gaps"
FLOATS = "(SELECT i, i % 2 AS g, CAST(t AS FLOAT) AS x FROM (VALUES (1, '9'), (2, '1e18'), (3, 'NaN'), (4, '1'), (5, '1'), (6, '1'), (7, NULL), (8, '2'), (9, '3')) AS v(i, t)) AS floats"
DOTTED = "(VALUES ('i'), ('I'), ('İ'), ('ı'), ('İstanbul'), ('%İ_'), (NULL))"
NEAR = "s.time BETWEEN l.time AND l.time + INTERVAL '1 minute'"
QUERIES = f"""
SELECT CAST(h AS DATE), extract(hour FROM h) < 2, sum(n) FROM {HOURLY} GROUP BY 1, 2 ORDER BY 1, 2
SELECT CAST(h AS DATE), count(DISTINCT n) FROM {HOURLY} GROUP BY 1 ORDER BY 1
SELECT n FROM {HOURLY} ORDER BY CAST(h AS DATE), n DESC
SELECT body, count(*) FROM {LETTERS} GROUP BY 1 ORDER BY 1
SELECT DISTINCT body, word FROM {LETTERS} ORDER BY 1, 2 DESC
SELECT word, count(*) OVER (ORDER BY body) FROM {LETTERS} ORDER BY 1, 2
SELECT count(*) FROM logs JOIN {LETTERS} ON logs.body = words.body
SELECT c.service, l.level, count(*) FROM ({COUNTS}) AS c JOIN logs AS l ON c.service = l.service GROUP BY 1, 2 ORDER BY 1, 2 DESC
SELECT h.host, count(*) FROM logs AS l LEFT JOIN (SELECT host, count(*) AS n FROM spans GROUP BY 1) AS h ON h.n = l.flags GROUP BY 1 ORDER BY 1
SELECT time, CAST(time AS DATE), sum(CAST(flags / 2.0 AS INT)), sum(flags / 2.0) FROM logs GROUP BY 1, 2 ORDER BY 1
SELECT t.time FROM (SELECT CAST(time AS DATE) FROM logs) AS t LIMIT 1
SELECT * FROM ({COUNTS} ORDER BY n DESC, 1) AS t LIMIT 2
SELECT n FROM ({COUNTS} ORDER BY service DESC) AS t WHERE n > 1
WITH t AS (SELECT time FROM logs ORDER BY time) SELECT * FROM t LIMIT 3 OFFSET 1
SELECT string_agg(service, ','), array_agg(n) FROM ({COUNTS} ORDER BY n DESC, 1) AS t
SELECT service, array_agg(flags) FROM (SELECT service, flags FROM logs ORDER BY time DESC, flags) AS t GROUP BY 1 ORDER BY 1
SELECT row_number() OVER (), service, lag(service) OVER () FROM ({COUNTS} ORDER BY n, 1) AS t
SELECT array_agg(DISTINCT service ORDER BY service), string_agg(DISTINCT service, '' ORDER BY service DESC) FROM logs
SELECT array_agg(flags ORDER BY flags), array_agg(flags ORDER BY flags DESC), string_agg(body, '' ORDER BY body DESC), string_agg(body, '' ORDER BY body) FROM logs
SELECT upper(service) AS service FROM logs GROUP BY logs.service ORDER BY service = 'b' DESC, 1
SELECT -flags AS flags FROM logs ORDER BY flags + 0
SELECT -flags AS flags FROM logs ORDER BY flags
SELECT l.body AS time FROM logs AS l ORDER BY l.time, 1
SELECT * FROM (SELECT l.body AS time, l.time AS body FROM logs AS l ORDER BY l.time, l.body LIMIT 5) AS t ORDER BY time, body
SELECT service, min(duration_ns) AS duration_ns FROM spans GROUP BY 1 ORDER BY max(duration_ns), sum(duration_ns), 1
SELECT service, avg(duration_ns) / 1e6 FROM spans GROUP BY 1 ORDER BY 2 DESC, 1
SELECT service, count(*) * 2, max(flags) + 1 FROM spans GROUP BY 1 ORDER BY count(*) * 2, 3, 1
SELECT DISTINCT upper(service) AS service FROM logs ORDER BY upper(service)
SELECT DISTINCT ON (service) service, -flags AS flags FROM logs ORDER BY service, flags
SELECT name, status, count(*) FROM spans GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3
SELECT (row_number() OVER (ORDER BY time) - 1) / 10 AS page, rank() OVER (ORDER BY time) - rank() OVER (ORDER BY time DESC) FROM logs ORDER BY 1, 2
SELECT count(s.*) FROM logs AS l LEFT JOIN spans AS s ON l.trace_id = s.trace_id
SELECT count(*) FROM logs AS a FULL JOIN spans AS b USING (trace_id) FULL JOIN spans AS c USING (trace_id)
SELECT count(*) FROM logs AS a JOIN spans AS b ON (a.service, a.host) = (b.service, b.host)
SELECT i FROM {GAPS} ORDER BY gap DESC, i
SELECT CAST(min(gap) AS TEXT), CAST(max(gap) AS TEXT), count(DISTINCT gap) FROM {GAPS}
SELECT count(*) FROM {GAPS} GROUP BY gap ORDER BY min(i)
SELECT count(*) FROM (SELECT DISTINCT gap FROM {GAPS}) AS t
SELECT i, rank() OVER (ORDER BY gap), count(*) OVER (PARTITION BY gap) FROM {GAPS} ORDER BY 1
SELECT i FROM {GAPS} WHERE gap IN (SELECT max(time) - min(time) + INTERVAL '22 hours' FROM logs) ORDER BY 1
SELECT service, CAST(max(time) - min(time) AS TEXT), CAST(avg(time - TIMESTAMPTZ '2024-01-01') > INTERVAL '1 month' AS INT) FROM logs GROUP BY 1 ORDER BY 1
SELECT count(*) FROM logs WHERE now() - time > INTERVAL '1 day' AND time > current_date - INTERVAL '71 hours'
SELECT count(*) FROM logs WHERE time AT TIME ZONE 'Asia/Tokyo' >= current_date - 3 + INTERVAL '11 hours'
SELECT date_trunc('hour', time AT TIME ZONE 'Asia/Kolkata'), count(*) FROM logs GROUP BY 1 ORDER BY 1
SELECT * FROM generate_series(DATE '2024-01-01', DATE '2024-01-02', INTERVAL '12 hours')
SELECT * FROM generate_series(DATE '2024-01-01' + INTERVAL '22 hours', TIMESTAMP '2024-01-02 00:00', INTERVAL '1 hour')
SELECT g, max(x), min(x) FROM {FLOATS} GROUP BY 1 ORDER BY 1
SELECT sum(x) OVER w, avg(x) OVER w, stddev(x) OVER w, max(x) OVER w FROM {FLOATS} WINDOW w AS (ORDER BY i ROWS 1 PRECEDING) ORDER BY i
SELECT v, count(*) OVER (ORDER BY v RANGE BETWEEN 5 PRECEDING AND 1 PRECEDING) FROM (SELECT CASE WHEN n <= 9 THEN n END AS v FROM generate_series(1, 9000) AS g(n)) AS t ORDER BY 2 DESC, 1 LIMIT 1 OFFSET 8990
SELECT count(*) OVER (ORDER BY time RANGE INTERVAL '1 minute' PRECEDING) FROM logs ORDER BY time
SELECT count(*), count(s.name), count(l.service) FROM logs AS l LEFT JOIN spans AS s ON {NEAR} AND s.status = 'ERROR'
SELECT count(*), count(s.name), count(l.service) FROM logs AS l RIGHT JOIN spans AS s ON {NEAR} AND l.level = 'ERROR'
SELECT count(*) FROM logs AS l WHERE NOT EXISTS (SELECT 1 FROM spans AS s WHERE {NEAR} AND s.flags > l.flags) OR l.flags = 1
SELECT count(*) FROM logs AS l WHERE NOT EXISTS (SELECT 1 FROM spans AS s WHERE s.time = l.time AND s.service = l.service)
SELECT count(*) FROM logs AS l FULL JOIN spans AS s ON l.time = s.time AND (SELECT count(*) FROM logs) = 0
SELECT service, count(DISTINCT body), count(DISTINCT host) FILTER (WHERE flags > 1), sum(DISTINCT flags), count(*) FROM logs GROUP BY 1 ORDER BY 1
SELECT count(*), (SELECT count(*) FROM spans), (SELECT count(*) FROM spans WHERE flags > 2) FROM logs
SELECT service, cardinality(array_agg(body)), coalesce(array_length(array_agg(body), 1), 0) / 2 FROM logs GROUP BY 1 ORDER BY 2, 3, 1
SELECT service, rank() OVER (ORDER BY max(time) - min(time) + count(*) * INTERVAL '1 day') FROM logs GROUP BY 1 ORDER BY 2, 1
SELECT CAST(time AS DATE), count(*) FROM logs GROUP BY CAST(time AS DATE) HAVING min(time) < now() ORDER BY CAST(time AS DATE)
SELECT time::date, count(*) FROM logs GROUP BY 1 ORDER BY time
SELECT DISTINCT flags::text FROM logs ORDER BY flags::text
SELECT DISTINCT flags::text FROM logs ORDER BY 1
SELECT date_trunc('hour', time) AS time, count(*) FROM logs GROUP BY date_trunc('hour', time) ORDER BY date_trunc('hour', time) DESC
SELECT upper(service), count(*) FROM logs GROUP BY service ORDER BY 1
SELECT service, time FROM logs AS l WHERE flags = 9 ORDER BY l.time, l.service
SELECT l.service AS service, count(*) AS n FROM logs AS l GROUP BY l.service ORDER BY l.service
SELECT service, time FROM (SELECT *, row_number() OVER (PARTITION BY service ORDER BY time DESC) AS n FROM logs) AS t WHERE n <= 2 ORDER BY 1, 2
WITH means AS (SELECT service, avg(duration_ns) AS mean FROM spans GROUP BY 1) SELECT service FROM means WHERE mean = (SELECT max(mean) FROM means)
WITH top AS (SELECT service, count(*) AS n FROM logs GROUP BY 1 ORDER BY 2 DESC LIMIT 2) SELECT service, n * 100 / (SELECT max(n) FROM top) FROM top
WITH top AS (SELECT trace_id FROM spans ORDER BY duration_ns DESC, 1 LIMIT 3) SELECT count(*) FROM logs WHERE trace_id IN (SELECT * FROM top) OR span_id NOT IN (SELECT * FROM top)
WITH numbered AS (SELECT time, row_number() OVER (ORDER BY time) AS n FROM logs) SELECT CAST(max(b.time - a.time) AS TEXT) FROM numbered AS a JOIN numbered AS b ON b.n = a.n + 1
SELECT CAST(time - lag(time) OVER (ORDER BY time) AS TEXT), time - lag(time) OVER (ORDER BY time) > INTERVAL '10 minutes' FROM logs ORDER BY time, 1
SELECT avg(duration_ns) OVER w, sum(duration_ns * 0.5) OVER w, var_pop(flags) FILTER (WHERE flags > 1) OVER w FROM spans WINDOW w AS (PARTITION BY service ORDER BY time RANGE BETWEEN INTERVAL '1 minute' PRECEDING AND CURRENT ROW) ORDER BY service, time
SELECT sum(x) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), avg(x) OVER (ORDER BY i DESC ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM {FLOATS} ORDER BY i
SELECT max(x), min(x) FROM {FLOATS} GROUP BY g ORDER BY 1 DESC LIMIT 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ns), percentile_cont(0.25) WITHIN GROUP (ORDER BY duration_ns DESC), stddev(flags), corr(flags, duration_ns), bool_or(flags > 9) FROM spans
SELECT avg(CAST(flags AS NUMERIC(12, 2))), sum(CAST(flags AS NUMERIC)) / count(*), round(100.0 * count(flags) / count(*), 1) FROM spans
SELECT service, percent_rank() OVER w, cume_dist() OVER w, nth_value(flags, 2) OVER w, ntile(5) OVER w FROM logs WINDOW w AS (ORDER BY time, service, flags) ORDER BY time, 1, 2, 5
SELECT (SELECT service FROM (SELECT service FROM logs ORDER BY time DESC, 1) AS t LIMIT 1)
SELECT * FROM (SELECT * FROM (SELECT time, flags FROM logs ORDER BY 1, 2) AS a LIMIT 9) AS b ORDER BY 2, 1
(SELECT service FROM logs ORDER BY time, 1 LIMIT 1) UNION ALL (SELECT name FROM spans ORDER BY time DESC, 1 LIMIT 1) ORDER BY 1
SELECT (SELECT max(flags) FROM logs WHERE service = 'a'), (SELECT max(flags) FROM logs WHERE service = 'b'), (SELECT count(*) FROM generate_series(1, 3)), (SELECT count(*) FROM generate_series(1, 5))
SELECT count(*) FROM logs WHERE time > (SELECT min(time) FROM spans WHERE flags = 1) AND time > (SELECT min(time) FROM spans WHERE flags = 17)
SELECT count(*) FROM (SELECT * FROM generate_series(1, 3) UNION SELECT * FROM generate_series(1, 5)) AS t
SELECT body FROM logs ORDER BY 1 LIMIT 5000 OFFSET 20
SELECT a, b, a ILIKE b, a NOT ILIKE '%' || b, a ~~* b, a ILIKE 'i%', 'İx' ILIKE b || '%' FROM {DOTTED} AS x(a), {DOTTED} AS y(b) ORDER BY 1, 2
SELECT service, sum(duration_ns) / 7, 1000 / (sum(duration_ns) * 2 + 1), sum(duration_ns)::bigint / 7, sum(1) / 7, sum(length(name)) / 7, count(*) / 7 FROM spans GROUP BY ROLLUP (1) ORDER BY 1
SELECT sum(n) / 7, sum(one) / 7, sum(wide) / 7, max(total) / 7 / 3, sum(total) / 7 FROM (SELECT count(*) AS n, 1 AS one, 1::bigint AS wide, sum(duration_ns) AS total FROM spans GROUP BY service) AS t
WITH t AS (SELECT service, sum(duration_ns) AS total, count(*) AS n FROM spans GROUP BY 1 ORDER BY 2 LIMIT 3) SELECT a.total / b.n, coalesce(a.total, 0) / 7, CASE WHEN a.n > 1 THEN a.total ELSE 0 END / 7, (SELECT a.total / 7) FROM t AS a JOIN t AS b USING (service) ORDER BY 1
SELECT n * 100 / sum(n) OVER (), (SELECT sum(duration_ns) FROM spans) / 7 FROM ({COUNTS}) AS t ORDER BY 1
SELECT x / 7 FROM (SELECT 1 AS x UNION ALL SELECT sum(duration_ns) FROM spans) AS t ORDER BY 1
SELECT x / 7, count(*) FROM (SELECT DISTINCT sum(duration_ns) AS x FROM spans GROUP BY service) AS t GROUP BY x / 7 HAVING sum(x) / 7 > 0 ORDER BY x / 7
SELECT sum(n) / 4, sum(n::bigint) / 4, sum(v) / 4, sum(u) / 4, sum(w) / 4 FROM generate_series(1, 5) AS g(n), (VALUES (1)) AS t(v), unnest(ARRAY[1]) AS a(u), unnest(ARRAY[1::bigint]) AS b(w)
WITH RECURSIVE t AS (SELECT 1 AS n, 1::bigint AS m UNION ALL SELECT n + 1, m + 1 FROM t WHERE n < 5) SELECT sum(n) / 4, sum(m) / 4 FROM t
SELECT service, sum(duration_ns) / 7 AS part FROM spans GROUP BY 1 UNION SELECT 'none', 1 ORDER BY part, 1
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY duration_ns), percentile_cont(0.99) WITHIN GROUP (ORDER BY flags DESC) FROM spans GROUP BY ROLLUP (service) ORDER BY 1, 2
SELECT corr(DISTINCT flags, severity_number), stddev(DISTINCT flags), var_pop(DISTINCT flags), avg(DISTINCT flags), bit_xor(DISTINCT flags), count(*) FROM logs GROUP BY host IS NULL ORDER BY 6
SELECT host, grouping(host, service), count(*) FROM logs GROUP BY GROUPING SETS ((host, service), (host), (host), ()) ORDER BY 1, 2, 3
SELECT n, lag(n, -2) OVER w, lead(n, 1, 0.5) OVER w, sum(n) OVER (ORDER BY n GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM generate_series(1, 9) AS g(n) WINDOW w AS (ORDER BY n ROWS 1 PRECEDING) ORDER BY n LIMIT 2
WITH s AS (SELECT time FROM logs WHERE random() < 0.5) SELECT count(*) FROM (SELECT * FROM s EXCEPT ALL SELECT * FROM s) AS t
WITH RECURSIVE t AS (SELECT 1 AS depth, span_id FROM spans WHERE parent_span_id IS NULL UNION ALL SELECT depth + 1, s.span_id FROM spans AS s JOIN t ON s.parent_span_id = t.span_id WHERE depth < 3) SELECT count(*) FROM t
"""


@dataclass(frozen=True)
class Case:
    form: str
    sql: str
    for_stratum: str


def expressions(forms, seed, count):
    pick = random.Random(seed).choice
    for form in forms:
        first, *rest = re.split(r"{(\w+)}", form)
        names, between = rest[::2], rest[1::2]
        for choice in sorted({tuple(pick(VALUES.get(name) or WORDS[name]) for name in names) for _ in range(count)}):
            fill = lambda operands: first + "".join(operand + text for operand, text in zip(operands, between))
            columns = {f"c{at}": value for at, (name, value) in enumerate(zip(names, choice)) if name in VALUES and "FROM (VALUES" not in form}
            table = f"SELECT {', '.join(f'{value} AS {name}' for name, value in columns.items())} FROM generate_series(1, 2) LIMIT 2"
            over_columns = f"SELECT {fill(f'c{at}' if f'c{at}' in columns else word for at, word in enumerate(choice))} FROM ({table}) AS t"
            for sql in [f"SELECT {fill(choice)}"] + [over_columns] * bool(columns):
                yield Case(form, sql, sql)


def cases(seed, count):
    yield from expressions(re.split(r"; |\n", FORMS.strip()), seed, count)
    for sql in QUERIES.strip().split("\n"):
        yield from (Case(sql, sql, it) for it in (sql, frugally(sql)))
