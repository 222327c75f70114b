# TF1: The supplied Collector cuts records that fit

- **State:** fixed
- **Test:** `go::collector::values::a_record_is_cut_only_if_it_is_too_large_as_protobuf`
- **Caused by a fix:** CV27

## How it showed
Independent testing found it. An attribute of 800,000 bytes of JSON, which used to be stored whole, was cut and marked.

## Cause
The Collector can measure a map only by writing it out, which puts a backslash before each quote, and writes bytes as base64.

## Fix
Taking the quotes off was not enough. Values are now measured as their JSON with each escape as one byte, less a quarter of their base64. Bytes are told from strings by emptying the strings of a flattened copy, which leaves bytes alone.

It remains an estimate. Attributes within 4 KiB of the limit are cut, and nested bytes count as their base64 among over 10,000 values, which take too long to flatten.

## Cost
A few more passes over a record of over 512 KiB.

## Checks
The test has bytes and control characters, plain and in maps, as attributes and as bodies, on both sides of the limit. It fails with the former settings.
