# N: Tests of the Collector wait in vain if a node refuses a request whose reply is lost

- **State:** fixed
- **Found by:** two of 16 runs of those tests on one or two busy cores
- **Test:** `go::collector::outages::a_backlog_is_neither_joined_nor_sent_all_at_once`

## How it showed
The test waited for 64 requests to be stored, and 61 were.

## Cause
The node was short of processor, and rightly refused three. The test's balancer lost those replies too, so the Collector never sent them again.

## Fix
The test counts the requests that came, stored or refused. The others that send a burst while replies are lost wait until all of it is stored or a node has refused some, and then demand that all which was stored comes again.

## Review
A second engineer read the tests. Where no node refuses, each is as strict as it was. After a refusal, that of the quiet files showed nothing, so it now counts the requests too. The others then demand less of the lost replies, but still each record once.
