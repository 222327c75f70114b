# TR7: "Find the cause" misses the errors of operations that have no baseline

- **State:** fixed
- **Test:** `tests::errors_are_found_whatever_their_spans_are_called` and `tests::a_changing_mix_and_steady_errors_are_no_suspects` in `stratum-suspects`

## How it showed
Independent testing found it. For nine minutes, every request of `orders` fails and logs an error. Nothing stood out if its spans were named `GET /orders/1234`, or if the bad release had renamed them. Release 0.2 does the same.

## Cause
Each operation was compared only with its own baseline, so that a changing mix of requests would be no sign. One with no runs there, or few, could not be judged.

## Fix
`services.rs` gives a second look to each service in which no operation's errors stood out. Its failures, its newest error and its errors of any kind are measured among all its traces.
The rise must pass the usual gates, last 20 s, and also exceed what the mix explains: the errors that the selected traces would have if each operation erred at its own usual rate (indirect standardisation). So more requests of a kind that always fails are still no sign.

**Tried first.** Without more, the labelled faults had a fourth false alarm with the longest baseline. An operation that its own test had cleared got a second chance among its service's traces. So the errors of an operation with enough runs to be judged alone now all count as expected. That rule was made after seeing that window.

The first test failed before the fix. The second guards against false alarms.

## Cost
Up to three more tests for each service. The [labelled faults](../../suspects-at-the-defaults.md) score as before with all six kinds of baseline, in first places and in false alarms.

## Limits
- An operation that the baseline lacks is taken to have no usual errors. A rare job that warns in many traces is named, as one whose spans share a name with other work already was.
- Only errors are pooled. A slow operation that has no baseline is not seen, since other operations' times say nothing about its own.
