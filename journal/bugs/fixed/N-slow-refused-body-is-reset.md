# N: A refused export whose body takes over 10 s gets a reset, not its 429

- **State:** fixed
- **Test:** `discard::tests::a_slow_body_is_read_to_its_end_unless_it_stalls`

## How it showed
`overload::writes_beyond_memory_are_refused_and_succeed_later` failed with a broken pipe at a load average of 100, ten seconds after its first refusals. That timing is the evidence for the cause.

## Cause
A refused body is read to its end so that its sender sees the refusal, but only for 10 s in all. One that is admitted has 60 s.

## Fix
It is read for as long as it keeps coming, up to the same 60 s. Ten seconds of silence still end it. The test that failed is unchanged.

## Cost
A sender that trickles holds its refused request for 60 s rather than 10.

## Review
A second engineer read the change, and found no fault. A body that stalls is given up as soon as before, and a crowd of clients without a key still has none read. No further case was run.
