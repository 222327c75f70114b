# Checking a card's check digit with regular expressions

## The problem

The supplied Collector's masking took 16 digits that begin with 2 to 6, and 15 that begin with 34 or 37. Tried as a payments company would use it, it stored cards of 13, 14 and 19 digits, track data, and cards in spans' names and status messages. It also masked `order_id=2027011003481234`.

To take 13 to 19 digits by their shape alone would mask far more ids, sizes and durations. So the wider range needs Luhn's check.

## The options

| option | |
|---|---|
| The Collector's `IsValidLuhn` | It judges a whole value. A replacement's function must give a string, so it cannot judge a match within a text |
| One pattern for valid numbers | The automaton has ten states for each place. Written by halves, 16 digits take some 20⁴ terms |
| The `redaction` processor | It has patterns, and no check either |
| **Add up in unary** | Chosen |

Each candidate is copied between noncharacters. One replacement marks the copy's digits as single or double, from the right. The next repeats each digit as often as it counts, by naming its capture group that many times. A copy whose length is then a multiple of ten is a card. That is seven passes in place of two, for the records that have thirteen digits in a row.

## What the check does not decide

- One in ten numbers of a card's shape passes it, and is masked.
- `3000 4111 1111 1111 1111` has a card in its last four groups, and the first four fail the check. A pattern cannot try again one group later, so four groups before a fifth are masked unchecked, as they were.
- A number that touches a letter stays. About one trace id in a thousand has a run of digits that would pass (computed).
- `1.4111111111111111` is [a double](bugs/N-a-card-number-after-a-point.md).

The test compares 3,000 random numbers of every length with Luhn's formula.
