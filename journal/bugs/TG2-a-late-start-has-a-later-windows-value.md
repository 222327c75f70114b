# TG2: A start that is delivered late has a later window's value

- **State:** open
- **Test:** none
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A judged record of clients under faults (seed 9101) found it. Windows have 500, 5 and 5 logs, and the webhook answers 503 for eight seconds. The `firing` that it then gets has the first window's `startsAt` and link, and says 5. 040acfe7 says 500. It is 42 of the record's 164 violations of J136 and J151.

## Cause
`owed_to_webhook` makes the start from the live alert, whose value and summary each window overwrites. 040acfe7 queued a copy.

## What is left to try
Keep the first value and summary in the alert, count them in `bytes`, and put them into the start. Freezing the value until there is a receipt is not enough: merges clear receipts, and a node may have no receivers.
