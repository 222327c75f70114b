# N: A node of 1 GiB refuses suspects for ten minutes of logs

- **State:** fixed
- **Found by:** a tester of the fix of [the counts of storms](N-counts-of-storms-fail-a-request.md)
- **Test:** `evidence::a_node_that_cannot_hold_the_sample_as_one_answer_has_the_same_suspects`, which fails on 08b98cd

## How it showed
With every role, and 540,000 short lines in ten minutes, it gave a 400 for any selection of two minutes or more. Commit c796b1d refused some of those too.

## Cause
A sample of 480,000 rows is more than such a node holds as one answer. So are the counts of 540,000 different times, by which storms are sought.

## Fix
Both are read in pieces of time once they have been refused. The rows are the same, so every node that answers names the same suspects. The node peaked at 702 MiB.

## Limits
A node still refuses a sample that it has no room to compare: that one, on 512 MiB. Without that bound a node of 256 MiB reached 376. A smaller sample would make the answer depend on the node.

## Review
A second engineer asked nodes of 512 MiB to 4 GiB about 720,000 spans and logs, for four selections. Every node that answered gave the same answer. That of 512 MiB refused three.
