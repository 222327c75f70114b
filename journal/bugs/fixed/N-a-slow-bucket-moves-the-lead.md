# N: A bucket that takes a second for everyone makes the leader resign

- **State:** fixed
- **Test:** `simulation::sickness::reads_that_take_about_as_long_as_their_timeout_move_no_lead`

## How it showed

In the simulation, with a round trip of about a second to the bucket from every node, the leader gave up the lead, and writes stopped for over 12 s.

## Cause

A node times a read for a second at most. One whose read took just longer took any peer whose read took just less for much better off.

## Fix

If the bucket does answer, only late, a peer is better off only if its read ends at least 200 ms within that second.

## Cost

None.

## Review

A second engineer read the change, and found no fault. A node that gets no answer at all from the bucket still takes any peer that does for better off. No further case was run.
