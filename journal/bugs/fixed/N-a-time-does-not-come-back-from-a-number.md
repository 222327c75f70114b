# N: `CAST(avg(CAST(time AS BIGINT)) AS TIMESTAMP)` overflows, which c796b1d answered

- **State:** fixed
- **Found by:** a reviewer of [the fix of types](N-syntax-and-types-are-misread.md)
- **Test:** `sql::scripts::numbers_as_times`, which was seen to fail on the server of 831e09a

## How it showed
The average or the median of some times, by way of their nanoseconds, was a 400.

## Cause
A time that is cast to a number counts nanoseconds, and a number that is cast to a time seconds. c796b1d had taken floats for nanoseconds, and we had made all numbers alike.

## Fix
A number beyond 9.2 × 10¹⁵ is no time in seconds, milliseconds or microseconds, so it counts nanoseconds (`sql::dialect::casts`). One that may be milliseconds or microseconds is still refused, now with advice.
