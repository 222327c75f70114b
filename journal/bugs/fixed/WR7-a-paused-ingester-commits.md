# WR7: A paused ingester commits a log whose client had left

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `stalls::tests::only_a_stall_delays_a_commit`. It tests the wait alone. The race showed only on real processes, on c796b1d.

## How it showed
An ingester was paused during an upload. Its client hung up and got its 200 elsewhere. In some tries the ingester woke and committed the line, which had no identity.

## Cause
The bucket's reply and the client's hang-up were both waiting, and the flush raced with the connection's task.

## Fix
A flush with such a request watches for stalls of its process. After one it waits 200 ms before it asks whether the client is still there.

## Cost
After a stall of over 100 ms, such a flush commits up to 200 ms later.

## Limits
A client can always hang up between the last look and the commit, and a node that is starved can take longer than 200 ms to see it. No server can close that: it is [the block whose 200 is lost](../N-block-without-identity-is-doubled.md).
