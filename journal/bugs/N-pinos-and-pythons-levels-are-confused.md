# N: pino's lines lose their level, and Python's get pino's

- **State:** proved: no fix is possible for what is left, and [a rule](../../docs/parsing.md#what-one-line-cannot-show) states it
- **Found by:** a reviewer of the fix of [Python's levels](fixed/N-four-small-misreadings.md)
- **Test:** in `stratum-logparse`, the rows "pino, no base" and "Python, with host" of `tests/layouts.txt`; the limit: `tests::doubts::a_level_that_pino_could_have_written_is_pinos_and_keeps_its_number`

## How it showed
Without `pid` and `hostname`, pino's lines had no level if their time was local, or in seconds with a fraction. 08b98cd reads them rightly. With those two members, Python's `"level": 40`, an error, was still WARN.

## Cause
Any time but pino's default ones counted as Python's, and `pid` with `hostname` counted as Node's, whatever the time.

## Fix
Python shows in the fraction of its seconds: a comma, or 4 to 7 decimals. With that, a number is a level only beside `pid` and `hostname`, and either bunyan's `v` or pino's `msg` and leading `level`. With any other time, it is enough that the line has `msg` and begins with `level` and `time`.

## Still open
A line of Python's that pino could have written is read as pino's, one level too low. The bytes are the same, and pino writes numbers by default, while Python does so only if it is told to.

## How it ended
The proof was checked again and holds. Its test now asserts the side that is taken.
