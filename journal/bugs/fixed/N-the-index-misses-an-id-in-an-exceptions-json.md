# N: Neither an id nor its negation finds a span whose exception's message is JSON

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_word_or_its_negation_finds_a_span_whose_exception_is_json`

## How it showed
An exception had only a message, which was JSON with `\n` before an id. The id found no row, and neither did its negation.

## Cause
The extracted text looked like JSON, so it was searched with its escapes decoded. The index is made from `events`, where they are escaped twice, and ruled the span out.

## Fix
The extracted text never looks like JSON, as it already did not for an exception with a type. So the index and the scan agree.

## Cost
A word right after an escape in such a message is found only with a wildcard, as in `*ord000001ab`.

## Review
A second engineer put 500 ids among random escapes and colour codes into exceptions. Each id and its negation together found every span once.
