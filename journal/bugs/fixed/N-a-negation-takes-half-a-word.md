# N: A negation takes only the first term of a word or an object

- **State:** fixed
- **Test:** `search_corners::a_negation_takes_the_whole_word_or_object`, which failed on 3207f60

## How it showed
`{"user":"bob"}` found its line, but `-{"user":"bob"}` found nothing, where it should have found all the others. So did `-Cart.add(Cart.java:42)`.

## Cause
A quote or a bracket ends a word, so those are several terms. The `-` negated the first, `{`, and the others still had to hold.

## Fix
A `-` or a `NOT` takes every term that touches the first, and all up to the brace or square bracket that closes an object (`Parser::negated`). It reads them as it would without the `-`.
A pasted line that has such a word, as in `ran with -Dlog(debug) on`, still finds itself.

## Cost
`-a(b OR c)`, without a space, now negates both. With the space it is as before.

## Review
A second engineer compared 256 searches on nodes of 3207f60 and of this fix, over one store. Negations of words, phrases, fields and brackets were as before. Only those of objects and of text in square brackets or single quotes differed, as meant.
