# WL3: After a surge, all bodies share the link and none ends in time

- **State:** fixed, but [refused tries still cost part of the link](../../../docs/known-issues.md)
- **Test:** `arrivals::tests` in `stratum-ingest`; `overload::a_node_on_which_many_bodies_crawl_refuses_another_before_it_is_sent`; `a_reply_can_come_before_the_body_ends_and_the_next_request_is_whole` in `stratum-net`

Found by independent testing. Four writers with links of 4 MB/s got 25 times their load for 20 s, from 4,096 consumers with a timeout of 30 s. Two minutes later the links were still full, and nothing was acknowledged.

**Cause.** Nothing limited the bodies that were arriving, since a slow one holds only the bytes that have come. A thousand at once each took 50 s, so all were given up and begun again. A refusal would not have helped, because it was sent only once the whole body had been received.

**Fix.** While large bodies flow and none arrives within half a second, a tenant may have only as many under way as arrive in a quarter of the sender's timeout, and at least 64 (`ingest/src/arrivals.rs`). A gRPC call states that timeout, and over HTTP it is taken to be 30 s, once a sender has given up. A refusal for overload waits 50 ms for its body, and is then sent while a task reads on.

| wrong guess | what showed it |
|---|---|
| The task that reads on can have the kernel drop the bytes, as the handler does | Read from the code. It runs beside hyper's task, so its count of what is left may be stale, and the next request on that connection would lose its first bytes. It copies them instead |
| A refusal is cheap, so the limit can be what arrives in 2 s | Four real Collectors with a timeout of an hour sent 40 MiB over one link of 0.6 MB/s, in bodies of 100 kB. Those fit in the kernel's buffers, so a refused one crossed the link all the same: 105 MiB over HTTP, and 78 MiB over gRPC behind nginx. The limit now follows the timeout, and a patient sender is never refused for it |
| Over HTTP, 30 s can always be assumed | The same Collectors over HTTP had not drained after 200 s, where the last release took 75 s. Now nothing is refused until a sender gives up, so a surge's first timeouts are not prevented |
| One time suits every link | In the model, 1,000 senders whose own links take 5 s a body were held to a fraction of their rate, though the node's link was idle. A body is now allowed twice what it takes among few. Very slow ones take minutes to be let in together |
| Every body that arrives shows room for one more | Equal bodies that begin together end together, and let in as many again however late they were. The model lost a seventh of the link. A late one now counts for less |
| A body counts from its head on | Stalled uploads would keep their tenant's others out, and `bodies_that_have_only_begun_hold_little_memory` forbids that. Nothing is refused unless bytes are flowing |

**Evidence.** The same surge drained at four to six times the usual rate, in two runs. Those were made before the limit came to wait for a sender to give up, which only the model has tested. Real Collectors took early refusals over gRPC and HTTP, directly and behind nginx, and dropped nothing. The supplied settings drain 40 MiB in 75 s, and get no such refusal.

**What is left.** Each refused try costs its first packets, and `Retry-After` is 2 s however many wait. With 4,096 requests of 200 kB in flight, acks fell to 208 and to 41 in the worst ten seconds of those runs, from a best of 818. A sender that has put its whole body into the kernel's buffers saves nothing by an early reply.
A longer `Retry-After` for large bodies would cure both, but the interface promises 2, and Python's SDK drops a batch that it cannot try again within 10 s.
