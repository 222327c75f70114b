# The node cuts large records

## The problem

A node stores up to 1 MiB of a record. The Collector has acknowledged a record before a node sees it, so a rejection is a silent loss. Release 0.3 therefore cut records in the Collector, with 170 lines of `transform/size`.

The Collector cannot measure protobuf, and no statement reaches a span's links. Four rounds of estimates did not converge ([CV27](bugs/fixed/CV27-the-collector-drops-large-or-early-logs.md), [TF1](bugs/fixed/TF1-the-collector-cuts-records-that-fit.md), [TT1](bugs/fixed/TT1-links-and-names-beside-a-cut.md), [TZ7](bugs/fixed/TZ7-the-collector-cuts-spans-near-the-limit.md)). The last cut 22 of 101 random logs and 24 of 120 spans that fitted, and dropped any record whose links or resource were large.

TF1 had turned down cutting on the node, since the Collector's requests must then be larger: 16 MiB in place of 1. That needs nginx's `client_max_body_size`, which the manual demanded already, and a wider link for a backlog of large requests. Both costs are real, and both are smaller than the losses.

## The options on the node

| option | |
|---|---|
| Decode the record, and cut the tree | A record of 16 MiB can have eight million values, and a tree takes up to a hundred times its bytes. The decoder exists to avoid that |
| Cut within the decoder | Its origin borrows from the request, and is shared by a group's records. A resource that is cut for one record must stay whole for the next |
| **Rewrite the request's bytes first** | Chosen. The table that turns JSON into protobuf drives it, so it reaches every text in OTLP. The decoder is unchanged, and still rejects whatever was not made to fit. Identities go by the cut record |

A request of up to 1 MiB is not looked at. A larger one costs a walk over its records' lengths, and is copied only if one is too large.

## What is cut

One number limits all values: a text keeps so many bytes, and a list or a map an eighth as many members. A search finds the highest under which the record fits.

- **Texts first, and lists only then,** was the first plan. It cuts a message of 2 KB to 256 bytes because a list of 300,000 integers lies beside it.
- **A budget of bytes for each list or map** loses `order` from `{"dump": 2 MB, "order": 7}`, since the first member spends it all.

The search is geometric and stops within 1%, so it takes about twelve attempts and not 23. Each attempt ends once it has written 1 MiB. That keeps a request of sixteen records, each of a million tiny values, within the 10 s that decoding may take (computed, not measured).

## Resources

A cut must depend only on the record, since the Collector regroups its retries. So a resource cannot be cut "as far as the batch needs". Nor can it be cut whenever it is large, since its small records fit. Records that need it therefore move to a second copy of their group. The headers are cut once for each group, and to a fixed size, so a thousand records under a resource of 16 MiB do not cost a thousand cuts.

## The smallest node

The first test of 16 MiB used a node of 512 MiB, and a body of one letter. A node of 128 MiB, which has 41 MiB for writes, refused all five shapes of request that were then tried, for good. So the new settings would have lost whole batches that the old ones stored.

Four shapes failed only since decompression set aside ten times the body at once. It now grows by 8 MiB, or by a quarter. The fifth, 205,000 logs of one byte, does not fit. A forwarder is now told to retry such a request, and so keeps it until the node is larger or its requests are smaller. A node of 256 MiB took all five.

## Still lost

A record that is over 16 MiB once its top-level strings are cut to 1 MiB. The Collector's batcher drops it, and logs that.

## The order of the cuts

1. If the resource and the scope take over half of the limit, each is cut to 256 KiB, for that record alone.
2. The longest values are cut to one length, wherever they lie, and to no less than 256 bytes. A long list or map loses its last members.
3. If that is not enough, the longest lists of events, links and attributes lose their last ones, which are counted as dropped.

The `log.record.uid` and the attributes that name the service stay whole. A retry is cut alike, and so is stored once.
