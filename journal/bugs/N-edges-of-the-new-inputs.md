# Four edges of the new inputs

- **State:** partly fixed
- **Test:** named below

## One `_id` makes a whole bulk request a retry
Send one document with an `_id` and two without, twice, in equal requests with no key. Three logs are stored, not five, and every item is a 201.
A block with a record that names itself has an identity. It takes a sender that mixes both kinds, and repeats all of a request while meaning its unnamed documents anew. **No fix exists:** its retry would be the same bytes. docs/inputs.md states the rule.

## Labels in Loki's protobuf are read as logfmt
`{app = "shop"}` and `{"a.b"="c"}` lose that label, with a 204. None of the clients in inputs.md is known to write either. **Fixed:** they have a grammar of their own, and labels that do not fit it get a 400, as in Loki (`every_label_is_read_or_the_request_fails`).

## The parser's scratch memory is not charged
Six pushes at once, whose entries each have 500,000 empty pairs of metadata, took a node of 256 MiB to 313 MiB. It answered them all.
**Fixed:** an entry with over 1,024 pairs fails alone, and no more are decoded (`an_entry_with_endless_metadata_fails_alone`). The peak is now 76 MiB.

## Idle syslog connections keep their places
256 silent connections to a node of 256 MiB hold up every further sender. There is no keepalive, so a peer that has vanished keeps its place until the node restarts.
**Fixed:** a connection has a place only while it has bytes that are not stored, and has TCP's keepalive (`idle_connections_hold_up_no_other`).
Closing idle connections was rejected: a sender that does not notice loses its next message. One that stops within a message still keeps its place.
