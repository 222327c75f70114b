-- What PostgreSQL needs for the sweep: the two tables, and the helpers that `sweep_references.txt` names.
CREATE EXTENSION hstore;
CREATE EXTENSION fuzzystrmatch;
CREATE TABLE logs (time timestamptz, service text, host text, trace_id text, span_id text, flags bigint, attributes hstore, level text, body text, severity_number bigint);
CREATE TABLE spans (time timestamptz, service text, host text, trace_id text, span_id text, attributes hstore, name text, kind text, duration_ns bigint, status text, parent_span_id text);
CREATE INDEX ON logs (service);

-- The arrows take a text for JSON.
CREATE FUNCTION member(text, text) RETURNS text IMMUTABLE RETURN ($1::json -> $2)::text;
CREATE FUNCTION member(text, int) RETURNS text IMMUTABLE RETURN ($1::json -> $2)::text;
CREATE FUNCTION member(text, bigint) RETURNS text IMMUTABLE RETURN ($1::json -> $2::int)::text;
CREATE FUNCTION member(text, text[]) RETURNS text IMMUTABLE RETURN ($1::json #> $2)::text;
CREATE FUNCTION member_text(text, text) RETURNS text IMMUTABLE RETURN $1::json ->> $2;
CREATE FUNCTION member_text(text, int) RETURNS text IMMUTABLE RETURN $1::json ->> $2;
CREATE OPERATOR -> (LEFTARG = text, RIGHTARG = text, FUNCTION = member);
CREATE OPERATOR -> (LEFTARG = text, RIGHTARG = int, FUNCTION = member);
CREATE OPERATOR ->> (LEFTARG = text, RIGHTARG = text, FUNCTION = member_text);
CREATE OPERATOR ->> (LEFTARG = text, RIGHTARG = int, FUNCTION = member_text);
CREATE FUNCTION members(text) RETURNS bigint RETURN
    CASE left($1, 1) WHEN '[' THEN json_array_length($1::json) WHEN '{' THEN (SELECT count(*) FROM json_object_keys($1::json)) END;

CREATE FUNCTION bytes(text) RETURNS bytea RETURN convert_to($1, 'UTF8');
CREATE FUNCTION bytes(bytea) RETURNS bytea RETURN $1;
CREATE FUNCTION substr_index(text, text, int) RETURNS text STRICT RETURN CASE
    WHEN $2 = '' OR $3 = 0 THEN ''
    WHEN $3 > 0 THEN array_to_string((string_to_array($1, $2))[:$3], $2)
    ELSE array_to_string((string_to_array($1, $2))[cardinality(string_to_array($1, $2)) + $3 + 1:], $2) END;

CREATE FUNCTION binned(interval, timestamptz, timestamptz = 'epoch') RETURNS timestamptz RETURN date_bin($1, $2, $3);
CREATE FUNCTION binned(interval, time, time = '00:00') RETURNS time RETURN date_bin($1, DATE '2001-01-02' + $2, DATE '2001-01-01' + $3)::time;
CREATE FUNCTION a_time(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION a_time(text) RETURNS timestamptz RETURN $1::timestamptz;
CREATE FUNCTION a_date(anyelement) RETURNS date LANGUAGE sql AS 'SELECT $1::date';
CREATE FUNCTION a_date(int) RETURNS date RETURN DATE 'epoch' + $1;
-- A number counts so many units a second. Places beyond the last are cut off.
CREATE FUNCTION from_seconds(numeric, int) RETURNS timestamptz RETURN to_timestamp(trunc($1)) + (trunc($1, $2) - trunc($1)) * INTERVAL '1 second';
CREATE FUNCTION from_count(numeric, numeric, int) RETURNS timestamptz RETURN from_seconds($1::numeric(40, 12) / $2, $3);
CREATE FUNCTION from_count(bigint, numeric, int) RETURNS timestamptz RETURN from_count($1::numeric, $2, $3);
CREATE FUNCTION from_count(int, numeric, int) RETURNS timestamptz RETURN from_count($1::numeric, $2, $3);
CREATE FUNCTION from_count(float8, numeric, int) RETURNS timestamptz RETURN from_count($1::numeric, $2, $3);
CREATE FUNCTION from_count(timestamptz, numeric, int) RETURNS timestamptz RETURN from_seconds(extract(epoch FROM $1), $3);
CREATE FUNCTION from_count(text, numeric, int) RETURNS timestamptz RETURN from_count($1::timestamptz, $2, $3);
-- A number needs no format.
CREATE FUNCTION from_day(text) RETURNS timestamptz RETURN to_timestamp($1, 'YYYY-MM-DD');
CREATE FUNCTION from_day(bigint) RETURNS timestamptz RETURN from_count($1, 1e9, 9);
CREATE FUNCTION from_unixtime(bigint) RETURNS timestamptz RETURN to_timestamp($1);
CREATE FUNCTION ifnull(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION nvl(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE FUNCTION nvl2(text, anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT CASE WHEN $1 IS NOT NULL THEN $2 ELSE $3 END';

CREATE FUNCTION dot(bigint[], bigint[]) RETURNS float8 STRICT RETURN
    (SELECT CASE WHEN count(*) = count(a * b) THEN coalesce(sum(a * b), 0) END FROM unnest($1, $2) AS t (a, b));
CREATE FUNCTION each_once(anyarray) RETURNS anyarray STRICT LANGUAGE sql AS
    'SELECT ARRAY(SELECT a FROM unnest($1) WITH ORDINALITY AS t (a, n) GROUP BY a ORDER BY min(n))';
CREATE FUNCTION how_many(anyarray) RETURNS int LANGUAGE sql AS 'SELECT cardinality($1)';
CREATE FUNCTION how_many(hstore) RETURNS int RETURN cardinality(akeys($1));
CREATE TYPE one_field AS (c0 text);
CREATE FUNCTION one_field(text) RETURNS one_field RETURN ROW($1)::one_field;

-- The first value, even if it is NULL or a list.
CREATE FUNCTION keep_first(jsonb, anyelement) RETURNS jsonb LANGUAGE sql AS 'SELECT coalesce($1, jsonb_build_array($2::text))';
CREATE FUNCTION kept(state jsonb, like_this anyelement, OUT value anyelement) LANGUAGE plpgsql AS 'BEGIN value := state ->> 0; END';
CREATE AGGREGATE first(anyelement) (SFUNC = keep_first, STYPE = jsonb, FINALFUNC = kept, FINALFUNC_EXTRA);
