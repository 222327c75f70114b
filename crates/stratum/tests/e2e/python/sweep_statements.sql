-- What someone on call writes, a statement on each line. `@D` is a day of the stored rows.
SELECT max(to_timestamp(left(attributes['at'], 10), 'YYYY-MM-DD')) FROM logs
SELECT CAST(to_timestamp(left(attributes['at'], 10), 'YYYY-MM-DD') AT TIME ZONE 'Asia/Tokyo' AS DATE), count(*) FROM logs GROUP BY 1
SELECT count(*) FROM logs WHERE time > to_timestamp('@D 09:00:00', 'YYYY-MM-DD HH:MI:SS')
SELECT count(*) FROM spans WHERE extract(year FROM time) BETWEEN 2000 AND 9999
SELECT count(*), count(DISTINCT t.*) FROM (SELECT service, host FROM spans) t
SELECT count(*) FROM spans WHERE ROW(service, host) <> ROW('api', 'web-1')
SELECT count(*) FROM spans WHERE (service, host) BETWEEN ('Db', 'web-1') AND ('web', 'web-1')
SELECT count(*) FROM logs WHERE host = ANY('{web-1,web-2}'::text[])
SELECT DISTINCT body ->> 'status' FROM logs WHERE service = 'json'
SELECT to_char(sum(gap), 'HH24:MI:SS') FROM (SELECT time - lag(time) OVER (ORDER BY time) AS gap FROM spans) t
SELECT date_trunc('week', time::date) AT TIME ZONE 'Asia/Tokyo', count(*) FROM spans GROUP BY 1
SELECT 'on ' || array_agg(DISTINCT host ORDER BY host)::text FROM spans
SELECT host ISNULL, count(*) FROM spans GROUP BY 1
SELECT service, host, count(*) FROM spans GROUP BY (service, host)
SELECT count(*), min(time), max(time), count(body), count(host), count(level), count(trace_id) FROM logs
SELECT count(*) FROM logs WHERE attributes[$$status$$] = '500'
SELECT count(*) FROM logs WHERE time > '@D 12:00'
SELECT count(*) FROM logs WHERE time > '@DT12:00:00Z'
SELECT count(*) FROM logs WHERE time > '@D 23:59:60'
SELECT count(*) FROM logs WHERE time > to_timestamp(1798861600000/1000.0)
SELECT count(*) FROM logs WHERE time::date < '@D 12:00'
SELECT count(*) FROM logs WHERE time::date < timestamp '@D 12:00'
SELECT count(*) FROM logs WHERE time = '@D'
SELECT count(*) FROM logs WHERE time::time BETWEEN '09:00' AND '17:00'
SELECT count(*) FROM logs WHERE date_trunc('day', time) = '@D'
SELECT count(*) FROM logs WHERE extract(year from time) = 2027
SELECT count(*) FROM logs WHERE extract(year from time - interval '1 day') IN (2026)
SELECT count(*) FROM spans WHERE duration_ns > 1e9
SELECT count(*) FROM spans WHERE duration_ns > '1000000000'
SELECT count(*) FROM spans WHERE duration_ns / 1000000 = 1
SELECT count(*) FROM spans WHERE duration_ns::numeric > 999.5
SELECT count(*) FROM spans WHERE duration_ns::text IN ('01000', '+0')
SELECT count(*) FROM spans WHERE floor(duration_ns / 1e6) <= 1.5
SELECT count(*) FROM spans WHERE round(duration_ns / 1e6) = 3
SELECT count(*) FROM spans WHERE duration_ns > 10^9
SELECT count(*) FROM logs WHERE host = ANY(string_to_array('web-1,web-2', ','))
SELECT count(*) FROM logs WHERE body ~~ '%timeout%'
SELECT count(*) FROM logs WHERE body !~~* '%timeout%'
SELECT count(*) FROM logs WHERE body LIKE 'C:\\temp%'
SELECT count(*) FROM logs WHERE body LIKE 'disk 95\% full'
SELECT count(*) FROM logs WHERE body LIKE '%\\%%'
SELECT count(*) FROM logs WHERE service LIKE 'a\pi'
SELECT count(*) FROM logs WHERE (host LIKE '%') IS NULL
SELECT count(*) FROM logs WHERE body ILIKE '%οδοσ%'
SELECT count(*) FROM logs WHERE starts_with(service, 'pay_')
SELECT count(*) FROM logs WHERE body ~ '[[:digit:]]+ms'
SELECT count(*) FROM logs WHERE body ~* 'TIMEOUT'
SELECT count(*) FROM logs WHERE body ~ '\d{3}\s'
SELECT count(*) FROM logs WHERE regexp_like(body, 'order.*run', 's')
SELECT count(*) FROM logs WHERE level = 'error'
SELECT count(*) FROM logs WHERE level IS DISTINCT FROM 'ERROR'
SELECT count(*) FROM logs WHERE trace_id = '0000000000000000000000000000000a'
SELECT count(*) FROM logs WHERE trace_id < 'zz'
SELECT count(*) FROM logs WHERE trace_id LIKE '%0a'
SELECT count(*) FROM logs WHERE host = ''
SELECT count(*) FROM logs WHERE attributes['tags'] = ''
SELECT count(*) FROM logs WHERE severity_number >= '17'
SELECT DISTINCT body ->> 'ms' FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> 'note' FROM logs WHERE service = 'json'
SELECT DISTINCT body -> 'tags' ->> 0 FROM logs WHERE service = 'json'
SELECT DISTINCT body -> 'tags' ->> 1 FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> 'id' FROM logs WHERE service = 'json'
SELECT DISTINCT body -> 'user' ->> 'id' FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> '$.status' FROM logs WHERE service = 'json'
SELECT DISTINCT (body ->> 'ms')::float FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> 'note' IS NULL FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> NULL::text FROM logs WHERE service = 'json'
SELECT service, max(attributes['status']), min(attributes['took']) FROM logs GROUP BY 1
SELECT count(NULL), count(1), count('a'), count(DISTINCT 1), count(DISTINCT NULL::int) FROM logs
SELECT percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ns) FILTER (WHERE status = 'ERROR') FROM spans
SELECT string_agg(host, ',' ORDER BY time) FROM spans WHERE attributes['n'] LIKE '1_'
SELECT service, (array_agg(body ORDER BY time DESC))[1] FROM logs GROUP BY 1
SELECT service, (array_agg(body ORDER BY time DESC) FILTER (WHERE level='ERROR'))[1] FROM logs GROUP BY 1
SELECT 100 * sum(CASE WHEN level = 'ERROR' THEN 1 ELSE 0 END) / count(*), 100.0 * count(*) FILTER (WHERE level='ERROR') / count(*) FROM logs
SELECT service, max(time) - min(time), avg(time - timestamptz '@D'), sum(time - timestamptz '@D') FROM spans GROUP BY 1
SELECT service, max(time)::date - min(time)::date, max(time)::time - min(time)::time FROM spans GROUP BY 1
SELECT extract(epoch FROM time)::bigint, count(*) FROM logs GROUP BY 1
SELECT floor(extract(epoch FROM time) * 1000), count(*) FROM logs GROUP BY 1
SELECT date_trunc('hour', time) + date_part('minute', time)::int / 5 * interval '5 min', count(*) FROM logs GROUP BY 1
SELECT date_bin('7 minutes', time, '2030-01-01 00:00:01'), count(*) FROM logs GROUP BY 1
SELECT date_bin('5m', time, '2001-01-01'), count(*) FROM logs GROUP BY 1
SELECT date_bin('00:05:00', time, '2001-01-01'), count(*) FROM logs GROUP BY 1
SELECT date_bin('1 day', time AT TIME ZONE 'Asia/Tokyo', '2001-01-01'), count(*) FROM logs GROUP BY 1
SELECT date_bin('1 day', time, timestamp '2001-01-01') AT TIME ZONE 'Asia/Tokyo', count(*) FROM logs GROUP BY 1
SELECT date_trunc('day', time, 'Asia/Tokyo'), count(*) FROM logs GROUP BY 1
SELECT to_timestamp(attributes['ms']::bigint / 1000.0), count(*) FROM logs GROUP BY 1
SELECT attributes['at']::timestamptz::time, count(*) FROM logs GROUP BY 1
SELECT to_char(min(time), 'YYYY-MM-DDTHH24:MI:SSZ') FROM logs
SELECT time, lag(time) OVER (ORDER BY time), time - lag(time) OVER (PARTITION BY service ORDER BY time) FROM logs
SELECT time, nth_value(level, 2) OVER (ORDER BY time), nth_value(level, 2) OVER (ORDER BY time DESC) FROM logs
SELECT time, count(*) OVER (ORDER BY time RANGE '1 hour' PRECEDING) FROM logs
SELECT time, count(*) OVER (ORDER BY time RANGE BETWEEN '3600' PRECEDING AND CURRENT ROW) FROM logs
SELECT time, count(*) OVER (ORDER BY time DESC RANGE BETWEEN INTERVAL '30 min' PRECEDING AND INTERVAL '1 hour' FOLLOWING) FROM logs
SELECT time, count(*) OVER (ORDER BY duration_ns / 1e6 RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING) FROM spans
SELECT time, array_agg(host) OVER (PARTITION BY trace_id ORDER BY time DESC) FROM (SELECT * FROM spans ORDER BY trace_id, time) t
SELECT time, sum(duration_ns) OVER (ORDER BY service), count(*) OVER (ORDER BY host), count(*) OVER (ORDER BY host DESC), rank() OVER (ORDER BY host NULLS FIRST) FROM spans
SELECT DISTINCT ON (service) service, time, body FROM logs ORDER BY service, time DESC
SELECT DISTINCT ON (service) service, host, count(*) FROM logs GROUP BY 1, 2 ORDER BY service, count(*) DESC, host
SELECT time FROM logs ORDER BY time DESC OFFSET 237
SELECT count(*) FROM (SELECT time FROM logs LIMIT 0) t
SELECT service, count(*) n FROM logs GROUP BY (1) ORDER BY (2) DESC
SELECT count(*) FROM logs WHERE false GROUP BY ROLLUP (service)
SELECT 1 FROM logs HAVING count(*) > 0
SELECT left(host, 5) AS host, count(*) FROM logs GROUP BY host
SELECT service, host, count(*) FROM logs GROUP BY service, ROLLUP (host)
SELECT unnest(string_to_array(attributes['tags'], ',')) AS t, count(*) FROM logs GROUP BY 1
SELECT count(*) FROM logs WHERE service = ANY((SELECT array_agg(service) FROM spans)::text[])
SELECT count(*) FROM logs WHERE service IN ((SELECT service FROM spans))
SELECT count(*) FILTER (WHERE level = 'ERROR' AND (host = 'web-1' OR service = 'api')) a, count(*) FILTER (WHERE (level = 'ERROR' AND host = 'web-1') OR service = 'api') b FROM logs
SELECT time, duration_ns / (1000 * 1000) FROM spans ORDER BY duration_ns / 1000 * 1000 DESC, time LIMIT 200
SELECT service, count(*) FILTER (WHERE status='ERROR') * 10 / count(*) FROM spans GROUP BY 1 ORDER BY count(*) FILTER (WHERE status='ERROR') * 10::float / count(*) DESC
SELECT time, 100 - (duration_ns - 5) FROM spans ORDER BY 100 - duration_ns - 5, time LIMIT 300
SELECT count(*) FILTER (WHERE body LIKE '%timeout%') a, count(*) FILTER (WHERE body ILIKE '%timeout%') b, count(*) FILTER (WHERE body NOT LIKE '%timeout%') c FROM logs
SELECT count(*) FILTER (WHERE host IN ('web-1','a','b','c','d')) a, count(*) FILTER (WHERE host IN ('web-1','a','b','c','web-2')) b FROM logs
SELECT count(attributes['status']) a, count(attributes['Status']) b, count(attributes['status ']) c FROM logs
SELECT l.time, (CASE WHEN l.level = 'ERROR' THEN s.attributes ELSE l.attributes END)['n'] FROM logs l LEFT JOIN spans s ON l.span_id = s.span_id
SELECT time, attributes['n'] FROM (SELECT time, lag(attributes) OVER (ORDER BY time) AS attributes FROM spans) t
SELECT attributes['n'], service FROM (SELECT service, attributes FROM logs UNION ALL SELECT name, attributes FROM spans) t WHERE attributes['status'] = '500' AND service > 'b'
SELECT attributes['n'] FROM (SELECT p.attributes FROM spans c JOIN spans p ON c.parent_span_id = p.span_id WHERE c.attributes['status'] = '500') t WHERE attributes['status'] = '200'
SELECT count(DISTINCT attributes) FROM logs
SELECT service, t FROM (SELECT service, unnest(string_to_array(attributes['tags'], ',')) t FROM logs) x WHERE t = 'a'
SELECT count(*) FROM (SELECT unnest(string_to_array(body, ' ')) w FROM logs) x
SELECT service, count(*) FROM (SELECT service, unnest(string_to_array(attributes['tags'], ',')) w FROM logs) x GROUP BY 1
SELECT unnest(ARRAY[1,2,3]) AS x, count(*) FROM spans
SELECT string_agg(service, ',') FROM (SELECT DISTINCT service FROM logs ORDER BY 1 DESC) t
SELECT time, 'log' k, NULL d FROM logs UNION ALL SELECT time, 'span', duration_ns FROM spans ORDER BY 1 DESC, 2 LIMIT 4
SELECT n, count(*) FROM spans JOIN (VALUES ('fast', 0, 1e6), ('slow', 1e6, 1e12)) b(n, lo, hi) ON duration_ns >= lo AND duration_ns < hi GROUP BY 1
SELECT n, count(*) FROM logs JOIN (VALUES ('a', 'TIME.ut'), ('b', '17.+AT'), ('c', '')) b(n, p) ON body !~* p GROUP BY 1
WITH logs AS (SELECT * FROM logs WHERE level = 'ERROR') SELECT count(*) FROM logs
SELECT time + duration_ns * interval '1 microsecond' / 1000 FROM spans
SELECT time + duration_ns / 1000 * '1 us'::interval FROM spans
SELECT nullif(severity_number, 0.0) / 2 FROM logs
SELECT power(10, floor(log(duration_ns))) b, count(*) FROM spans WHERE duration_ns > 0 GROUP BY 1
SELECT service, repeat('#', (count(*) / 10)::int) FROM spans GROUP BY 1
SELECT avg(attributes['took']::real), sum(attributes['status']::smallint), avg(attributes['status']::int) FROM logs
SELECT count(*) FROM logs WHERE attributes['odd'] ~ '^\d+$' AND length(attributes['odd']) < 5 AND attributes['odd']::int > 5
SELECT sum(attributes['odd']::int) FROM logs WHERE length(attributes['odd']) = 2 AND attributes['odd'] <> ''
SELECT * FROM (SELECT service, time, row_number() OVER (PARTITION BY service ORDER BY duration_ns DESC, time) r FROM spans) t WHERE r <= 2 AND service <> 'api'
SELECT time, lag(time, -3) OVER (ORDER BY time) FROM spans ORDER BY time LIMIT 3
SELECT time, sum(duration_ns) OVER (ORDER BY time ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING) FROM spans ORDER BY time LIMIT 3
SELECT time, nth_value(time, 5) OVER (ORDER BY time ROWS BETWEEN CURRENT ROW AND 9 FOLLOWING) FROM spans ORDER BY time LIMIT 3
SELECT time, time - lag(time) OVER (ORDER BY time) FROM spans ORDER BY time DESC LIMIT 3
SELECT time, lag(time) OVER (ORDER BY time) FROM (SELECT * FROM spans ORDER BY time DESC LIMIT 10) t ORDER BY time DESC LIMIT 3
SELECT time, string_agg(name, '>') OVER (ORDER BY time) FROM (SELECT * FROM spans ORDER BY time DESC LIMIT 4) t ORDER BY time
SELECT trace_id, string_agg(name, '>' ORDER BY time), string_agg(service, '<' ORDER BY time DESC) FROM spans GROUP BY 1
SELECT count(*) FROM logs l, spans s JOIN spans p ON s.parent_span_id = p.span_id WHERE l.span_id = s.span_id
SELECT service "Service", count(*) "Count" FROM spans GROUP BY "Service" ORDER BY "Count"
SELECT DISTINCT body -> 'ms' ->> 0 FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> -1 FROM logs WHERE service = 'json'
SELECT DISTINCT body ->> (CASE WHEN level = 'ERROR' THEN 'ms' ELSE 'ok' END) FROM logs WHERE service = 'json'
SELECT DISTINCT (body ->> 'ms')::float::int FROM logs WHERE service = 'json'
SELECT count(*) FROM logs WHERE service='json' AND body ->> 'ms' IN ('3', '12.50')
SELECT time AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' FROM spans
SELECT date_bin('1 hour', time::timestamp, timestamptz '2001-01-01') AT TIME ZONE 'Asia/Tokyo' FROM spans
SELECT date_bin('1 day', time::timestamp(0), '2001-01-01 03:00') FROM spans
SELECT count(*) FROM logs WHERE time >= '@D 09:00'::timestamp AT TIME ZONE 'Asia/Tokyo'
SELECT count(*) FROM logs WHERE time::date = '@D 03:00+09'
SELECT count(*) FROM logs WHERE time > timestamptz '@D 09:00' - '1 hour'::interval
SELECT count(*) FROM logs WHERE abs(extract(epoch FROM time - '@D 09:00')) < 3600
SELECT count(*) FROM logs WHERE extract(epoch FROM time) * 1000 > 1798861600000
SELECT to_timestamp(attributes['ms']::numeric / 1000), to_timestamp(attributes['ms']::float / 1000) FROM logs
SELECT max(time) - min(time), min(time) - max(time), interval '1 day 2 hours', interval '-1.5 seconds', interval '0' FROM spans
SELECT time, duration_ns FROM spans WHERE length(name) > 6 ORDER BY duration_ns DESC, time LIMIT 7
SELECT time, duration_ns FROM spans ORDER BY duration_ns::float DESC, time LIMIT 3
SELECT -x FROM (SELECT severity_number x FROM logs ORDER BY 1 LIMIT 250) t ORDER BY 1 DESC
SELECT x::int FROM (SELECT attributes['status'] x FROM logs ORDER BY 1 LIMIT 250) t ORDER BY 1
SELECT timestamptz '2030-01-01' - time FROM (SELECT time FROM spans ORDER BY time LIMIT 5) t ORDER BY 1
SELECT time > '@D' FROM (SELECT time FROM spans ORDER BY time DESC LIMIT 150) t ORDER BY 1
SELECT service || name FROM (SELECT service, name FROM spans ORDER BY 1, 2 LIMIT 150) t ORDER BY 1
SELECT concat(host, level), count(*) FROM (SELECT host, level FROM logs ORDER BY 1, 2 LIMIT 299) t GROUP BY 1 ORDER BY 1
SELECT time::time, count(*) FROM (SELECT date_trunc('hour', time) AS time FROM spans ORDER BY time LIMIT 199) t GROUP BY 1 ORDER BY 1
SELECT time - interval '1 month' FROM (SELECT time + interval '87 days' AS time FROM spans ORDER BY time LIMIT 199) t ORDER BY 1
SELECT service, n FROM (SELECT service, count(*) n FROM logs WHERE service = 'api' GROUP BY 1 UNION ALL SELECT service, count(*) FROM spans WHERE service = 'Db' GROUP BY 1) t ORDER BY 1
SELECT service, host, count(*) FROM (SELECT * FROM logs ORDER BY service, time LIMIT 300) t GROUP BY ROLLUP (service, host) ORDER BY service, host, 3
SELECT date_trunc('day', time), attributes['status'], count(*), grouping(attributes['status']) FROM logs GROUP BY ROLLUP (1, 2)
SELECT service, count(DISTINCT host), sum(severity_number), count(*), min(time), avg(severity_number) FROM logs GROUP BY 1
SELECT count(DISTINCT lower(host)), sum(DISTINCT length(host)), avg(DISTINCT severity_number), count(*) FROM logs WHERE length(service) > 30
SELECT sum(severity_number + 1.5), sum(severity_number + 2.5), sum(1.5 + severity_number) FILTER (WHERE false) FROM logs
SELECT date_bin(interval '1 hour', time::date, '2001-01-01'), count(*) FROM logs GROUP BY 1
SELECT to_char(time, attributes['none']) FROM spans
SELECT date_trunc('day', attributes['at']::timestamptz) AT TIME ZONE 'Asia/Tokyo', date_bin('1 hour', attributes['at']::timestamptz, '2001-01-01') AT TIME ZONE 'Asia/Tokyo' FROM logs
SELECT t AT TIME ZONE 'Asia/Tokyo' FROM (SELECT time::timestamp t FROM logs UNION ALL SELECT time FROM spans) u
SELECT t - time FROM (SELECT NULL t, time FROM logs UNION ALL SELECT time, time FROM spans) u
SELECT date_bin('1 hour', time::timestamp, '2001-01-01') AT TIME ZONE 'Asia/Tokyo', count(*) FROM logs GROUP BY 1
SELECT date_trunc('hour', time::timestamp), count(*) FROM logs GROUP BY 1
SELECT lag(time) OVER (ORDER BY time) AT TIME ZONE 'Asia/Tokyo' FROM logs
SELECT time::date + 1, time::date + flags::int, time::date - severity_number::int, time::date + interval '1 day' * flags FROM logs
SELECT count(*) FROM logs WHERE trace_id IN (SELECT trace_id FROM spans WHERE status = 'ERROR' ORDER BY duration_ns DESC, time LIMIT 3)
SELECT s.name, l.body FROM spans s LEFT JOIN LATERAL (SELECT body FROM logs l WHERE l.trace_id = s.trace_id ORDER BY time DESC LIMIT 1) l ON true
SELECT time FROM logs l WHERE EXISTS (SELECT 1 FROM spans s WHERE s.trace_id = l.trace_id AND s.attributes['status'] = l.attributes['status'])
SELECT time, (SELECT count(*) FROM logs p WHERE p.service = 'json' AND p.body ->> 'ok' = l.body ->> 'ok') FROM logs l WHERE service = 'json'
SELECT service, regr_slope(duration_ns, extract(epoch FROM time)), corr(duration_ns, extract(epoch FROM time)) FROM spans GROUP BY 1
SELECT service, (array_agg(DISTINCT host ORDER BY host))[2] FROM spans GROUP BY 1
SELECT (array_agg(DISTINCT service ORDER BY service))[1], (array_agg(DISTINCT service ORDER BY service))[2], (array_agg(DISTINCT service ORDER BY service))[3] FROM spans
SELECT (array_agg(service ORDER BY time))[1+1] FROM spans
SELECT (array_agg(time ORDER BY time))[3], (array_agg(time ORDER BY time DESC))[3] FROM spans
SELECT trace_id, (array_agg(host ORDER BY time) FILTER (WHERE status = 'ERROR'))[2] FROM spans GROUP BY 1
SELECT (array_agg(ARRAY[service, name] ORDER BY time))[1][2] FROM spans
SELECT service, array_agg(DISTINCT host ORDER BY host) FILTER (WHERE status = 'OK'), string_agg(DISTINCT name, ',' ORDER BY name) FILTER (WHERE duration_ns > 1e10) FROM spans GROUP BY 1
SELECT string_agg(duration_ns::text, ',' ORDER BY duration_ns) FROM spans WHERE trace_id LIKE '%0001'
SELECT service, max(attributes['tags']), min(attributes['tags']), min(body), max(body), max(trace_id), min(span_id), min(level), max(level) FROM logs GROUP BY 1
SELECT count(*) FROM (SELECT DISTINCT service, host FROM logs LIMIT 100) t
SELECT count(*) FROM (SELECT * FROM logs WHERE length(host) > 5 LIMIT 40 OFFSET 20) t
SELECT l.time FROM logs l LEFT JOIN spans s USING (trace_id) ORDER BY l.time DESC LIMIT 7 OFFSET 3
SELECT time FROM (SELECT * FROM logs ORDER BY time DESC LIMIT 20) t ORDER BY time LIMIT 3
SELECT trace_id, min(time) FROM spans GROUP BY 1 ORDER BY 2 DESC LIMIT 3
SELECT max(duration_ns) FILTER (WHERE status = 'ERROR') m FROM spans GROUP BY trace_id ORDER BY 1 DESC LIMIT 9
SELECT max(attributes['took']::float) m FROM logs GROUP BY span_id ORDER BY 1 DESC NULLS LAST LIMIT 90
SELECT DISTINCT trace_id FROM logs ORDER BY 1 DESC LIMIT 4
SELECT from_unixtime(attributes['ms']::bigint / 1000) AT TIME ZONE 'Asia/Tokyo' FROM logs
SELECT nvl(host, service), ifnull(attributes['status']::int, '0'), nvl2(host, severity_number, 0) FROM logs
SELECT round(duration_ns) / 8, round(duration_ns, -6) / 1000000, factorial(length(service)) / 4 FROM spans
SELECT concat('on ', string_to_array(attributes['tags'], ','), decode('61', 'hex')), array_to_string(ARRAY[time], ',') FROM logs
SELECT service, extract(hour FROM avg(time - timestamptz '@D')), extract(day FROM sum(time - timestamptz '@D')) FROM spans GROUP BY 1
SELECT unnest(string_to_array(body, ' ')) FROM logs WHERE service = 'api' ORDER BY time DESC LIMIT 30
SELECT DISTINCT ON (name) name, time FROM (SELECT * FROM spans ORDER BY time DESC) t WHERE host = 'web-1' AND name = 'charge'
SELECT time, coalesce(string_to_array(attributes['tags'], ','), '{}'), coalesce(string_to_array(host, '-'), '{none}') FROM logs
SELECT sum((flags + 1) * 2), sum(flags + 1 * 2), count(*) FILTER (WHERE NOT (level = 'INFO' AND flags = 1)), count(*) FILTER (WHERE NOT level = 'INFO' AND flags = 1) FROM logs
SELECT (flags + 1) * 2 AS a, flags + 1 * 2 AS b, sum((extract(hour FROM time) + 1) / 2) FROM logs GROUP BY 1, 2
SELECT sum((flags + 1) * 2) OVER (ORDER BY time) - sum(flags + 1 * 2) OVER (ORDER BY time) FROM logs
SELECT unnest(ARRAY[l.level]) FROM logs l JOIN spans s USING (span_id) ORDER BY s.time DESC, l.time LIMIT 20
SELECT service, unnest(ARRAY[min(host)]) FROM spans GROUP BY service ORDER BY sum(duration_ns)
SELECT * FROM GENERATE_SERIES(1, 3)
SELECT "factorial"(5) / 7, "array_length"(ARRAY[]::int[], 1)
SELECT concat(1e3, ' ', 1.50, ' ', 2.0, ' ', 25e-3), 1.5e1::text
SELECT unnest(ARRAY[l.level, 'x', 'y', 'z']) FROM logs l JOIN spans s USING (span_id) ORDER BY s.time, l.time LIMIT 14
SELECT time, unnest(string_to_array(body, ' ')) FROM logs ORDER BY 1 DESC
SELECT CASE WHEN k = 0 THEN 0 WHEN 2 / k IN (SELECT 1) THEN (SELECT sum(n / (k - 1)) FROM generate_series(0, 2) r (n)) END FROM generate_series(0, 2) t (k) ORDER BY k
SELECT CASE WHEN k = 0 THEN 0 WHEN (SELECT sum(n / k) FROM generate_series(0, 2) r (n)) > 1 THEN 1 ELSE 2 END FROM generate_series(0, 2) t (k) ORDER BY k
SELECT CASE k WHEN 0 THEN 0 WHEN (SELECT sum(n / k) FROM generate_series(0, 1) r (n)) THEN 1 END FROM generate_series(0, 2) t (k) ORDER BY k
SELECT time, CASE WHEN body ~ '^[0-9]+$' THEN body::int IN (SELECT severity_number + 3 FROM logs) END FROM logs
SELECT NULL @> ARRAY[flags, 2], ARRAY[host] <@ NULL FROM logs
SELECT time, CASE WHEN body ~ '^[0-9]+$' THEN CASE WHEN body::int > 1 THEN body::int IN (SELECT 12) END END FROM logs
