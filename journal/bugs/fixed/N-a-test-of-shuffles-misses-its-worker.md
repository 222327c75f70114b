# N: A test of shuffles now and then signals a worker that has already done its part

- **State:** fixed
- **Test:** `sql::shuffles::an_answer_is_whole_though_a_worker_or_its_node_dies_or_pauses`

## How it showed
On a busy machine the test failed once with "SIGSTOP cut nothing short". The answer was right, but no shuffle had failed, so the run proved nothing.

## Cause
The test signals a worker once that has used a second of CPU, and looked every 100 ms. A worker's whole part took 1.5 s, on up to eight threads, so it could be done 60 ms after it became busy.
Those times were measured in a run that passed. The failed run left no record of when its signal came.

## Fix
The test was wrong, and not the server. It now looks every 5 ms, on a thread of its own, and its statement takes two thirds more CPU. The signals, when they are due, and every assertion are unchanged.

It failed once more, with "SIGKILL cut nothing short", and that time the logs told why. The first node was busy and had passed the statement on. Its peer saw the shuffle fail and ran it again, but the test read only the first node's counter.
It now reads every node's, and demands that their sum has risen since just before the statement.

## Cost
None.

## Review
A second engineer read the change, and found the cause plausible and the new test as strict. The race is narrowed and not closed: the test can still fail falsely, but never pass falsely.

Another read the change to the counters, and found the test as strict. The answer and the census are checked as before, while the node is still paused. It is resumed only afterwards, so that its counter can be read.
A failure must now be new, where one from the setup used to do. A failure on any node counts, but the test sends only the statement and the census in between. It passed in the one run of this review.
If the statement is passed on to the very node that is then paused, no node need count a failed shuffle. By reading, the test could then fail falsely; that was not seen.

## A timeout on a starved machine
The test later failed once with its client's timeout, at a load of about 230. No hang was found, and nothing was changed.

The same failure came when it ran on two cores of a busy machine beside eight busy loops. The coordinating node also ingests, so its worker runs at the lowest priority, by design.
Sampled every 5 s, that worker always had a runnable thread, and got about 0.5% of a core. In the 22 s after a peer was paused it had 0.1 s of CPU, and did not act on that.
Within 15 s of the loops' end every statement was in a later attempt. No deadline had passed: the statement asks for 300 s, and the test's client waits for 120.
On one node beside such loops, three statements with a timeout of 5 s each got their 504 within 5.1 s.

The same timeout then came in a run of the whole suite, with a recording and a build beside it. Its logs showed no cause, and the test's other two clusters had finished.
Either of two causes fits, and neither is proved.
- Starvation, as above. The rows were for a time written through a fourth node ([no longer](KT1-three-fault-tests-were-loosened.md)), so the workers ran at niceness 9 and not 19. The statement, the signals, when they are due, the 120 s and every assertion are unchanged,
  and another engineer found the test as strict. Workers beside writes are now paused by `sql::workers` and by the checker's scenario `shuffles`, which `make test` does not run.
- The statement was passed on to the node that was then paused. That engineer found that [nothing noticed this](N-a-query-waits-for-a-paused-peer.md), which is fixed.

## When the statement is passed on
Reading found two more ways to fail. Neither was caught in this test, since a node passes a statement on only when its reads of the bucket happen to be slow.
- The statement goes to the node whose *worker* is then paused. That worker leads it, and [nothing noticed its pause](N-a-paused-worker-holds-its-statement.md). The server was at fault, and is fixed.
- Passing the statement on, or taking it back from the paused node, drops the attempt that was harmed before it can fail. The answer is right, and no failure is counted. There the test was wrong.
  If no shuffle failed *and* a query was passed on, it now plays another round on a new cluster, up to four in all. Each round checks the answer and the census, and one must count a failed shuffle, as before.
  A round in which nothing failed and nothing was passed on still fails the test at once. ([It has since gone back to one round](KT1-three-fault-tests-were-loosened.md).)

An engineer who did not write that change confirmed that the old test was wrong. On real nodes, the first was kept from the bucket so that it passed the statement on, and a peer was paused as in the test.
Twice the answer was right, the statement had been passed on twice, and no node had counted a failed shuffle. The old test would have failed there.
The new test is as strict: for each signal it still needs a round that passes every old assertion, and the rounds before it must give the right answer and census too.
A paused worker is now also killed after 5 s, which would hide broken pings between workers in that one case. The case of the paused node still rests on them.
The test passed 14 times of 14 at a load of 60 to 140, six of them on four cores.

In that experiment one statement ran out of its 80 s, at a load of up to 440 and while the script's relay was leaking threads. The cause was not proved. With the relay mended, 20 rounds of 20 were answered.
Three times the paused node was gone. Twice its exit status was read, and was SIGHUP: the shell that had started the script had just ended, which kills a paused `sleep` in the same way.
