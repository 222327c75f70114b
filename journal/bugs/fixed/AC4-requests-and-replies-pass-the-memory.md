# AC4: One statement, unread replies or a tail's body take a node far past `--memory`

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `memory::no_encoding_is_spelled_out_in_the_node`, `access::floods::unread_replies_are_charged_until_they_are_taken`, `tests::clients::a_refusal_quotes_little_of_its_request`, `tests::clients::a_body_of_too_many_values_is_refused_before_it_is_parsed`

## How it showed

Each took a node of 1 GiB to 1.2 GiB or more: a dictionary within a fixed-size list, 110 unread refusals of 14 MB, 600,000 unread small replies over HTTP/2, and six tails whose bodies had 2 MB of small objects.

## Cause

The node knew the spelled-out size of only some types. A refusal quoted all of its request. A stream's charge ended as its reply began. A body was parsed into a tree outside any meter.

## Fix

- A worker spells every encoding out under its own limit, and the node takes only a list of plain types (`worker/src/plain.rs`). A map's key is written straight into the charged reply.
- A failure's message has at most 6 KiB.
- `net` holds a request's charge and its deadline until the last byte of its reply is taken.
- A tail's body is edited as text, and a query's body has at most 20,000 values, so its tree has at most 6 MB.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer read dictionaries, lists of them and empty answers through ADBC and as JSON, and found no route that needs 20,000 values. The floods were not run again.
