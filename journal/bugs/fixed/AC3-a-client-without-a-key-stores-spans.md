# AC3: A client without a key stores spans in the operators' tenant

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `clients::a_client_without_a_key_starts_no_span`

## How it showed

On a node that traces itself, each request with a `traceparent` became a span though it got a 401, named after a method of up to 60 KB.

## Cause

The span began before the guard.

## Fix

It begins behind the guard, and only for GET, POST and PUT. What is recorded before the guard has only a route's pattern and a status.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer read the order of the layers, and found no way to a span before the guard.
